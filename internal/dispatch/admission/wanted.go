package admission

import "time"

const (
	// wantedMemory is about the longest that the ladder which a viewer was given matters.
	wantedMemory = 5 * time.Minute
	// maxShortfall bounds what one figure asks for, since a viewer who was refused comes again and is counted again.
	maxShortfall = 4
)

// shortfall compares what new viewers would have cost with the whole ladder, and what they cost as they were admitted.
type shortfall struct{ whole, given tally }

// add counts a new viewer. Booked is the price of all who are in. If earlier viewers were given more than that
// between them, the rest have left, and so much of what was withheld is forgotten with them.
func (s *shortfall) add(now time.Time, c cost, rungs int, booked time.Duration) {
	whole, given := s.whole.read(now, wantedMemory), s.given.read(now, wantedMemory)
	if given > booked.Seconds() {
		whole *= booked.Seconds() / given
		given = booked.Seconds()
	}
	s.whole = tally{whole + c.adds[Whole-1].Seconds(), now}
	s.given = tally{given, now}
	if rungs > 0 {
		s.given.count += c.adds[rungs-1].Seconds()
	}
}

// SlotsWanted is the reference slots with which every viewer would get the whole ladder, and none be refused.
// It is the need of those who are in, scaled up by what admission has lately withheld.
func (c *Controller) SlotsWanted() float64 {
	factor := 1.0
	if s := c.shortfall; s.whole.count > s.given.count {
		factor = min(s.whole.count/s.given.count, maxShortfall)
	}
	unsteered := c.Need() + c.share(c.streams.spared)
	return unsteered * max(c.Load.Slots, 1) * factor / busyShare
}
