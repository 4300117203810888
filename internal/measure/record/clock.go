package record

import (
	"cmp"
	"slices"
)

// Each shard keeps time by its own machine. To put two shards' moments in order, both read the clocks of the
// same few nodes throughout the run. What a node's clock says does not matter, only that both read the same one.

// Reading is the Date of a reply. The node's clock was in that second at some moment from Sent to Received.
type Reading struct {
	_              struct{} `cbor:",toarray"`
	Sent, Received Time     // by the shard's clock
	Date           Time     // by the node's, since Run.Began
}

// Clock is one shard's readings of one node's clock, in order.
type Clock []Reading

const (
	// Two clocks part by at most one in maxDrift: Linux steers each by at most 500 in a million.
	maxDrift = 1000
	// Readings that are further away are not used, so that a clock that was set spoils only the time around it.
	readingsReach = 30 * Step
)

// Offset bounds how far the node's clock was ahead of the shard's at some moment.
// It is not ok if there is no reading near that moment, or if the readings contradict each other.
func (c Clock) Offset(at Time) (bounds Interval, ok bool) {
	bounds = Interval{-Forever, Forever}
	first, _ := slices.BinarySearchFunc(c, at-readingsReach, func(r Reading, t Time) int { return cmp.Compare(r.Sent, t) })
	for _, r := range c[first:] {
		if r.Sent > at+readingsReach {
			break
		}
		drift := max(at-r.Sent, r.Received-at)/maxDrift + 1
		bounds, ok = bounds.intersect(Interval{r.Date - r.Received - drift, r.Date + Step - r.Sent + drift}), true
	}
	return bounds, ok && bounds.From <= bounds.To
}

func (i Interval) intersect(other Interval) Interval {
	return Interval{max(i.From, other.From), min(i.To, other.To)}
}

// Elapsed bounds the true time from a moment of one shard's record to a moment of another's, or of its own.
// It is not ok if they have no node's clock in common then, or if those clocks contradict each other.
func Elapsed(first *Record, from Time, second *Record, to Time) (bounds Interval, ok bool) {
	if first == second {
		return Interval{to - from, to - from}, true
	}
	if len(first.Shards) != 1 || len(second.Shards) != 1 {
		return bounds, false
	}
	bounds = Interval{-Forever, Forever}
	firsts, seconds := first.Shards[0].Clocks, second.Shards[0].Clocks
	for i := range min(len(firsts), len(seconds)) {
		a, aOK := firsts[i].Offset(from)
		if b, bOK := seconds[i].Offset(to); aOK && bOK {
			bounds, ok = bounds.intersect(Interval{to + b.From - from - a.To, to + b.To - from - a.From}), true
		}
	}
	return bounds, ok && bounds.From <= bounds.To
}
