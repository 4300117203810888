//go:build libav

package probe

import (
	"cmp"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/engine/decode"
	"github.com/wick-cluster/wick/internal/encode/engine/demux"
	"github.com/wick-cluster/wick/internal/encode/engine/libav"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// A scene can be interlaced though the stream marks it as progressive. Only its decoded pictures show that, and to
// decode a whole film would take fifteen times as long as the rest of its import. But combs are dear to code. So
// the search goes through a title in short runs of pictures, those with the most bytes first, until it has
// seen them all or spent its budget. journal/cadence.md has what that finds and misses.

const (
	// unmarkedPixels is the budget: 20 s of 576 lines, or 4 s of 1080.
	unmarkedPixels = 2e8
	// runPictures is enough to tell how fields move, and few enough to fit between two cuts.
	runPictures = 8
)

// findUnmarkedVideo gives the field order of an interlaced scene, or AsMarked if it finds none.
func findUnmarkedVideo(pictures *decode.Decoder, t *demux.Track, p *recipe.Video, pixels int) (recipe.FieldOrder, error) {
	pictures.Forget()
	for _, run := range heaviestRuns(t, p, p.Step*time.Duration(unmarkedPixels/pixels)) {
		found, err := motionIn(pictures, run)
		if err != nil || found.kind == interlaced {
			return found.order, err
		}
	}
	return recipe.AsMarked, nil
}

// heaviestRuns lists, in order, as many as a decoder can reach and decode within so much play time.
func heaviestRuns(t *demux.Track, p *recipe.Video, budget time.Duration) (chosen []recipe.TimeRange) {
	type run struct {
		recipe.TimeRange
		bytes int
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
	slices.SortStableFunc(runs, func(a, b run) int { return cmp.Compare(b.bytes, a.bytes) })

	decoded := map[time.Duration]time.Duration{} // how far past each keyframe
	for _, r := range runs {
		key := keyBefore(t, p, r.From)
		cost := max(0, r.To-key-decoded[key])
		if cost <= budget {
			budget -= cost
			decoded[key] += cost
			chosen = append(chosen, r.TimeRange)
		}
	}
	slices.SortFunc(chosen, func(a, b recipe.TimeRange) int { return cmp.Compare(a.From, b.From) })
	return chosen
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
