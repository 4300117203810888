package admission

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A signed URL can give its viewer a floor, and a low priority.
//
// A viewer with a floor gets a ladder that reaches it, or is refused. It is steered below it only while more is booked
// than the slots can carry, since a stall is worse.
//
// A viewer of low priority is judged by the same rules as any other, but as if more of the slots were booked. So it
// gives up quality sooner and is refused sooner, and that room is left to the others. It also goes last in a line.
// Once it is in, its segments wait for nobody else's.

const (
	// lowMargin is how much more, as a share of what may be booked. journal/floor-and-rank.md has the values that lost.
	lowMargin = 0.2
	// The margin shrinks once either rank has less than this share of the arrivals, since the room would then go unused.
	someArrivals = 0.1
	// floorHolds is the share of the slots by which the bookings may pass their bound before floors give way. A cluster
	// that stays full hovers about the bound itself.
	floorHolds = 0.1
)

// ranks counts the recent arrivals of each priority.
type ranks struct{ low, normal tally }

func (r *ranks) note(now time.Time, a *Arrival) {
	if a.LowPriority {
		r.low = r.low.plus(now, staysFor)
	} else {
		r.normal = r.normal.plus(now, staysFor)
	}
}

// marginFor is the share of the slots that count as booked for a viewer, and not for others.
func (c *Controller) marginFor(now time.Time, lowPriority bool) float64 {
	if !lowPriority {
		return 0
	}
	low, normal := c.ranks.low.read(now, staysFor), c.ranks.normal.read(now, staysFor)
	return lowMargin * c.budget.most * ramp(min(low, normal)/max(1, low+normal), 0, someArrivals)
}

// limitFor is the limit for a new viewer's ladder.
func (c *Controller) limitFor(now time.Time, a *Arrival) float64 {
	margin := c.marginFor(now, a.LowPriority)
	if margin == 0 {
		return c.budget.limit
	}
	return min(c.budget.limit, c.ladderLimit(c.budget.need-c.share(c.streams.steerable)+margin))
}

// roomFor is the room that a new viewer may take.
func (c *Controller) roomFor(now time.Time, a *Arrival) time.Duration {
	return max(0, c.room()-c.slotTime(c.marginFor(now, a.LowPriority)))
}

// join puts a viewer in a line, ahead of those with a lower priority.
func join(line []inLine, a inLine) []inLine {
	at := len(line)
	for !a.LowPriority && at > 0 && line[at-1].LowPriority {
		at--
	}
	return slices.Insert(line, at, a)
}

// refuseOvertaken takes those out of a line whose time has run out because others went ahead.
func (c *Controller) refuseOvertaken(now time.Time, line []inLine) []inLine {
	if len(line) == 0 || !line[len(line)-1].LowPriority {
		return line
	}
	return slices.DeleteFunc(line, func(a inLine) bool {
		isOverdue := a.LowPriority && now.Sub(a.At) >= Patience(a.Waits)
		if isOverdue {
			c.give(now, a.Arrival, wire.Verdict{Refusal: wire.NoSlots})
		}
		return isOverdue
	})
}

// leastRungs is the shortest ladder that the viewer takes.
func (a *Arrival) leastRungs() int { return min(max(1, a.LeastRungs), Whole) }

// floor is the place of the lowest rung to which the viewer may be steered just now.
func (l *ladder) floor(present wire.Cap) int {
	if present.Floor == 0 {
		return 0
	}
	floor := slices.IndexFunc(l.rungs, func(t media.Track) bool { return !t.Standby && t.Rendition.Height() >= present.Floor })
	if floor < 0 {
		floor = len(l.rungs) - 1
	}
	// A viewer who is below its floor returns only if that would not overbook the slots again.
	need := l.Need() + l.share(l.steering.pending)
	if floor > l.watched {
		need += steerMargin + l.share(l.costs[floor]-l.costs[l.watched])
	}
	if need > l.budget.most+floorHolds {
		return 0
	}
	return floor
}
