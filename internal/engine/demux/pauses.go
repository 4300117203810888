//go:build libav

package demux

import (
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// This file fits a count to times of which some are wrong. If pictures come a step apart, then each one's time
// less its number of steps is the same origin. A mistimed picture strays from that origin, and those after it come
// back. After a true pause they stay at a later one.

// timing is a count of pictures that stops at each pause.
type timing struct {
	start, step time.Duration
	pauses      []recipe.TimeRange // since the start
	byFields    bool               // see recipe.Container.CountsFields
}

// unit divides every time of the count.
func (t timing) unit() time.Duration {
	if t.byFields {
		return t.step / 2
	}
	return t.step
}

// after is the time from a picture to the next.
func (t timing) after(fields *fieldCounter, s showing) time.Duration {
	if t.byFields {
		return time.Duration(fields.after(s)) * t.unit()
	}
	return t.step
}

// sighting is the origin that a picture's time implies.
type sighting struct {
	counted time.Duration // up to that picture
	origin  time.Duration
}

// fitCount finds when the first picture is shown and where the pauses are, if most pictures are a step apart.
func (t *Track) fitCount(fit timing) (_ timing, ok bool) {
	// Where the step is wrong, the origin creeps, which looks like a pause every few pictures.
	const fewestBetweenPauses = 16
	var all []sighting
	var delay, next time.Duration
	var fields fieldCounter
	step := fit.step
	for _, p := range t.Pictures {
		counted := next
		next += fit.after(&fields, p.showing)
		if p.DTS == libav.Never {
			continue
		}
		all = append(all, sighting{counted, p.DTS - counted})
		if p.PTS > p.DTS {
			delay = step // a decoder of MPEG holds back one picture, if any
		}
	}
	ranges := [][]sighting{all}
	for i := 0; i < len(ranges); {
		stretch := ranges[i]
		switch {
		case keepsToCount(stretch, step):
			i++
		case len(ranges) > recipe.MaxPauses:
			return timing{}, false
		default:
			at := likeliestPause(stretch)
			ranges = slices.Replace(ranges, i, i+1, stretch[:at], stretch[at:])
		}
	}

	first := usualOrigin(ranges[0])
	fit.start = first + delay
	var paused time.Duration
	for _, stretch := range ranges[1:] {
		length := (usualOrigin(stretch) - first).Round(step) - paused
		if length == 0 {
			continue
		}
		from := stretch[0].counted + paused
		tooSoon := len(fit.pauses) > 0 && from < fit.pauses[len(fit.pauses)-1].To+fewestBetweenPauses*step
		if length < 0 || tooSoon {
			return timing{}, false
		}
		fit.pauses = append(fit.pauses, recipe.TimeRange{From: from, To: from + length})
		paused += length
	}
	return fit, true
}

// usualOrigin is the median.
func usualOrigin(stretch []sighting) time.Duration {
	origins := make([]time.Duration, len(stretch))
	for i, s := range stretch {
		origins[i] = s.origin
	}
	slices.Sort(origins)
	return origins[len(origins)/2]
}

// keepsToCount reports whether only a few pictures stray from the usual origin, and neither far nor for long.
func keepsToCount(stretch []sighting, step time.Duration) bool {
	const (
		furthest = 4 // steps
		longest  = 3 * time.Second
	)
	usual := usualOrigin(stretch)
	astray, run := 0, 0
	for _, s := range stretch {
		off := (s.origin - usual).Abs()
		if off < step/2 {
			run = 0
			continue
		}
		astray++
		run++
		if off > furthest*step || time.Duration(run)*step > longest {
			return false
		}
	}
	return 3*astray < len(stretch)
}

// likeliestPause splits two or more sightings where the least squared error is left about each side's mean.
func likeliestPause(stretch []sighting) (at int) {
	var mean float64
	for _, s := range stretch {
		mean += (s.origin - stretch[0].origin).Seconds() / float64(len(stretch))
	}
	var sum float64
	best := -1.0
	for i, s := range stretch[:len(stretch)-1] {
		sum += (s.origin - stretch[0].origin).Seconds() - mean
		before, after := float64(i+1), float64(len(stretch)-i-1)
		gain := math.Abs(sum) / math.Sqrt(before*after)
		if gain > best {
			best, at = gain, i+1
		}
	}
	return at
}

// pastPause gives the end of the pause that begins at a time of the count, or else that time.
func pastPause(at time.Duration, pauses []recipe.TimeRange) time.Duration {
	for _, pause := range pauses {
		if pause.From == at {
			return pause.To
		}
	}
	return at
}
