package admission

import (
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// The bookings are a share of the slots, and so is the most that may be booked. That bound moves with viewers'
// buffers. A newcomer holds nothing, and needs two segments in the time of one. Viewers with ample buffers can
// bridge a little too much, since some leave all the time. journal/tickets.md and journal/overbooking.md
// have the values that lost.
const (
	leastBooked, mostBooked = 0.45, 1.2
	// safeShare is what may be booked without counting on anybody to leave. The rest is for wrong prices, and for faults.
	safeShare = 0.9
	// overflowMemory is how long after a refusal the cluster is taken to have more viewers coming than it can carry.
	overflowMemory = 30 * time.Second
	// leastOverflow is longer than a burst takes to be answered.
	leastOverflow = streamFor
	// Overbooking ends between these shares of the bookings that are deferred.
	someDeferred, muchDeferred = 0.3, 0.5
	// AmpleBuffer is the least that counts as ample.
	AmpleBuffer = 3 * media.SegmentLength
	// bridged is the most that viewers may need of the slots that survive a host, at their cheapest rungs. With
	// sessions of five minutes and no newcomers, a buffer of 10 s lasts until enough of them have left.
	bridged = 1.25
	// mostWait is how long all slots may need for the pressing requests, whatever is booked. Prices may be wrong.
	mostWait = 3 * time.Second
	// These are the numbers of reviews over which averages are taken.
	saturationMemory, lastingMemory, usualMemory = 10, 100, 200
	// someSaturation is reached within a third of a second of a flood.
	someSaturation = 0.25
	// busyShare is the bookings that keep every slot busy, since viewers also fetch what they never watch.
	busyShare = 0.85
	// Below quietShare, the cluster has slots to waste.
	quietShare = 0.5
)

// budget is what new viewers may have, as of the last review.
type budget struct {
	need      float64       // the share of the slots that is booked
	seeking   time.Duration // what unusually many seeks add to it, in a segment's length
	usualNeed float64       // its average
	most      float64       // the share that may be booked
	limit     float64       // for new viewers' ladders; see limit.go
	short     bool          // some viewers may have to give up quality
	full      bool
	overflow  overflow
	// usualSlots is the most that there have lately been.
	usualSlots   float64
	usualSlotsAt time.Time
	// These are the shares of the time in which viewers took every slot, just now and for longer.
	saturation, lastingSaturation float64

	dearness float64 // the average price of the arrivals' lowest rungs, over the standard one's
	flatness float64 // and over their highest rungs'
	arrivals int     // in those averages
}

// overflow is a spell in which a busy cluster has refused viewers again and again.
type overflow struct{ first, last time.Time }

func (o *overflow) renew(now time.Time) {
	if now.Sub(o.last) >= overflowMemory {
		o.first = now
	}
	o.last = now
}

func (o *overflow) lasts(now time.Time) bool {
	return now.Sub(o.last) < overflowMemory && o.last.Sub(o.first) >= leastOverflow
}

// Wait is how long all slots would take for the requests that wait for one.
func (c *Controller) Wait() time.Duration { return c.spread(c.Load.Awaited) }

// Unbooked is the share of the slots that others may take, at no cost to the viewers who are in.
func (c *Controller) Unbooked() float64 { return busyShare - c.budget.need }

// Quiet reports whether viewers have booked so little that work may be done in a wasteful way.
func (c *Controller) Quiet() bool { return c.budget.need < quietShare }

// Review works out afresh how short ladders must be, and whether the cluster is full.
func (c *Controller) Review(now time.Time) {
	c.streams.expire(now)
	c.expireOpenings(now)
	c.steering.expire(now)

	r := &c.budget
	r.seeking = c.streams.wastedBySeeks(now)
	r.need = c.Need()
	if slots := c.Load.Slots + c.Load.Absent; slots >= r.usualSlots || now.Sub(r.usualSlotsAt) > staysFor {
		r.usualSlots, r.usualSlotsAt = slots, now
	}
	saturated := 0.0
	if c.Load.Saturated {
		saturated = 1
	}
	r.saturation += (saturated - r.saturation) / saturationMemory
	r.lastingSaturation += (saturated - r.lastingSaturation) / lastingMemory
	r.usualNeed += (r.need - r.usualNeed) / usualMemory
	ample := c.mostWithAmpleBuffers(now)
	// While slots idle, short buffers are not for want of them.
	strain := c.strain() * ramp(r.saturation, 0, someSaturation)
	r.most = ample - strain*(ample-leastBooked)
	if !c.survivesAHost() {
		r.most = min(r.most, busyShare)
	}
	// A viewer waits for one segment at a time. Any more is a burst of starts, which passes.
	wait := scale(min(c.Wait(), scale(media.SegmentLength, r.need)), 1/c.withAbsent())
	r.full = r.need >= c.refuseAt() || wait >= mostWait

	// As far as steering could make room later, new viewers need give up no more than those who are in.
	firm := r.need - c.share(c.streams.steerable)
	r.limit = min(c.ladderLimit(firm), c.limitAt(r.need, steerAt))
	r.short = c.ladderLimit(r.need+c.marginFor(now, true)) < 1
}

// mostWithAmpleBuffers is the share of the slots that may be booked while no buffer is short.
//
// Overbooking bets that a peak will pass, and that shrinking buffers will stop it in time if not. Once viewers keep
// being refused, it is no peak, since each who leaves is replaced. And the buffers of those who still play saved
// openings say nothing of whether the slots can carry them.
func (c *Controller) mostWithAmpleBuffers(now time.Time) float64 {
	if c.budget.overflow.lasts(now) {
		return safeShare
	}
	// Among few viewers, it may be long until the next one leaves.
	most := mostBooked - 1/float64(max(4, len(c.streams.at), int(c.Load.Slots)))
	return most - (most-safeShare)*ramp(c.streams.deferred(), someDeferred, muchDeferred)
}

// Queueing reports whether viewers' work has mostly had to wait for slots in the last seconds.
func (c *Controller) Queueing() bool { return c.budget.lastingSaturation > queueSaturation }

// Tightness is 0 while there are slots to fill every buffer, and 1 once they suffice only for real time.
func (c *Controller) Tightness() float64 { return ramp(c.budget.need, busyShare, 1) }

// refuseAt is the share of the slots beyond which nobody is admitted. A pause or a restart of a node costs quality,
// but no viewer.
func (c *Controller) refuseAt() float64 {
	most := c.budget.most
	if c.streams.inherited > 0 { // a new coordinator hears first of the viewers who wait, so it knows only the emptiest buffers
		most = max(most, 1)
	}
	return most * c.withAbsent()
}

// withAbsent is the slots that there are with those that have just gone silent, over those without.
func (c *Controller) withAbsent() float64 { return 1 + c.Load.Absent/max(1, c.Load.Slots) }

// survivesAHost reports whether the viewers who are in could all play on without the largest host.
// One that has half of the slots is no part that a cluster can do without.
func (c *Controller) survivesAHost() bool {
	lost := c.Load.LargestHost / max(1, c.Load.Slots)
	return lost >= 0.5 || c.share(c.streams.least) <= bridged*(1-lost)
}

// room is the most that one more viewer may add for each segment. An empty cluster tries any title, however dear.
func (c *Controller) room() time.Duration {
	need := c.Need()
	switch {
	case c.budget.full:
		return 0
	case need == 0, c.Load.Slots < 1: // an outage says nothing of what the slots can carry
		return math.MaxInt64
	}
	return c.slotTime(c.refuseAt() - need)
}

// slotTime is what a share of the slots can do in one segment's length.
func (c *Controller) slotTime(share float64) time.Duration {
	return scale(media.SegmentLength, max(0, share)*c.Load.Slots)
}

func scale(d time.Duration, factor float64) time.Duration { return time.Duration(float64(d) * factor) }
