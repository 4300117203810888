//go:build libav

package audio

import (
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// A container's times may be rounded, may jitter, and may drift from the count of samples. So no one
// frame's time is trusted. At each join, the frames around it vote on which sample belongs there, and
// both segments hold the same vote. Between its two joins a segment takes the samples as they come,
// and is stretched to fit if they are too few or too many.

const (
	// reach is how far from a join frames have a vote.
	reach = 500 * time.Millisecond
	// gap is the least lasting jump in times that is taken for one, and not for drift.
	gap = 40 * time.Millisecond
	// neighbours is how many frames on each side can outvote a stray time.
	neighbours = 8
	// rounding is how far a vote is moved to meet the codec's grid.
	rounding = 250 * time.Microsecond
)

// frame is what a decoder made of one packet, in the track's channels.
type frame struct {
	at   time.Duration // or libav.Never
	rate int64
	pcm  pcm
}

func (f frame) samples() int64 { return int64(len(f.pcm[0])) }

// run is frames that follow each other without a gap.
type run struct {
	rate   int64
	frames []frame
	length int64 // in samples
	votes  []vote
}

// vote is a frame's time, and by that time the number of the run's first sample on the source's clock.
type vote struct {
	at    time.Duration
	start int64
}

// runs cuts frames at each gap, overlap and change of rate.
func runs(frames []frame) (all []*run) {
	// A frame's lead is how far its time is ahead of the count of samples.
	var leads []time.Duration
	var counted time.Duration
	for _, f := range frames {
		if f.at != libav.Never {
			leads = append(leads, f.at-counted)
		}
		counted += duration(f.samples(), f.rate)
	}
	var r *run
	var last time.Duration
	timed := 0
	for _, f := range frames {
		lead := last
		if f.at != libav.Never {
			side := min(neighbours, timed, len(leads)-1-timed)
			lead = slices.Sorted(slices.Values(leads[timed-side : timed+side+1]))[side]
			timed++
		}
		if r == nil || f.rate != r.rate || (lead-last).Abs() > gap {
			r = &run{rate: f.rate}
			all = append(all, r)
		}
		if f.at != libav.Never {
			r.votes = append(r.votes, vote{f.at, samples(f.at, f.rate) - r.length})
		}
		r.frames, r.length, last = append(r.frames, f), r.length+f.samples(), lead
	}
	return slices.DeleteFunc(all, func(r *run) bool { return len(r.votes) == 0 })
}

// start is where the frames near a time put the run's first sample: the mean of the middle half of their votes.
func (r *run) start(near time.Duration) int64 {
	var starts []int64
	nearest := r.votes[0]
	for _, v := range r.votes {
		if (v.at - near).Abs() <= reach {
			starts = append(starts, v.start)
		}
		if (v.at - near).Abs() < (nearest.at - near).Abs() {
			nearest = v
		}
	}
	if len(starts) == 0 {
		return nearest.start
	}
	slices.Sort(starts)
	starts = starts[len(starts)/4 : len(starts)-len(starts)/4]
	var sum int64
	for _, s := range starts {
		sum += s - starts[0]
	}
	return starts[0] + int64(math.Round(float64(sum)/float64(len(starts))))
}

// snap moves a start so that the frames end on the codec's grid, if they nearly do. Where the first
// begins is no guide: a trim or a codec's delay may have cut it.
func (r *run) snap(start int64, feed *recipe.Feed) int64 {
	off := mod(start+r.frames[0].samples()-feed.Phase+feed.Grid/2, feed.Grid) - feed.Grid/2
	if max(off, -off) <= samples(rounding, r.rate) {
		return start - off
	}
	return start
}

// window is a stretch of a title's samples, with a segment in it.
type window struct {
	origin       time.Duration // when the title starts, on the source's clock
	first, count int64
	joins        [2]int64 // the segment's first sample, and the next segment's
}

func (w window) time(sample int64) time.Duration {
	return w.origin + duration(sample, recipe.AudioRate)
}

// place lays a feed's frames out in a window, with silence where there are none.
func place(frames []frame, feed *recipe.Feed, w window, channels int) pcm {
	out := silence(channels, int(w.count))
	for _, r := range runs(frames) {
		r.place(out, feed, w)
	}
	return out
}

func (r *run) place(out pcm, feed *recipe.Feed, w window) {
	// The run is pinned at both joins, or as near to them as it comes.
	last := r.votes[len(r.votes)-1].at + duration(r.frames[len(r.frames)-1].samples(), r.rate)
	var pins, starts [2]int64
	for i, join := range w.joins {
		pins[i] = min(max(join, samples(r.votes[0].at-gap-w.origin, recipe.AudioRate)), samples(last+gap-w.origin, recipe.AudioRate))
		starts[i] = r.snap(r.start(w.time(pins[i])), feed)
	}
	// Too short a stretch can't take up a difference unheard. It keeps to its join, if it has one.
	span := pins[1] - pins[0]
	if drift := duration(starts[1]-starts[0], r.rate); span <= 0 || drift.Abs() > duration(span, recipe.AudioRate)/4 {
		if pins[0] != w.joins[0] {
			starts[0] = starts[1]
		}
		starts[1], span = starts[0], 1
	}

	all := make(pcm, len(out))
	for c := range all {
		all[c] = make([]float32, 0, r.length)
		for _, f := range r.frames {
			all[c] = append(all[c], f.pcm[c]...)
		}
	}
	zero := samples(w.origin, r.rate) - starts[0] // the run's sample at the start of the title
	if first := zero + w.first; r.rate == recipe.AudioRate && starts[0] == starts[1] {
		for c := range out {
			if first < r.length && -first < w.count {
				copy(out[c][max(0, -first):], all[c][max(0, first):])
			}
		}
		return
	}
	slope := position(starts[1]-starts[0]) * oneSample << slopeBits / position(span)
	filterFor(r.rate).resample(out, all, func(n int) position {
		sample := w.first + int64(n)
		part := mod(sample*r.rate, recipe.AudioRate)
		whole := zero + (sample*r.rate-part)/recipe.AudioRate
		return position(whole)*oneSample + position(part)*oneSample/recipe.AudioRate - slope*position(sample-pins[0])>>slopeBits
	})
}

// slopeBits is the extra precision of a stretch for each sample, whose error adds up over a segment.
const slopeBits = 12

// findGrid finds the sample numbers on which the longest run's frames end.
func findGrid(frames []frame) (grid, phase int64) {
	all := runs(frames)
	if len(all) == 0 {
		return 1, 0
	}
	r := slices.MaxFunc(all, func(a, b *run) int { return len(a.frames) - len(b.frames) })
	for i := 1; i < len(r.frames)-1; i++ {
		grid = recipe.GCD(grid, r.frames[i].samples())
	}
	grid = max(1, grid)
	return grid, mod(r.start(r.votes[len(r.votes)/2].at)+r.frames[0].samples(), grid)
}

// samples is the number of samples nearest to a time.
func samples(d time.Duration, rate int64) int64 {
	rest := time.Duration(mod(int64(d), int64(time.Second)))
	return int64((d-rest)/time.Second)*rate + (int64(rest)*rate+int64(time.Second/2))/int64(time.Second)
}

func duration(samples, rate int64) time.Duration {
	return time.Duration(samples/rate)*time.Second + time.Duration(samples%rate)*time.Second/time.Duration(rate)
}

// mod is never negative.
func mod(a, b int64) int64 { return (a%b + b) % b }
