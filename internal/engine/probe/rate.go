//go:build libav

package probe

import (
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

const (
	maxRate = 60.5
	// smoothRate is the lowest at which pictures that come at odd times are all shown on time.
	smoothRate = 23.9
)

// rate is frames a second, as a ratio.
type rate struct{ frames, seconds int64 }

func (r rate) value() float64 { return float64(r.frames) / float64(r.seconds) }

// times is the rate multiplied by a fraction, in its lowest terms.
func (r rate) times(above, below int64) rate {
	frames, seconds := r.frames*above, r.seconds*below
	common := recipe.GCD(frames, seconds)
	return rate{frames / common, seconds / common}
}

var usualRates = []rate{{24000, 1001}, {24, 1}, {25, 1}, {30000, 1001}, {30, 1}, {48, 1}, {50, 1}, {60000, 1001}, {60, 1}}

// chooseRate picks the output's frame rate for pictures at the given times, and says how many of
// them fall in one frame. A steady source keeps its rate, evenly divided if it is too high.
// A variable one gets the rate of its quickest stretch.
func chooseRate(times []time.Duration, named rate) (_ rate, every int) {
	if named.frames <= 0 || named.seconds <= 0 || named.frames > 1e6 || named.seconds > 1e6 {
		named = rate{25, 1}
	}
	r := named
	if len(times) > 1 {
		r = nearest(1/quickestGap(times), named)
		r = quickerScene(times, r)
	}
	every = int(math.Ceil(r.value() / maxRate))
	r.seconds *= int64(every)
	lowest := 1.0
	if !onGrid(times, r) {
		lowest = smoothRate
	}
	return r.times(int64(math.Ceil(lowest/r.value())), 1), every
}

// quickestGap is the usual time between pictures, in seconds, where they come fastest. Gaps are
// taken in pairs, which evens out rounded times and the 3:2 cadence of film on DVD.
func quickestGap(times []time.Duration) float64 {
	span := min(2, len(times)-1)
	gaps := make([]float64, len(times)-span)
	for i := range gaps {
		gaps[i] = (times[i+span] - times[i]).Seconds() / float64(span)
	}
	slices.Sort(gaps)
	quick, median := gaps[len(gaps)/50], gaps[len(gaps)/2]
	if quick > 0.85*median {
		quick = median
	}
	var sum, count float64
	for _, gap := range gaps {
		if math.Abs(gap-quick) <= 0.15*quick {
			sum, count = sum+gap, count+1
		}
	}
	return sum / count
}

// quickerScene gives the highest usual rate that pictures keep to for a second, if that is above the given one.
// A scene of video in a long film is too rare for quickestGap.
func quickerScene(times []time.Duration, r rate) rate {
	for _, usual := range slices.Backward(usualRates) {
		if usual.value() > 1.02*r.value() && keepsTo(times, usual) {
			return usual
		}
	}
	return r
}

// keepsTo reports whether a second of pictures in a row all lie on the frames of a rate.
func keepsTo(times []time.Duration, r rate) bool {
	const rounding = 0.0015 // seconds. Matroska's times are in milliseconds.
	first := 0
	for i, at := range times {
		if math.Abs((at-times[first]).Seconds()-float64(i-first)/r.value()) > rounding {
			first = i
		} else if float64(i-first) >= r.value() {
			return true
		}
	}
	return false
}

// nearest gives a measured rate its exact form: the declared one if that fits, else a usual one.
func nearest(measured float64, declared rate) rate {
	distance := func(r rate) float64 { return math.Abs(r.value()/measured - 1) }
	if distance(declared) < 0.005 {
		return declared
	}
	best := slices.MinFunc(usualRates, func(a, b rate) int { return int(1e6 * (distance(a) - distance(b))) })
	switch {
	case distance(best) < 0.02:
		return best
	case measured < 1:
		return rate{100, int64(math.Round(100 / measured))}
	}
	return rate{int64(math.Round(100 * measured)), 100}
}

// onGrid reports whether all pictures fall on frames of the given rate.
func onGrid(times []time.Duration, r rate) bool {
	frame := 1 / r.value()
	return !slices.ContainsFunc(times, func(at time.Duration) bool {
		return math.Abs(math.Remainder((at-times[0]).Seconds(), frame)) > 0.02
	})
}

// regular reports whether at most one picture in twenty comes after a pause.
func regular(times []time.Duration, step time.Duration) bool {
	pauses := 0
	for i := 1; i < len(times); i++ {
		if times[i]-times[i-1] > step+step/2 {
			pauses++
		}
	}
	return 20*pauses <= len(times)
}
