package demand

import (
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/playhead"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// This file is what happens to a request while no answer comes. Its wait is restated now and then. Shortly before
// its deadline there is a last call, to which the coordinator answers how the job stands. That answer decides
// whether the request is refused or waits on (refusals.go).

// lastCall is when the coordinator is asked how a request's job stands, in time for its deadline.
func (waiter *Waiter) lastCall() time.Time { return waiter.arrived.Add(lastCallAfter) }

// Tick refuses the requests that have waited too long, restates the others, and sends what could wait.
func (t *Table) Tick(now time.Time) { t.restate(now, false) }

// Reconnected has the next Tick restate every wait, since its ask or its answer may have been lost.
func (t *Table) Reconnected() {
	for _, waits := range t.waits {
		for _, w := range waits {
			w.stated = time.Time{}
		}
	}
}

// toldWithin is how lately the coordinator must have spoken of a job for that to stand. It outlasts a slow election.
const toldWithin = WatchersOutlast / 2

func (t *Table) waitsForSlot(now time.Time, key media.Key) bool {
	mayBePlaying := func(waiter *Waiter) bool { return !slices.Contains(unwatched, waiter.class()) }
	return t.slotsAreShort() && !t.hasNoRoom() && slices.ContainsFunc(t.waits[key], func(w *wait) bool {
		return now.Sub(w.told) < toldWithin && slices.ContainsFunc(w.waiters, mayBePlaying)
	})
}

// addHeartbeat has the next message call for a View.
func (t *Table) addHeartbeat(now time.Time) {
	t.beat, t.pending.Sent = now, max(1, now.Sub(t.born))
	t.pending.Refused, t.untold = t.untold, nil
}

// restate is Tick. For a new epoch it restates every wait, whether or not that is due.
func (t *Table) restate(now time.Time, newEpoch bool) {
	var refused []*Waiter
	hurry := newEpoch
	for _, key := range slices.SortedFunc(maps.Keys(t.waits), media.Key.Compare) {
		for _, w := range slices.Clone(t.waits[key]) {
			t.offerUnsaved(now, w)
			if len(w.waiters) == 0 {
				continue
			}
			lastCall := false
			for _, waiter := range w.waiters {
				if t.refusal(now, waiter) != nil {
					refused = append(refused, waiter)
				}
				if w.stated.Before(waiter.lastCall()) && !now.Before(waiter.lastCall()) {
					lastCall = true
				}
			}
			if newEpoch || lastCall || w.failure != nil || now.Sub(w.stated) >= w.restatedEvery(now) {
				ask := w.ask
				ask.Again, ask.Due = true, max(0, w.due.Sub(now))
				t.tell(w.restatement(now, ask))
				w.stated = now
				if lastCall && ask.MayStart() {
					hurry = true
				}
			}
		}
	}
	t.tickAdmissions(now, newEpoch)
	t.expirePolls(now)
	if newEpoch || now.Sub(t.beat) > wire.DemandEvery-TickEvery/2 {
		t.addHeartbeat(now)
	}
	if t.pending.Sent > 0 || len(t.pending.Asks)+len(t.pending.Requests)+len(t.pending.Arrivals) > 0 {
		t.flush(hurry)
	}
	for _, waiter := range refused {
		t.remove(waiter) // the coordinator is not told, so the job goes on and a retry finds it
		if waiter.viewer != 0 && waiter.class() == playhead.Start {
			t.noteRefusal(now, waiter)
		}
		waiter.wake(Outcome{Start: waiter.class().MayBegin()}, t.refusal(now, waiter))
	}
}
