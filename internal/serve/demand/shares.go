package demand

// An origin keeps one Table for each share, and each talks to that share's deputy as if it were the coordinator of a
// cluster of its own. So the failure of one deputy leaves no trace on the titles of another.

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// Tables is the Table of every share. A wait is always in that of its title's share, so look a Waiter's up afresh.
type Tables struct {
	send   func(to share.Number, d *wire.Demand, hurry bool) bool
	shares *share.Table
	all    [share.Max]*Table // nil for a share that has never had a deputy
}

// NewTables returns those of a cluster that has one share.
func NewTables(now time.Time, send func(to share.Number, d *wire.Demand, hurry bool) bool) *Tables {
	ts := &Tables{send: send}
	ts.open(now, 0)
	return ts
}

func (ts *Tables) open(now time.Time, n share.Number) {
	ts.all[n] = NewTable(now, func(d *wire.Demand, hurry bool) bool { return ts.send(n, d, hurry) })
}

// Of is the table that takes a title's viewers.
func (ts *Tables) Of(id media.TitleID) *Table { return ts.all[ts.shares.OfTitle(id)] }

// OfWaiter is the table that a request waits in now.
func (ts *Tables) OfWaiter(w *Waiter) *Table { return ts.Of(w.wait.ask.Key.Title) }

// All yields every table. That of a share which was dropped may still have new viewers to decide on.
func (ts *Tables) All() iter.Seq2[share.Number, *Table] {
	return func(yield func(share.Number, *Table) bool) {
		for n, t := range ts.all {
			if t != nil && !yield(share.Number(n), t) {
				return
			}
		}
	}
}

// Follow takes the shares as this node's ledger has them. Call it before any other event.
func (ts *Tables) Follow(now time.Time, shares *share.Table) {
	if shares == ts.shares {
		return
	}
	ts.shares = shares
	for n := range shares.Leased() {
		if ts.all[n] == nil {
			ts.open(now, n)
		}
	}
	for n, t := range ts.All() {
		t.leastLease = 0
		if shares != nil {
			t.leastLease = cmp.Or(shares.Shares[n].Lease, shares.Newest.Next())
		}
		for _, key := range slices.SortedFunc(maps.Keys(t.waits), media.Key.Compare) {
			t.handOver(key, ts.Of(key.Title))
		}
	}
}

// handOver moves a segment's waits to the table of their new share, whose next tick restates them.
func (t *Table) handOver(key media.Key, to *Table) {
	if to == t {
		return
	}
	for _, w := range t.waits[key] {
		w.stated, w.watchesLog = time.Time{}, false
	}
	to.waits[key] = t.waits[key]
	delete(t.waits, key)
}

// Hear is Table.Hear for the share that speaks. A deputy finishes the jobs of a title that it has lost, and those
// records count too.
func (ts *Tables) Hear(now time.Time, m *wire.Answers) (current bool) {
	if m.Share >= share.Max {
		return false
	}
	t := ts.all[m.Share]
	for _, a := range m.Answers {
		if other := ts.Of(a.Key.Title); other != t && a.Failure == "" {
			other.resolve(now, m.Epoch, a)
		}
	}
	return t != nil && t.Hear(now, m)
}

// UnconfirmedFor is the time since any queue that hears this node was last known to be able to commit.
func (ts *Tables) UnconfirmedFor(now time.Time) time.Duration {
	return ts.least(now, (*Table).UnconfirmedFor)
}

// UnservedFor is the time since this node last knew that cold starts are served, in any share.
func (ts *Tables) UnservedFor(now time.Time) time.Duration {
	return ts.least(now, (*Table).UnservedFor)
}

func (ts *Tables) least(now time.Time, age func(*Table, time.Time) time.Duration) time.Duration {
	least := age(ts.all[0], now)
	for _, t := range ts.All() {
		least = min(least, age(t, now))
	}
	return least
}

// slotsAreShort reports whether any share gives new viewers short ladders, or none.
func (ts *Tables) slotsAreShort() bool {
	for n, t := range ts.All() {
		if !ts.shares.Vacant(n) && t.slotsAreShort() {
			return true
		}
	}
	return false
}
