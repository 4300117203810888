// Package gate decides, on one worker, which leases run on which slots.
//
// The coordinator leases a worker more than it has slots for, so that no slot idles during a round trip. A segment
// is encoded in one or two parts, and a part's width is the number of slots that it uses. After each event the gate
// deals out the slots again in order of urgency (schedule.go), and suspends the parts that get none. So a start
// begins at once, even on a node that is busy with prewarm.
//
// It is a pure state machine: its caller gives it events with the time, and carries out Effects. It keeps these
// invariants after every event:
//   - No order of an epoch below the highest seen has any effect.
//   - Running parts never use more slots than the node has. One that waits for its source uses none.
//   - Parts, suspended ones too, never hold more memory than the node has for them, unless one alone does.
//   - No background part runs while a viewer's part waits for a slot.
package gate

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// Config is what a node has for encodes, and what they take.
type Config struct {
	Slots  int
	Memory int64 // bytes; 0 sets no limit
	Cost   func(encode.Part) encode.Cost
	// Uncallable says that the node is no member, so that no helper can deliver to it.
	Uncallable bool
}

// Gate holds one worker's leases.
type Gate struct {
	Config
	epoch   member.Epoch // the fence
	obeyed  member.Epoch // of the last orders
	leases  []*lease
	lastID  TaskID
	settled time.Time
	used    [len(wire.Classes)]time.Duration
	effects Effects

	linger time.Duration                      // as the last orders gave it
	listed time.Time                          // when a report last had every lease
	plans  fading.Map[media.Key, *media.Plan] // by the segment that would continue a run

	finished []*lease // extended leases that have been claimed
	// ordered is when the last orders came, and orphaned when the last of an earlier epoch did.
	ordered, orphaned time.Time
}

// New returns a gate that holds no lease.
func New(c Config) *Gate { return &Gate{Config: c} }

// Observe raises the fence: from now on, orders of an earlier epoch are rejected.
func (g *Gate) Observe(epoch member.Epoch) { g.epoch = max(g.epoch, epoch) }

// Obey carries out a coordinator's orders, unless it has been deposed.
func (g *Gate) Obey(now time.Time, orders wire.Orders) (accepted bool) {
	if orders.Epoch < g.epoch {
		return false
	}
	g.Observe(orders.Epoch)
	if orders.Epoch > g.obeyed {
		g.obeyed, g.effects.Report = orders.Epoch, true
		g.listed, g.orphaned = time.Time{}, g.ordered
	}
	g.linger, g.ordered = orders.Linger, now
	g.settle(now)
	for _, r := range orders.Releases {
		if l := g.find(r.Key); l != nil && !l.local && !l.newerThan(orders.Epoch, r.Serial) {
			g.drop(l)
		}
	}
	if orders.AdoptsRuns {
		g.adoptRuns(now)
	}
	for _, e := range orders.Extensions {
		g.extend(now, e)
	}
	for _, grant := range orders.Grants {
		g.take(now, grant)
	}
	g.schedule(now)
	return true
}

// Tick restates unanswered claims, and takes over parts that another node is late with.
func (g *Gate) Tick(now time.Time) {
	g.settle(now)
	g.expireExtensions(now)
	for _, l := range g.leases {
		if l.result != nil && now.Sub(l.claimed) >= reclaimAfter {
			g.claim(now, l)
		}
		if !l.takeOver.IsZero() && !now.Before(l.takeOver) {
			l.makeAll()
		}
	}
	g.schedule(now)
}

// Linger is how long a result that is no start's may wait to share a packet.
func (g *Gate) Linger() time.Duration { return g.linger }

// Describe fills in what a report says of the leases.
func (g *Gate) Describe(now time.Time, r *wire.Report) {
	r.Brief = g.linger > 0 && g.obeyed == g.epoch && now.Sub(g.listed) < listEvery
	if !r.Brief {
		g.listed = now
	}
	r.Slots, r.Held, r.Running = g.Slots, g.held(now, r.Brief), g.Running()
	r.TakesExtensions, r.Runs = true, g.inheritedRuns()
	for _, l := range g.leases {
		if l.extended {
			r.Extended += l.slotsWanted()
		}
		l.reported = true
		switch l.state {
		case stuck:
			r.Stuck = append(r.Stuck, l.grant.Key)
			if l.hung() {
				r.Hung = append(r.Hung, l.grant.Key)
			}
		case waiting:
			r.Waiting = append(r.Waiting, l.grant.Key)
		case awaitingHost:
			r.AwaitingHost = append(r.AwaitingHost, l.grant.Key)
		case moving:
		}
	}
}

// Held lists the leases that this node answers for: not extensions, parts made for another node, or local encodes.
func (g *Gate) Held(now time.Time) []wire.Held { return g.held(now, false) }

func (g *Gate) held(now time.Time, brief bool) []wire.Held {
	held := make([]wire.Held, 0, len(g.leases))
	for _, l := range g.leases {
		leftOut := brief && l.reported && l.epoch == g.epoch
		if l.answers() && !l.extended && !leftOut {
			terms := l.grant.Terms
			terms.Due = l.due.Sub(now)
			held = append(held, wire.Held{Key: l.grant.Key, Epoch: l.epoch, Serial: l.grant.Serial, Terms: terms})
		}
	}
	return held
}

// Running counts the slots in use.
func (g *Gate) Running() (slots wire.ByClass) {
	for _, l := range g.leases {
		for _, p := range l.parts {
			slots[wire.ClassOf(l.priority())] += p.slots()
		}
	}
	return slots
}

// Used is the slot time that a class has had so far.
func (g *Gate) Used(now time.Time, class wire.Class) time.Duration {
	g.settle(now)
	return g.used[class]
}

// settle charges the time since the last event to the parts that ran in it.
func (g *Gate) settle(now time.Time) {
	elapsed := now.Sub(g.settled)
	if elapsed <= 0 {
		return
	}
	g.settled = now
	for _, l := range g.leases {
		for _, p := range l.parts {
			if p.slots() > 0 {
				g.used[wire.ClassOf(l.priority())] += elapsed * time.Duration(p.width)
				l.slotTime += elapsed * time.Duration(p.width)
				l.work += float64(elapsed) * l.cost.Speed(p.width)
			}
		}
	}
}

// find gives the lease that was granted for a segment, or else its local encode. A node has both while the first is being saved.
func (g *Gate) find(key media.Key) (local *lease) {
	for _, l := range g.leases {
		switch {
		case l.grant.Key != key:
		case l.local:
			local = l
		default:
			return l
		}
	}
	return local
}

func (g *Gate) drop(l *lease) {
	l.dropped = true
	for i := range l.parts {
		g.cancel(&l.parts[i])
	}
	g.leases = slices.DeleteFunc(g.leases, func(other *lease) bool { return other == l })
}

func (g *Gate) cancel(p *part) {
	if p.task != 0 {
		g.effects.Cancel = append(g.effects.Cancel, p.task)
		g.effects.Paces = slices.DeleteFunc(g.effects.Paces, func(pace Pace) bool { return pace.Task == p.task }) // or it would start again
	}
	p.task, p.width = 0, 0
}
