package gate

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A node may encode a segment for its own viewers without a coordinator's order. Such bytes are never
// stored or claimed. A lease that comes meanwhile takes the work over.

const (
	// maxLocalStarts is how many fit in a warm start's time. The coordinator finds other nodes for more.
	maxLocalStarts = 2
	// afterAllViewers is a deadline later than any that a coordinator gives.
	afterAllViewers = time.Hour
)

// MakeLocally begins such an encode, unless this node is making the segment already. For a start, it goes
// before all other work. Otherwise it may repeat another node's, so it gets only slots that no viewer's lease wants.
func (g *Gate) MakeLocally(now time.Time, key media.Key, plan *media.Plan, priority media.Priority) {
	starts := 0
	for _, l := range g.leases {
		if l.grant.Key == key && l.willGiveBytes() {
			return
		}
		if l.local && l.priority() == media.Start {
			starts++
		}
	}
	terms := wire.Terms{Priority: media.Playback, Due: afterAllViewers, Width: 1}
	if priority == media.Start {
		if starts >= maxLocalStarts {
			return
		}
		terms = wire.Terms{Priority: media.Start, Due: -wire.WarmLead, Width: media.MaxWidth}
	}
	g.settle(now)
	l := g.add(now, wire.Grant{Key: key, Plan: plan, Terms: terms})
	l.local, l.due = true, now.Add(terms.Due)
	l.makeAll()
	g.schedule(now)
}

// willGiveBytes reports whether a lease has yet to lead to a Save on this node.
func (l *lease) willGiveBytes() bool { return l.grant.For == member.None && l.encoded.IsZero() }

// Forgo drops a local encode that no viewer waits for any more.
func (g *Gate) Forgo(now time.Time, key media.Key) {
	at := slices.IndexFunc(g.leases, func(l *lease) bool { return l.local && l.grant.Key == key })
	if at >= 0 {
		g.settle(now)
		g.drop(g.leases[at])
		g.schedule(now)
	}
}
