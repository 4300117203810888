package gate

import (
	"cmp"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// compare ranks leases by tier, and within one by deadline.
func compare(a, b *lease) int {
	return cmp.Or(cmp.Compare(wire.Tier(a.priority()), wire.Tier(b.priority())), a.due.Compare(b.due))
}

// deal is one dealing out of a node's slots and memory.
type deal struct {
	*Gate
	now     time.Time
	free    int   // below 0 once slots are lent
	loan    int   // the slots that playback may have beyond those
	held    int64 // memory
	starved bool  // a viewer's part found no memory
	grown   []Pace
}

// schedule deals out the slots and the memory afresh, in order of rank. Whatever comes too late for a
// slot is suspended, and whatever comes too late for memory is cancelled and starts over later.
// Parts that wait for their source come last, since they need only memory.
func (g *Gate) schedule(now time.Time) {
	slices.SortStableFunc(g.leases, compare)
	d := deal{Gate: g, now: now, free: g.Slots, loan: g.lendable()}
	for _, waiting := range [...]bool{false, true} {
		for _, l := range g.leases {
			if !l.awaitsDecoder() {
				d.serve(l, waiting)
			}
		}
	}
	g.lent = max(0, -d.free)
	g.effects.Paces = append(g.effects.Paces, d.grown...)
	g.assess(now)
}

// serve paces those parts of a lease that wait for their source, or those that don't.
func (d *deal) serve(l *lease, waiting bool) {
	left := 0
	for _, p := range l.parts {
		if p.runnable() && p.waiting == waiting {
			left++
		}
	}
	for i := range l.parts {
		p := &l.parts[i]
		if !p.runnable() || p.waiting != waiting {
			continue
		}
		// A segment is as late as its slowest part, so its parts share what is free evenly.
		width := min(max(1, l.grant.Terms.Width), media.MaxWidth, (d.freeFor(l)+left-1)/left)
		left--
		switch {
		case waiting:
			width = 1
		case d.starved && l.priority().Background():
			width = 0
		case l.grant.OneSlot && i > 0 && l.parts[i-1].runnable():
			width = 0
		}
		needsMemory := width > 0 || p.task != 0
		if needsMemory && !d.hold(l) {
			d.cancel(p)
			continue
		}
		if !waiting {
			d.free -= width
		}
		switch {
		case width < p.width:
			d.effects.Paces = append(d.effects.Paces, d.pace(l, i, width))
		case width > p.width, width > 0 && l.priority() != p.priority:
			d.grown = append(d.grown, d.pace(l, i, width))
		case p.task == 0 && l.sharesDecode() && !d.starved && d.hold(l):
			// A suspended task can be made along with one that runs.
			d.lastID++
			p.task = d.lastID
			d.effects.Paces = append(d.effects.Paces, Pace{Task: p.task, Key: l.grant.Key, Plan: l.grant.Plan, Part: i, Priority: l.priority()})
		}
	}
}

// sharesDecode reports whether a lease's parts that have no slot should be prepared all the same. If the second part
// of a segment began while the first was under way, it would need a decoder of its own.
func (l *lease) sharesDecode() bool {
	if l.cost.Memory == 0 {
		return false
	}
	return l.priority().Background() || l.running()
}

// hold takes the memory for one part of a lease, if there is enough.
func (d *deal) hold(l *lease) bool {
	if d.Memory > 0 && l.cost.Memory > 0 && d.held > 0 && d.held+l.cost.Memory > d.Memory {
		d.starved = d.starved || !l.priority().Background()
		return false
	}
	d.held += l.cost.Memory
	return true
}

func (d *deal) pace(l *lease, number, width int) Pace {
	p := &l.parts[number]
	if p.task == 0 {
		d.lastID++
		p.task = d.lastID
	}
	d.begin(d.now, l)
	if p.width == 0 || p.priority.Background() {
		p.moved = d.now // it could not be expected to move
	}
	p.width, p.priority = width, l.priority()
	l.yielded = l.yielded || p.priority.Background()
	return Pace{Task: p.task, Key: l.grant.Key, Plan: l.grant.Plan, Part: number, Width: width, Priority: p.priority}
}

func (g *Gate) begin(now time.Time, l *lease) {
	if l.began.IsZero() {
		l.began = now
		if l.grant.For == member.None {
			g.effects.Started++
		}
	}
}
