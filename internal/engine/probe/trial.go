//go:build libav

package probe

import (
	"fmt"
	"math"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/video"
	"github.com/wick-cluster/wick/internal/media"
)

// width is the slots that a probe has threads for. It changes no result.
const width = 4

// quantizers has one for each rung.
type quantizers [media.MaxRungs]int

// trial encodes samples of a title, as its recipe stands. After a failure it encodes no more, and all sizes are zero.
// Like the engine, it knows a rung by its place in the recipe.
type trial struct {
	plan    *media.Plan
	recipe  *recipe.Recipe
	ladder  profile.Ladder    // what the rung in each place is to be
	all     []media.Rendition // the places
	decoder *decode.Decoder
	sizes   map[string][]int // of each frame of a part
	err     error
}

func newTrial(scan *demux.Scan, plan *media.Plan, r *recipe.Recipe, ladder profile.Ladder) *trial {
	t := &trial{plan: plan, recipe: r, ladder: ladder, decoder: decode.New(scan.Source, r), sizes: map[string][]int{}}
	for n := range ladder {
		t.all = append(t.all, media.Video.Track(n))
	}
	return t
}

// top is the place of the highest rung.
func (t *trial) top() media.Rendition { return t.all[len(t.all)-1] }

// key is the same for two encodes only if their bytes are.
func (t *trial) key(span media.Span, r media.Rendition) string {
	return fmt.Sprint(span, r, t.recipe.Video.Tuning, slices.Contains(t.recipe.SoftenedRungs, r), video.Quantizers(t.recipe, video.Part{Span: span, Rendition: r}))
}

// encode learns the sizes of some parts.
func (t *trial) encode(spans []media.Span, renditions []media.Rendition) {
	for _, span := range spans {
		job := video.Job{Plan: t.plan, Recipe: t.recipe, Width: width}
		for _, r := range renditions {
			if t.sizesOf(span, r) == nil {
				job.Parts = append(job.Parts, video.Part{Span: span, Rendition: r})
			}
		}
		if t.err != nil {
			return
		}
		gops, err := video.Encode(t.decoder, job)
		t.err = err
		for i, gop := range gops {
			key := t.key(span, job.Parts[i].Rendition)
			for _, sample := range gop {
				t.sizes[key] = append(t.sizes[key], spread(len(sample.Data), int(sample.Duration/t.plan.FrameTicks))...)
			}
		}
	}
}

// spread shares a picture's bytes among the frames for which it lasts.
func spread(bytes, frames int) []int {
	shares := slices.Repeat([]int{bytes / frames}, frames)
	shares[0] += bytes % frames
	return shares
}

func (t *trial) sizesOf(span media.Span, r media.Rendition) []int { return t.sizes[t.key(span, r)] }

func (t *trial) bytes(span media.Span, r media.Rendition) int { return sum(t.sizesOf(span, r)) }

func sum(sizes []int) (total int) {
	for _, size := range sizes {
		total += size
	}
	return total
}

// bitrate is that of a part.
func (t *trial) bitrate(span media.Span, r media.Rendition) float64 {
	return float64(8*t.bytes(span, r)) / t.plan.Time(span.Count).Seconds()
}

// typical is the median bitrate of some parts, which no single hard one can move. A title that is
// too short to make up for its keyframe counts as if it had a whole part.
func (t *trial) typical(spans []media.Span, r media.Rendition) float64 {
	var sizes []int
	for _, span := range spans {
		sizes = append(sizes, t.bytes(span, r)*int(t.plan.PartFrames)/int(max(span.Count, t.plan.PartFrames)))
	}
	slices.Sort(sizes)
	return float64(8*sizes[(len(sizes)-1)/2]) / t.plan.Time(t.plan.PartFrames).Seconds()
}

// search sets some rungs each to the finest quantizer, from its best on, at which some parts are not over
// their limit by a factor above 1. The rungs go in step, so that they share each decode.
func (t *trial) search(
	spans []media.Span, rungs []media.Rendition, best, start quantizers, set func(media.Rendition, int), over func(media.Rendition) float64,
) {
	// The answer lies between these. The coarsest must do, whether it fits or not.
	finest, coarsest, now := best, quantizers{}, start
	for r := range coarsest {
		coarsest[r] = video.WorstQuantizer
	}
	for pending := slices.Clone(rungs); len(pending) > 0 && t.err == nil; {
		for _, r := range pending {
			set(r, now[r])
		}
		t.encode(spans, pending)
		pending = slices.DeleteFunc(pending, func(r media.Rendition) bool {
			// Grain falls away faster than detail does, so a guess goes only half of the way.
			ratio, tried := over(r), now[r]
			leap := max(1, video.Steps(math.Max(ratio, 1/max(ratio, 0.01)))/2)
			if ratio > 1 {
				finest[r], now[r] = min(tried+1, coarsest[r]), tried+leap
			} else {
				coarsest[r], now[r] = tried, tried-leap
			}
			now[r] = min(max(now[r], finest[r]), max(finest[r], coarsest[r]-1))
			return finest[r] == coarsest[r] && now[r] == tried
		})
	}
}
