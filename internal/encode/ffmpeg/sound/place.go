package sound

import (
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
)

const (
	// slack is how far a frame's time may stray before it counts as a gap or an overlap.
	// It is just under one AAC frame, so that a lost one is noticed.
	slack = 20 * time.Millisecond
	// coarsestGrid bounds how far sound is moved to meet the grid: by half of this.
	coarsestGrid = 32 * time.Millisecond
)

// run is frames that follow each other without a gap.
type run struct {
	frames []frame
	// anchor is where the first frame ends, as all the frames' times have it on average.
	// Its start is no use: a trim or a codec's delay may have cut it.
	anchor int64
}

func runs(frames []frame, rate int64) []run {
	var all []run
	for len(frames) > 0 {
		n, next, drift := 0, frames[0].at, int64(0)
		for ; n < len(frames) && abs(frames[n].at-next) <= samples(slack, rate); n++ {
			drift += frames[n].at - next
			next += frames[n].samples()
		}
		mean := int64(math.Round(float64(drift) / float64(n)))
		all, frames = append(all, run{frames[:n], frames[0].at + frames[0].samples() + mean}), frames[n:]
	}
	return all
}

// place lays frames out as count samples from sample start on.
func place(frames []frame, s *recipe.Sound, start, count int64) []byte {
	pcm := make([]byte, count*sampleBytes)
	for _, r := range runs(frames, int64(s.Rate)) {
		nearest := r.anchor + s.Grid/2 - mod(r.anchor+s.Grid/2-s.Phase, s.Grid)
		at := nearest - r.frames[0].samples() - start
		for _, f := range r.frames {
			if at < count && at+f.samples() > 0 {
				copy(pcm[max(0, at)*sampleBytes:], f.pcm[max(0, -at)*sampleBytes:])
			}
			at += f.samples()
		}
	}
	return pcm
}

// findGrid finds the sample numbers on which the longest run's frames end.
func findGrid(frames []frame, rate int64) (grid, phase int64) {
	var longest run
	for _, r := range runs(frames, rate) {
		if len(r.frames) > len(longest.frames) {
			longest = r
		}
	}
	for i := 1; i < len(longest.frames)-1; i++ {
		grid = recipe.GCD(grid, longest.frames[i].samples())
	}
	whole := max(1, grid)
	for grid = min(whole, max(1, samples(coarsestGrid, rate))); whole%grid != 0; {
		grid--
	}
	return grid, mod(longest.anchor, grid)
}

func abs(n int64) int64 { return max(n, -n) }
