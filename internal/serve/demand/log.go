package demand

// Every origin gets every record through the log. So in a large cluster, a viewer who plays on and finds its segment
// still being made needs nothing of the coordinator. Its origin says so, and looks in its own ledger at each tick.
// It restates the wait all the same, with its age, and the coordinator steps in once that is long.

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

func (w *wait) needsAnswer() bool { return len(w.waiters) > 0 && !w.watchesLog }

func (w *wait) restatement(now time.Time, ask wire.Ask) wire.Request {
	r := wire.Request{Viewer: w.viewer, Ask: ask, WatchesLog: w.watchesLog}
	if w.watchesLog {
		r.Waited = now.Sub(w.waiters[0].arrived)
	}
	return r
}

// ReadLog wakes the requests that watch the log, if their segments are saved. Call it before each Tick.
func (t *Table) ReadLog(now time.Time, l Ledger) {
	var found []wire.Answer
	for key, waits := range t.waits {
		if !slices.ContainsFunc(waits, func(w *wait) bool { return w.watchesLog }) {
			continue
		}
		record, saved, err := l.Record(key)
		if saved && err == nil { // after an error, the coordinator answers in the end
			found = append(found, wire.Answer{Key: key, Record: record})
		}
	}
	slices.SortFunc(found, func(a, b wire.Answer) int { return a.Key.Compare(b.Key) })
	for _, a := range found {
		t.resolve(now, t.epoch, a)
	}
}
