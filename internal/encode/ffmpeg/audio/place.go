package audio

import (
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
)

const (
	// slack is how far a frame's time may stray before it counts as a gap or an overlap.
	// It is just under one AAC frame, so that a lost one is noticed.
	slack = 20 * time.Millisecond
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
func place(frames []frame, s *recipe.Audio, start, count int64) []byte {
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

func abs(n int64) int64 { return max(n, -n) }
