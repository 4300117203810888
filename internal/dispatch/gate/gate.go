// Package gate decides, on one worker, which leases run on which slots.
//
// The coordinator leases a worker more than it has slots for, so that no slot idles during a round trip. A segment
// is encoded in one or two parts, and a part's width is the number of slots that it uses. After each event the gate
// deals out the slots again in order of urgency (schedule.go), and suspends the parts that get none. So a start
// begins at once, even on a node that is busy with prewarm.
//
// It is a pure state machine: its caller gives it events with the time, and carries out Effects. It keeps these
// invariants after every event:
//   - No order has any effect once the gate has heard of a later epoch, or of a later lease of its share.
//   - Running parts never have more slots than the node has, but for those that lend.go finds unused. A part that
//     waits for its source has none.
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
	Self   member.ID
	Slots  int
	Memory int64 // bytes; 0 sets no limit
	Cost   func(encode.Part) encode.Cost
	// Uncallable says that the node is no member, so that no helper can deliver to it.
	Uncallable bool
}

// Gate holds one worker's leases.
type Gate struct {
	Config
	posting
	leases  []*lease
	lastID  TaskID
	settled time.Time
	used    [len(wire.Classes)]time.Duration
	effects Effects
	lending

	linger time.Duration                      // as the last orders gave it
	listed time.Time                          // when a report last had every lease
	plans  fading.Map[media.Key, *media.Plan] // by the segment that would continue a run

	keepsBuilds bool     // as the last orders said
	builds      []string // of the last report that was not brief

	finished []*lease // extended leases that have been claimed
	// ordered is when the last orders came, and orphaned when the last of an earlier queue did.
	ordered, orphaned time.Time
}

// New returns a gate that holds no lease.
func New(c Config) *Gate { return &Gate{Config: c} }

// Obey carries out a queue's orders, unless its epoch has been deposed, its lease has ended, or it is another share's.
func (g *Gate) Obey(now time.Time, orders wire.Orders) (accepted bool) {
	by := orders.Authority()
	if !g.fence.Admit(by) || by.Share != g.share {
		return false
	}
	if by != g.obeyed { // after a renewal, the report has the queue repeat what was rejected meanwhile
		g.effects.Report = true
	}
	if by.Lease != g.obeyed.Lease {
		g.listed, g.orphaned = time.Time{}, g.ordered
	}
	g.obeyed = by
	g.linger, g.keepsBuilds, g.ordered = orders.Linger, orders.KeepsBuilds, now
	g.settle(now)
	for _, r := range orders.Releases {
		if l := g.find(r.Key); l != nil && !l.local && !l.newerThan(by.Lease, r.Serial) {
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
	g.measureUnused()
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

// Describe fills in what a report says of the leases, and takes out any builds that need not be repeated.
func (g *Gate) Describe(now time.Time, r *wire.Report) {
	r.Brief = g.linger > 0 && !g.superseded() && now.Sub(g.listed) < listEvery && slices.Equal(r.Builds, g.builds)
	if !r.Brief {
		g.listed, g.builds = now, r.Builds
	} else if g.keepsBuilds { // their names are most of a report's bytes
		r.Builds, r.SameBuilds = nil, true
	}
	r.Slots, r.Held, r.Running = g.Slots, g.held(now, r.Brief), g.Running()
	r.TakesExtensions, r.Runs = true, g.inheritedRuns()
	r.FollowsShares, r.Presence = true, max(r.Presence, g.presence(now))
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
	held, present := make([]wire.Held, 0, len(g.leases)), g.presentQueue()
	for _, l := range g.leases {
		leftOut := brief && l.reported && l.by.Lease == present
		if l.answers() && !l.extended && !leftOut {
			terms := l.grant.Terms
			terms.Due = l.due.Sub(now)
			held = append(held, wire.Held{Key: l.grant.Key, Queue: l.by.Lease, Serial: l.grant.Serial, Terms: terms})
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
	if g.lent > 0 { // the parts shared the node's slots, and must not seem dearer for that
		elapsed = elapsed * time.Duration(g.Slots) / time.Duration(g.Slots+g.lent)
	}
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
