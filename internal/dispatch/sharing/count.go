package sharing

// A small share refuses viewers in a premiere that a large one absorbs, so shares are as few as their queues allow.
// They go by the fleet as well as by the queues' load, so that they stand ready when a crowd comes.

import (
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// Policy says when shares are added and dropped. journal/shares.md has the measurements.
type Policy struct {
	// Slots and Guests are the most that the average share should have.
	Slots, Guests int
	// Busy is the part of its time that the average queue may work. It makes no share smaller than LeastSlots.
	Busy       float64
	LeastSlots int
	// DropAfter is how long one share fewer must have been enough.
	DropAfter time.Duration
	// Settle is how long after a table its workers have moved, and the loads show that.
	Settle time.Duration
}

// DefaultPolicy is the one that wick runs with.
func DefaultPolicy() Policy {
	return Policy{Slots: 6000, Guests: 400, Busy: 0.35, LeastSlots: 2048, DropAfter: 10 * time.Minute, Settle: gate.MoveWithin + time.Second}
}

// roomyBelow is the part of the limits under which the shares that remain must stay, so that none is soon added again.
const roomyBelow = 2.0 / 3

// isSettled reports whether the loads describe the present table. A worker on its way counts in no share, so to act
// before it has arrived would move another. One that never learns of the table holds nothing up for good.
func (p *plan) isSettled() bool {
	for n := range p.Leased() {
		if !p.deputies[n].current {
			return false
		}
	}
	since := p.now.Sub(p.settling)
	allArrived := p.now.Sub(p.workerMoved) >= 3*wire.ReportEvery || since >= 3*gate.MoveWithin
	return allArrived && since >= p.policy.Settle
}

// needed is how many shares the load calls for, with its fraction.
func (p *plan) needed() float64 {
	fleet, _ := p.Sums()
	if !p.Divided() && p.deputies[0].load.Unmovable > fleet.Slots/10 { // they would go on asking the coordinator for work
		return 1
	}
	busy := 0.0
	for n := range p.Leased() {
		busy += p.deputies[n].load.Busy
	}
	forQueues := min(busy/p.policy.Busy, float64(fleet.Slots/p.policy.LeastSlots))
	return max(float64(fleet.Slots)/float64(p.policy.Slots), float64(fleet.Workers)/float64(p.policy.Guests), forQueues)
}

// resize adds all the shares that are missing, or drops one.
func (p *plan) resize() {
	needed, before := p.needed(), p.Count()
	switch {
	case needed > roomyBelow*float64(before-1) || before == 1:
		p.roomySince, p.retiring = time.Time{}, false
	case p.roomySince.IsZero():
		p.roomySince = p.now
	case p.now.Sub(p.roomySince) >= p.policy.DropAfter:
		p.retiring = true
	}
	if last := p.numbers()[before-1]; p.retiring && tally(p.Titles[:])[last] == 0 {
		p.vacate(last)
		return
	}
	for n := share.Number(0); n < share.Max && p.Count() < int(math.Ceil(needed)); n++ {
		if next, found := p.freeMember(); found && p.Vacant(n) && !p.isShunned(next.ID) {
			p.appoint(n, next)
		}
	}
	if p.Count() > before {
		p.spreadEmptySlices()
		p.titlesMoved = p.now
	}
}

// spreadEmptySlices has workers that come later fall evenly on the shares.
func (p *plan) spreadEmptySlices() {
	numbers := p.numbers()
	for slice, n := range p.Workers {
		if p.deputies[n].load.Movable[slice] == 0 {
			p.Workers[slice] = numbers[slice%len(numbers)]
		}
	}
}
