//go:build libav

package probe

import (
	"cmp"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// A scene can be interlaced though the stream marks it as progressive. Only its decoded pictures show that, and to
// decode a whole film would take fifteen times as long as the rest of its import. But combs are dear to code. So
// the search goes through a title in short runs of pictures, those with the most bytes first, until it has
// seen them all or spent its budget. A light scene among heavy ones would be missed, so it spends a quarter more where
// the bytes change most, as they do at a cut. journal/cadence.md has what that finds and misses.

const (
	// unmarkedPixels is the budget: 20 s of 576 lines, or 4 s of 1080.
	unmarkedPixels = 2e8
	// runPictures is enough to tell how fields move, and few enough to fit between two cuts.
	runPictures = 8
)

// findUnmarkedVideo gives the field order of an interlaced scene, or AsMarked if it finds none.
func findUnmarkedVideo(pictures *decode.Decoder, t *demux.Track, p *recipe.Video, pixels int) (recipe.FieldOrder, error) {
	pictures.Forget()
	for _, run := range likeliestRuns(t, p, p.Step*time.Duration(unmarkedPixels/pixels)) {
		found, err := motionIn(pictures, run)
		if err != nil || found.kind == interlaced {
			return found.order, err
		}
	}
	return recipe.AsMarked, nil
}

// likeliestRuns lists, in order, as many as a decoder can reach and decode within so much play time.
func likeliestRuns(t *demux.Track, p *recipe.Video, budget time.Duration) (chosen []recipe.TimeRange) {
	type run struct {
		recipe.TimeRange
		bytes  int
		change float64 // from the bytes of a little earlier, as a factor of 1 or more
	}
	length := runPictures * p.Step
	var runs []run
	for from := p.First; from < min(p.Last, p.First+media.MaxLength); from += length {
		runs = append(runs, run{TimeRange: recipe.TimeRange{From: from + p.Step/4, To: from + length - p.Step/2}})
	}
	for _, picture := range t.Pictures {
		at := max(picture.PTS, picture.DTS)
		if picture.Key || at == libav.Never || at < p.First {
			continue
		}
		if n := int((at - p.First + p.Step/2) / length); n < len(runs) {
			runs[n].bytes += picture.Size
		}
	}
	const earlier = 2 // runs, so that the one between may hold the cut
	for n := earlier; n < len(runs); n++ {
		ratio := float64(runs[n].bytes+1) / float64(runs[n-earlier].bytes+1)
		runs[n].change = max(ratio, 1/ratio)
	}

	decoded := map[time.Duration]time.Duration{} // how far past each keyframe
	choose := func(budget time.Duration, order func(a, b run) int) {
		slices.SortStableFunc(runs, order)
		for _, r := range runs {
			key := keyBefore(t, p, r.From)
			cost := max(0, r.To-key-decoded[key])
			if cost <= budget {
				budget -= cost
				decoded[key] += cost
				chosen = append(chosen, r.TimeRange)
			}
		}
	}
	choose(budget, func(a, b run) int { return cmp.Compare(b.bytes, a.bytes) })
	choose(budget/4, func(a, b run) int { return cmp.Compare(b.change, a.change) })
	slices.SortFunc(chosen, func(a, b recipe.TimeRange) int { return cmp.Compare(a.From, b.From) })
	return slices.Compact(chosen)
}

// keyBefore is the time of the last keyframe by a time, or else that of the first picture.
func keyBefore(t *demux.Track, p *recipe.Video, at time.Duration) time.Duration {
	after, _ := slices.BinarySearchFunc(t.Keys, at+1, func(m recipe.Keyframe, at time.Duration) int { return cmp.Compare(m.At, at) })
	if after == 0 {
		return p.First
	}
	return t.Keys[after-1].At
}

// motionIn judges a run of pictures. As in a glimpse, it takes a comb to overrule their marks.
func motionIn(pictures *decode.Decoder, run recipe.TimeRange) (motion, error) {
	var meter motionMeter
	defer meter.close()
	var size libav.Geometry
	for shot, err := range shots(pictures, run) {
		if err != nil {
			return motion{}, err
		}
		size = cmp.Or(size, shot.Geometry())
		if shot.Geometry() != size || !mayBeInterlaced(size) || meter.add(shot.Frame) != nil {
			break
		}
	}
	if !meter.combed {
		return motion{}, nil
	}
	return meter.verdict(), nil
}
