package gate

// A worker obeys the queue of one share. When the table moves it to another, it first leaves the old queue as a worker
// that stops does: it takes nothing new, and finishes what viewers need.

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// MoveWithin is how long a worker may go on with the leases of a share that it is leaving.
const MoveWithin = 4 * time.Second

// posting is the share that a gate works for.
type posting struct {
	fence  share.Fence
	table  *share.Table
	share  share.Number
	obeyed share.Authority // of the last orders

	leaving time.Time // since when the table has named another share
	gone    bool      // its last report to this share has been made
}

// Observe raises the fence: from now on, orders of an earlier epoch are rejected.
func (g *Gate) Observe(epoch member.Epoch) { g.fence.Observe(epoch) }

// Share is the one whose queue the reports and results are for.
func (g *Gate) Share() share.Number { return g.share }

// Follow takes the table of shares as this node knows it. Call it before any other event.
func (g *Gate) Follow(now time.Time, table *share.Table) {
	if table == g.table && g.leaving.IsZero() {
		return
	}
	if table != g.table {
		g.table = table
		g.fence.Follow(table)
		g.effects.Report = g.effects.Report || g.superseded()
	}
	switch next := table.OfWorker(g.Self); {
	case next == g.share && !g.gone:
		g.leaving = time.Time{}
	case g.gone: // the old queue has given what is left to others
		g.settle(now)
		for _, l := range slices.Clone(g.leases) {
			if !l.local {
				g.drop(l)
			}
		}
		g.finished = nil
		g.schedule(now)
		g.join(next)
	case table.Vacant(g.share) || g.obeyed.Lease == 0: // the new queue adopts what it holds
		g.join(next)
	case g.leaving.IsZero():
		g.leaving, g.effects.Report = now, true
	}
}

func (g *Gate) join(n share.Number) {
	g.share, g.leaving, g.gone, g.effects.Report = n, time.Time{}, false, true
}

// presence is what the next report says of a move.
func (g *Gate) presence(now time.Time) wire.Presence {
	if g.leaving.IsZero() {
		return wire.Staying
	}
	isNeeded := func(l *lease) bool { return !l.local && !l.priority().Background() }
	waited := now.Sub(g.leaving)
	finishing := waited < MoveWithin && slices.ContainsFunc(g.leases, isNeeded)
	if finishing || waited < wire.ReportEvery { // a grant may be on its way
		return wire.Leaving
	}
	g.gone = true
	return wire.Gone
}

// superseded reports whether the gate knows of a newer queue than the one that it last obeyed.
func (g *Gate) superseded() bool {
	return g.obeyed.Share != g.share || g.obeyed.Lease.Before(g.table.Holder(g.share, member.None, g.fence.Epoch()).Lease)
}

// presentQueue names the queue that the gate's reports go to, or is 0 if that has yet to give an order.
func (g *Gate) presentQueue() share.Lease {
	if g.superseded() {
		return 0
	}
	return g.obeyed.Lease
}
