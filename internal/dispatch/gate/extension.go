package gate

// The coordinator of a large cluster keeps no job for a segment that nobody waits for. It extends the run's
// lease, and hears no more of the segment but its claim. So the gate does for such a lease what the queue does for others:
//
//   - It waits until the segment before it is encoded, and so finds that one's decoder.
//   - It lapses by itself.
//   - It is claimed once. The result is kept for a while, in case the claim was lost and a grant asks for it.

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// keepFinished is how long the result of an extension is kept. Its viewer asks for the segment before that.
const keepFinished = media.SegmentLength * 3 / 2

func (g *Gate) extend(now time.Time, e wire.Extension) {
	for n := range e.Span.Count {
		key := e.Span.First.At(e.Span.First.Index + n)
		terms := wire.Terms{Priority: media.Lookahead, Due: e.Due + time.Duration(n)*media.SegmentLength, Width: e.Width}
		if g.renew(now, key, terms.Due) {
			continue
		}
		g.take(now, wire.Grant{Key: key, Plan: e.Plan, Terms: terms, Origin: e.Origin, OneSlot: e.OneSlot})
		l := g.find(key)
		if l == nil { // the plan was lost
			return
		}
		l.extended, l.before = true, g.find(key.At(key.Index-1))
		l.lapses = now.Add(wire.ExtendedFor)
	}
}

// renew takes an extension for a segment that the gate has already, and reports whether it has.
func (g *Gate) renew(now time.Time, key media.Key, due time.Duration) bool {
	l := g.find(key)
	if l != nil && l.extended {
		l.due, l.lapses = now.Add(min(due, l.due.Sub(now))), now.Add(wire.ExtendedFor)
	}
	claimOnItsWay := func(done *lease) bool { return done.grant.Key == key && now.Sub(done.claimed) < 4*reclaimAfter }
	return l != nil || slices.ContainsFunc(g.finished, claimOnItsWay)
}

// awaitsDecoder reports whether the segment before an extended lease is still being encoded for a viewer.
func (l *lease) awaitsDecoder() bool {
	if l.before == nil {
		return false
	}
	encoding := !l.before.dropped && l.before.encoded.IsZero()
	if !encoding || !l.extended || l.before.priority().Background() {
		l.before = nil // for good, or a run would keep all its leases in memory
	}
	return l.before != nil
}

// slotsWanted is how many slots an extended lease would use now.
func (l *lease) slotsWanted() int {
	switch {
	case l.before != nil, !l.encoded.IsZero(), l.state == waiting:
		return 0
	case l.grant.OneSlot:
		return 1
	}
	return l.grant.Terms.Width * len(l.parts)
}

// finish sets aside an extended lease that has been claimed.
func (g *Gate) finish(l *lease) {
	g.drop(l)
	g.finished = append(g.finished, l)
}

// resume gives a finished lease back to a grant that takes it over. Any other grant wants new copies.
func (g *Gate) resume(grant wire.Grant) {
	at := slices.IndexFunc(g.finished, func(l *lease) bool { return l.grant.Key == grant.Key })
	if at < 0 {
		return
	}
	if grant.TakesOver && g.find(grant.Key) == nil {
		g.leases = append(g.leases, g.finished[at])
	}
	g.finished = slices.Delete(g.finished, at, at+1)
}

func (g *Gate) expireExtensions(now time.Time) {
	g.finished = slices.DeleteFunc(g.finished, func(l *lease) bool { return now.Sub(l.encoded) > keepFinished })
	for i := len(g.leases) - 1; i >= 0; i-- {
		l := g.leases[i]
		if l.before != nil {
			l.lapses = now.Add(wire.ExtendedFor)
		}
		if l.extended && now.After(l.lapses) {
			g.drop(l)
		}
	}
}

// inherited lists the extended leases of earlier queues, finished or not.
func (g *Gate) inherited() (leases []*lease) {
	present := g.presentQueue()
	for _, list := range [...][]*lease{g.finished, g.leases} {
		for _, l := range list {
			if l.extended && l.by.Lease != present {
				leases = append(leases, l)
			}
		}
	}
	return leases
}

// inheritedRuns describes those to a new coordinator, in each report until it adopts them.
func (g *Gate) inheritedRuns() (runs []wire.Run) {
	leases := g.inherited()
	slices.SortFunc(leases, func(a, b *lease) int { return a.grant.Key.Compare(b.grant.Key) })
	for _, l := range leases {
		key := l.grant.Key
		if len(runs) == 0 || runs[len(runs)-1].Span.Next() != key {
			runs = append(runs, wire.Run{Span: wire.Span{First: key}, Price: l.grant.Plan.Track(key.Rendition).Price})
		}
		runs[len(runs)-1].Span.Count++
	}
	return runs
}

// adoptRuns brings the inherited leases under the present queue. It repeats the claims that the last coordinator
// may not have lived to commit.
func (g *Gate) adoptRuns(now time.Time) {
	for _, l := range g.inherited() {
		l.by = g.obeyed
		if l.result != nil && g.orphaned.Sub(l.claimed) < reclaimAfter {
			l.result.Again = true
			g.claim(now, l)
		}
	}
}

// Idle reports whether the gate holds no lease.
func (g *Gate) Idle() bool { return len(g.leases) == 0 }
