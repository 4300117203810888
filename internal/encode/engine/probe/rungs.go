//go:build libav

package probe

import (
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/engine/demux"
	"github.com/wick-cluster/wick/internal/encode/engine/picture"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// finer is taken off for each rung that the source is too small to make larger than the last.
	finer = 2
	// margin is how much harder than the hardest sample a part may be, and keep its quality.
	margin = 1.15
)

// bestQuantizer is that of a title whose pictures fit the ladder's bitrates at it.
var bestQuantizer = map[recipe.Tuning]int{recipe.Even: 27, recipe.Flat: 28}

// planRungs sizes each rung, and encodes samples of the title to fix its quality and its bitrates.
func planRungs(scan *demux.Scan, plan *media.Plan, r *recipe.Recipe, f *film) ([]media.Track, error) {
	var best quantizers
	for i, rendition := range media.Ladder {
		rung := &r.Rungs[i]
		rung.Width, rung.Height = fit(f.look, rendition)
		if best[i] = bestQuantizer[r.Picture.Tuning]; i > 0 && rung.Width == r.Rungs[i-1].Width && rung.Height == r.Rungs[i-1].Height {
			best[i] = best[i-1] - finer
		}
		rung.Quantizer = best[i]
		var err error
		if rung.SPS, rung.PPS, err = picture.ParameterSets(plan, &r.Picture, rung); err != nil {
			return nil, err
		}
	}
	t := newTrial(scan, plan, r)
	defer t.reel.Close()
	s := chooseSamples(scan, plan, r)
	// One part comes near the quantizer of a grainy title, at less cost than all of them.
	middle := s.even[len(s.even)/2]
	if t.settle([]media.Span{middle}, best); t.err == nil && r.Picture.Tuning == recipe.Flat && t.mostlyKeyframe(middle) {
		plan.PartFrames = plan.SegmentFrames
		s = chooseSamples(scan, plan, r)
	}
	t.settle(s.even, best)
	t.keepOrder(s.even)
	measured := t.findScenes(s)
	if t.encode(s.short, media.Ladder[:]); t.err != nil {
		return nil, t.err
	}
	r.Picture.Steered = len(measured) < len(s.parts)
	for i, rendition := range media.Ladder {
		t.declare(rendition, s, measured)
		if i > 0 { // players tell variants apart by their peaks
			r.Rungs[i].Peak = max(r.Rungs[i].Peak, r.Rungs[i-1].Peak+1000)
		}
	}
	return prices(scan, plan, r, f), nil
}

// fit is the largest picture of a source's shape that fits in a rung's 16:9 frame, and is no larger
// than the source. The frame stands upright if the source does.
func fit(source picture.Look, r media.Rendition) (width, height int) {
	const least = 16
	full := float64(r.Height())
	short, long := min(source.Width, source.Height), max(source.Width, source.Height)
	scale := min(1, full/short, float64(picture.Even(full*16/9))/long)
	if short < least { // few decoders take less
		scale = min(2*least/short, full/long)
	}
	size := func(whole float64) int {
		return max(least, min(picture.Even(whole*scale), int(whole*max(1, scale)+0.7)&^1))
	}
	return size(source.Width), size(source.Height)
}

// ceiling is the average bitrate that a rung should keep under.
func ceiling(plan *media.Plan, r media.Rendition) float64 {
	if plan.FrameRate() > 32 {
		return 1.5 * float64(r.Bitrate())
	}
	return float64(r.Bitrate())
}

// mostlyKeyframe reports whether a part spends so much on its keyframe that segments should have only one.
func (t *trial) mostlyKeyframe(span media.Span) bool {
	const negligible = 8 << 10
	key := t.sizesOf(span, media.R1080)[0]
	return key > negligible && 4*key > t.bytes(span, media.R1080)
}

// settle gives each rung the finest quantizer, from its best on, at which the typical part keeps to its ceiling.
func (t *trial) settle(spans []media.Span, best quantizers) {
	const halfStep = 1.06
	var start quantizers
	for r, rung := range t.recipe.Rungs {
		start[r] = rung.Quantizer
	}
	t.search(spans, best, start,
		func(r media.Rendition, quantizer int) { t.recipe.Rungs[r].Quantizer = quantizer },
		func(r media.Rendition) float64 { return t.typical(spans, r) / (halfStep * ceiling(t.plan, r)) })
}

// keepOrder refines each rung that would look worse than the one below, even past its ceiling. That
// happens with grain, which scaling takes out of the lower rung for nothing. A larger picture is the
// better one if its quantizer is only a little coarser, or if its pixels get nearly as many bits each.
func (t *trial) keepOrder(spans []media.Span) {
	for _, r := range media.Ladder[1:] {
		rung, below := &t.recipe.Rungs[r], &t.recipe.Rungs[r-1]
		larger := float64(rung.Width*rung.Height) / float64(below.Width*below.Height)
		for t.err == nil && rung.Quantizer > below.Quantizer+int(2*math.Log2(larger)) &&
			t.typical(spans, r) < t.typical(spans, r-1)*math.Pow(larger, 0.75) {
			rung.Quantizer--
			t.encode(spans, []media.Rendition{r})
		}
	}
}

// declare sets a rung's budget and the bitrates that playlists state.
func (t *trial) declare(r media.Rendition, s samples, measured []media.Span) {
	plan, rung := t.plan, &t.recipe.Rungs[r]
	var mean, highest float64
	for _, span := range s.even {
		mean += t.bitrate(span, r) / float64(len(s.even))
	}
	for _, span := range measured {
		highest = max(highest, t.bitrate(span, r))
	}
	if t.recipe.Picture.Steered {
		highest *= margin
		if s.blind { // a harder stretch may lie anywhere, and the likelier the longer the title is
			share := min(1, max(0.25, plan.Length().Minutes()/10))
			highest = max(highest, share*ceiling(plan, r)*float64(rung.Width*rung.Height)/(float64(r.Height()*r.Height())*16/9))
		}
	}
	rung.Budget = max(int(highest/8/plan.FrameRate())+1, picture.LeastBudget(plan, rung))

	// A peak is that of a segment, and one of under half the usual length counts with the one before.
	size := func(index uint32) (bytes int) {
		key := media.Key{Rendition: r, Index: index}
		for n := range plan.Parts(key) {
			if span := plan.Part(key, n); t.recipe.Picture.Steered && !slices.Contains(s.short, span) {
				bytes += rung.Budget * int(span.Count)
			} else {
				bytes += t.bytes(span, r)
			}
		}
		return bytes + fmp4.Overhead(int(plan.Segment(index).Count))
	}
	for index := range plan.Segments() {
		bytes, frames := size(index), plan.Segment(index).Count
		if index > 0 && 2*frames < plan.SegmentFrames {
			bytes, frames = bytes+size(index-1), frames+plan.SegmentFrames
		}
		rung.Peak = max(rung.Peak, int(math.Ceil(float64(8*bytes)/plan.Time(frames).Truncate(time.Millisecond).Seconds()*1.001)))
	}
	rung.Average = min(rung.Peak, int(mean+float64(8*fmp4.Overhead(int(plan.SegmentFrames)))/plan.Time(plan.SegmentFrames).Seconds()))
}
