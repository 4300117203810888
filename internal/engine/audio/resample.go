//go:build libav

package audio

import (
	"math"
	"sync"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// A library's resampler runs on from where it was started. This one is told the exact position of
// each sample that it makes, so segments that are made apart meet, at any ratio.

// position is a place among a source's samples, in fixed point.
type position int64

const (
	fractionBits = 24
	oneSample    = position(1) << fractionBits

	phaseBits = 8
	// lobes is how many zeros of the sinc the filter spans on each side.
	lobes = 16
	// passband is the share of the lower rate's spectrum that is kept.
	passband = 0.93
)

// filter is a windowed sinc, for positions at each fraction of the way between two samples.
type filter struct {
	half   int // taps on each side
	phases [1<<phaseBits + 1][]float32
}

var filters struct {
	sync.Mutex
	byRate map[int64]*filter
}

func filterFor(rate int64) *filter {
	const kept = 8
	rate = max(rate, recipe.AudioRate) // going up, the filter is always the same
	filters.Lock()
	defer filters.Unlock()
	if filters.byRate[rate] == nil {
		if filters.byRate == nil || len(filters.byRate) == kept {
			filters.byRate = map[int64]*filter{}
		}
		filters.byRate[rate] = newFilter(rate)
	}
	return filters.byRate[rate]
}

func newFilter(rate int64) *filter {
	const precision = 1 << 20 // coarse enough to hide how processors differ in a sine's last bits
	cutoff := passband * recipe.AudioRate / float64(rate)
	f := &filter{half: 2 * int((lobes*rate+2*recipe.AudioRate-1)/(2*recipe.AudioRate))}
	for phase := range f.phases {
		f.phases[phase] = make([]float32, 2*f.half)
		for tap := range f.phases[phase] {
			x := math.Pi * (float64(tap-f.half+1) - float64(phase)/(1<<phaseBits))
			sinc, turn := cutoff, x/float64(f.half)
			if x != 0 {
				sinc = math.Sin(cutoff*x) / x
			}
			blackman := 0.42 + 0.5*math.Cos(turn) + 0.08*math.Cos(2*turn)
			f.phases[phase][tap] = float32(math.Round(sinc*blackman*precision) / precision)
		}
	}
	return f
}

// resample sets each sample of to whose position lies within from, and leaves the others.
func (f *filter) resample(to, from pcm, positionOf func(n int) position) {
	const betweenBits = fractionBits - phaseBits
	taps, length := make([]float32, 2*f.half), len(from[0])
	for n := range to[0] {
		at := positionOf(n)
		whole := int(at >> fractionBits)
		if whole < 0 || whole >= length {
			continue
		}
		phase := at % oneSample >> betweenBits
		before, after := f.phases[phase], f.phases[phase+1]
		between := float32(at%(1<<betweenBits)) / (1 << betweenBits)
		for i := range taps {
			taps[i] = before[i] + float32((after[i]-before[i])*between)
		}
		first := whole - f.half + 1
		skip, end := max(0, -first), min(len(taps), length-first)
		for c := range to {
			to[c][n] = dot(taps[skip:end], from[c][first+skip:first+end])
		}
	}
}

// dot keeps four sums, which a processor adds side by side.
func dot(a, b []float32) float32 {
	var s0, s1, s2, s3 float32
	for ; len(a) >= 4 && len(b) >= 4; a, b = a[4:], b[4:] {
		s0 += float32(a[0] * b[0])
		s1 += float32(a[1] * b[1])
		s2 += float32(a[2] * b[2])
		s3 += float32(a[3] * b[3])
	}
	for i := range a {
		s0 += float32(a[i] * b[i])
	}
	return s0 + s1 + s2 + s3
}
