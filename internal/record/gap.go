package record

import "math"

// Length is how long the interval lasts.
func (i Interval) Length() Time { return i.To - i.From }

// LongestSaveGap is the longest time that touches the given interval and throughout which
// some viewer waited for a cold segment and none got one.
func (r *Record) LongestSaveGap(within Interval) Interval {
	return r.longestGap(within, func(s *Segment) (Time, bool) { return s.Served(), s.Cold })
}

// LongestDispatchGap is the longest time that touches the given interval and throughout which
// some viewer waited for an encode to start and none did. Only encodes that a viewer waited for are seen.
func (r *Record) LongestDispatchGap(within Interval) Interval {
	return r.longestGap(within, func(s *Segment) (Time, bool) { return s.Served() - s.Work, s.Cold && s.Work > 0 })
}

func (r *Record) longestGap(within Interval, event func(*Segment) (at Time, happened bool)) (longest Interval) {
	var waits []Interval
	for i := range r.Segments {
		if at, ok := event(&r.Segments[i]); ok {
			waits = append(waits, Interval{r.Segments[i].Asked, at})
		}
	}
	sortBy(waits, func(w Interval) Time { return w.To })
	waitingSince := Time(math.MaxInt64)
	for i := len(waits) - 1; i >= 0; i-- {
		waitingSince = min(waitingSince, waits[i].From)
		gap := Interval{waitingSince, waits[i].To}
		if i > 0 {
			gap.From = max(gap.From, waits[i-1].To)
		}
		if gap.To >= within.From && gap.From < within.To && gap.Length() > longest.Length() {
			longest = gap
		}
	}
	return longest
}
