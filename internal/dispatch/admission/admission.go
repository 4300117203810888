// Package admission decides which new viewers the cluster takes, and which rungs each viewer may use. Like the
// queue, it is a pure state machine. Its aim is that overload first costs quality, then turns new viewers away, and
// never stalls those who are watching.
//
// A segment's price is the time that one reference slot takes to encode it. Each viewer books the price of the
// unsaved segments ahead of it (need.go, viewers.go), and budget.go says what share of the slots may be booked. As
// the bookings near that, new viewers get shorter ladders (ladder.go), and players that can be steered are moved to
// cheaper rungs (steering.go). Both go by one measure of what a bit is worth (limit.go). A viewer is refused only
// if its lowest rung does not fit.
//
// A new viewer's first segment must also be made in time, behind the starts that were let in before it. It may wait
// in line for that (line.go). While there is room for all, origins admit viewers without asking, from a credit.
package admission

import (
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// gatherFor is how long a viewer who would get less than the whole ladder waits, in case it is the first of a crowd.
const gatherFor = 40 * time.Millisecond

// Load is what the queue has on its hands. Work is in the time of one reference slot.
type Load struct {
	Slots       float64       // reference slots that can take work
	Starting    time.Duration // the price of the starts that are not yet saved
	Running     time.Duration // the part of that which has slots
	Idle        int           // slots that no start has or waits for
	Awaited     time.Duration // the price of what viewers wait for and need soon, and no worker has taken
	WidestNode  int           // the most slots that one part of a start can get
	Absent      float64       // reference slots that went silent just now, and may well come back
	LargestHost float64       // the reference slots that the loss of one host would take
	Lag         time.Duration // that asks wait for the queue itself
	NoRoom      bool          // the disks have none for new viewers
	LogIsFull   bool          // it can take no more claims a second
	Saturated   bool          // viewers ask for more than every slot
}

// Arrival is a new viewer.
type Arrival struct {
	wire.Arrival
	Origin member.ID
	At     time.Time
	Prices [Whole]time.Duration // of a segment of its title, in each rung
	// LitePrice is 0 if the title has no such rung.
	LitePrice time.Duration
}

// Viewer is one who was admitted.
type Viewer struct {
	Title media.TitleID
	Rungs int
}

// Decision is a verdict for an origin. Its Number is 0 if the origin gave it itself.
type Decision struct {
	Origin  member.ID
	Title   media.TitleID
	Verdict wire.Verdict
}

// Controller is the coordinator's side of admission, for one epoch.
type Controller struct {
	Load Load

	gathering []*Arrival
	lines     [2][]inLine // of those who may start warm, and of those who can wait
	decided   []Decision
	expected  expected

	streams    streams
	viewers    viewers
	steering   steering
	budget     budget
	ranks      ranks
	crowds     fading.Map[media.TitleID, crowd]
	discounted fading.Map[media.TitleID, struct{}] // the titles of crowds that may still be watching
	overdrafts tally                               // their viewers who went apart though there was no room
	given      [Whole + 1]tally                    // arrivals, by their rungs

	tooCostly tally // those whose ladders even idle slots could not carry
	shortfall shortfall
}

// New returns a controller that knows of no viewer.
func New() *Controller {
	return &Controller{
		expected: expected{byTitle: map[media.TitleID][]*reservation{}, unseen: map[media.TitleID]int{}, used: 1},
		streams:  streams{at: map[media.Key]stream{}, due: map[moment]int{}}, viewers: newViewers(), budget: budget{limit: 1, most: mostBooked, dearness: 1},
		discounted: fading.Map[media.TitleID, struct{}]{Memory: staysFor},
	}
}

// Arrive takes a new viewer. Decide gives the verdict.
func (c *Controller) Arrive(now time.Time, a *Arrival) {
	isWatching := a.Playing || c.isBooked(now, a.Viewer) // one with no unsaved segment in sight is not booked
	// A new coordinator has yet to hear of most viewers, so it takes any ticket's word.
	mayBeWatching := isWatching || now.Sub(c.streams.inheritedAt) < fading.Memory
	if a.Had > 0 && a.Number != 0 && mayBeWatching { // it adds nothing
		c.expect(now, a, 0, 0)
		lite := a.Had == 1 && c.getsLite(c.costOf(now, a), c.roomFor(now, a))
		c.decided = append(c.decided, Decision{a.Origin, a.Title, wire.Verdict{Number: a.Number, Rungs: a.Had, Lite: lite}})
		return
	}
	c.noteDearness(a)
	c.ranks.note(now, a)
	crowd, _ := c.crowds.Get(now, a.Title.Base())
	crowd.came = crowd.came.plus(now, crowdFor)
	crowd.cacheable = crowd.cacheable || !a.Cold
	c.crowds.Put(now, a.Title.Base(), crowd)
	if a.Number == 0 {
		c.give(now, a, wire.Verdict{Rungs: Whole})
	} else if v := c.judge(now, a); v.Rungs == Whole {
		c.queueUp(now, a, v.Rungs)
	} else {
		c.gathering = append(c.gathering, a)
	}
}

// Decide gives the verdicts that are ripe.
func (c *Controller) Decide(now time.Time) (decisions []Decision) {
	c.expected.expire(now, c.beginUnseen)
	for ; len(c.gathering) > 0 && now.Sub(c.gathering[0].At) >= gatherFor; c.gathering = c.gathering[1:] {
		a := c.gathering[0]
		if v := c.judge(now, a); v.Rungs == 0 {
			c.give(now, a, v)
		} else {
			c.queueUp(now, a, v.Rungs)
		}
	}
	c.moveLines(now)
	decisions, c.decided = c.decided, nil
	return decisions
}

// judge is the verdict on a viewer, but for the time of its first segment.
func (c *Controller) judge(now time.Time, a *Arrival) wire.Verdict {
	if c.Load.NoRoom && a.Unsaved != (wire.Unsaved{}) {
		return wire.Verdict{Refusal: wire.NoRoom}
	}
	if c.Load.LogIsFull && a.Unsaved != (wire.Unsaved{}) {
		return wire.Verdict{Refusal: wire.LogIsFull}
	}
	cost := c.costOf(now, a)
	rungs := cost.rungs(c.limitFor(now, a), c.roomFor(now, a))
	if rungs == Whole && rungs > a.leastRungs() && c.prefersSource(now, a, cost) {
		rungs--
	}
	if rungs > 0 {
		return wire.Verdict{Rungs: rungs}
	}
	if c.fitsOnlyAsLite(cost, c.roomFor(now, a)) {
		return wire.Verdict{Rungs: 1}
	}
	return wire.Verdict{Refusal: wire.NoSlots}
}

func (c *Controller) give(now time.Time, a *Arrival, v wire.Verdict) {
	v.Number = a.Number
	// The line leaves a viewer the time to start, but its forecast fails while the coordinator itself falls behind.
	v.Delayed = now.Sub(a.At) > wire.SlightHoldUp && c.Load.Lag > gatherFor
	c.given[v.Rungs] = c.given[v.Rungs].plus(now, time.Minute)
	cost := c.costOf(now, a)
	v.Lite = v.Rungs == 1 && c.getsLite(cost, c.roomFor(now, a))
	if v.Lite {
		cost.opening[0], cost.adds[0] = max(cost.lite, cost.opening[0]/2), cost.lite
	}
	if v.Refusal != wire.NoRoom && v.Refusal != wire.LogIsFull { // more slots would not help
		c.shortfall.add(now, cost, v.Rungs, c.slotTime(c.Need()))
	}
	if v.Refusal == wire.NoSlots && !c.Quiet() && c.marginFor(now, a.LowPriority) == 0 {
		c.budget.overflow.renew(now)
	}
	if v.Rungs > 0 {
		c.noteDiscount(now, a.Title)
		c.expect(now, a, cost.opening[v.Rungs-1], cost.adds[v.Rungs-1])
	}
	c.decided = append(c.decided, Decision{a.Origin, a.Title, v})
}

// spread is how long work takes on all slots.
func (c *Controller) spread(work time.Duration) time.Duration {
	return time.Duration(float64(work) / max(c.Load.Slots, 1))
}

// Given counts the viewers of about the last minute by the rungs that they got, from the refused with none.
func (c *Controller) Given(now time.Time) (counts [Whole + 1]float64) {
	for rungs, t := range c.given {
		counts[rungs] = t.read(now, time.Minute)
	}
	return counts
}

// TooCostly counts the viewers of about the last minute who got a short ladder though the slots were idle.
func (c *Controller) TooCostly(now time.Time) float64 { return c.tooCostly.read(now, time.Minute) }

// Describe adds to a view what origins need to admit viewers.
func (c *Controller) Describe(v *wire.View) {
	v.Full, v.Credit = c.budget.full, c.credit(v.Up.Len())
	if c.Load.LogIsFull {
		v.Credit = 0
	}
	v.Advises = c.Advises()
	v.Booked = c.budget.need * c.Load.Slots
	// A first segment that would take an origin's share of the slots for long must have its time judged here.
	const mostOnCredit = 0.25
	v.Unbooked = new(c.slotTime(min(mostOnCredit, c.budget.most-c.budget.need)) / time.Duration(max(1, v.Up.Len())))
	if c.budget.short {
		v.BitrateCap = &wire.BitrateCap{Limit: c.budget.limit}
	}
}

// tally counts events, each of which fades with time.
type tally struct {
	count float64
	at    time.Time
}

func (t tally) read(now time.Time, memory time.Duration) float64 {
	return t.count * math.Exp(-max(0, now.Sub(t.at).Seconds())/memory.Seconds())
}

func (t tally) plus(now time.Time, memory time.Duration) tally {
	return tally{t.read(now, memory) + 1, now}
}
