package demand

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// This file is what happens to a request while no answer comes. Its wait is restated now and then. Shortly before
// its deadline there is a last call, to which the coordinator answers how the job stands. That answer decides
// whether the request is refused or waits on.

// lastCall is when the coordinator is asked how a request's job stands, in time for its deadline.
func (waiter *Waiter) lastCall() time.Time { return waiter.arrived.Add(lastCallAfter) }

// refusal says why a request should be refused now, or nil if it should go on waiting. None is refused before its
// deadline. After that, it depends on who waits:
//   - A viewer who is watching is refused only if there is no majority, or no node can make its segment. A 503
//     would end its playback, so it waits for a slow majority, and for room on the disks.
//   - A newcomer was promised an answer in time, so it is refused whatever holds it up. If that is only its own
//     encode, it gets encodeGrace more, and a player that would skip the segment is not refused for it.
//   - A request that may be either is taken for a viewer who is watching, unless an outage has refused it already and
//     it came again before that ended.
//   - Once the promised time has passed anyway, a newcomer that would skip the segment, or that reached this table
//     late, is treated like a viewer who is watching.
func (t *Table) refusal(now time.Time, waiter *Waiter) error {
	w, late := waiter.wait, now.Sub(waiter.arrived)-RefuseAfter
	told := !w.told.Before(waiter.lastCall())
	unwatched := waiter.newcomer() || waiter.probes
	unconfirmed := t.UnconfirmedFor(now)
	betterServedLate := waiter.skips || waiter.joined.After(waiter.lastCall())
	mayBeHeldUp := !told || w.heldUp.Sub(waiter.arrived) > wire.SlightHoldUp
	switch {
	case late < 0:
		return nil
	case unconfirmed >= outageAfter && unwatched, t.majorityIsGone(now, waiter):
		return ErrNoMajority
	case told && w.failure != nil:
		return w.failure
	case late >= wire.SlightHoldUp && betterServedLate:
		return nil
	case waiter.inOutage && waiter.Starts && !waiter.newcomer():
		return ErrNoMajority
	case unwatched && t.view.Room.Refusal != "":
		return fmt.Errorf("%w: %s", ErrNoWorker, t.view.Room.Refusal)
	case waiter.newcomer() && mayBeHeldUp:
		return ErrHeldUp
	case waiter.newcomer() && late >= encodeGrace && !waiter.skips:
		return ErrEncoding
	}
	return nil
}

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

// addHeartbeat has the next message call for a View.
func (t *Table) addHeartbeat(now time.Time) {
	t.beat, t.pending.Sent = now, max(1, now.Sub(t.born))
	t.pending.Refused, t.untold = t.untold, nil
}

// restate is Tick. For a new epoch it restates every wait, whether or not that is due.
func (t *Table) restate(now time.Time, newEpoch bool) {
	t.pauses.noteTick(now)
	var refused []*Waiter
	hurry := newEpoch
	questionsLeft := t.claimQuestionsPerTick()
	for _, key := range slices.SortedFunc(maps.Keys(t.waits), media.Key.Compare) {
		for _, w := range slices.Clone(t.waits[key]) {
			wantsClaim := t.offerUnsaved(now, w)
			if len(w.waiters) == 0 {
				continue
			}
			askHowItStands := wantsClaim && questionsLeft > 0
			if askHowItStands {
				questionsLeft--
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
			if newEpoch || lastCall || askHowItStands || w.failure != nil || now.Sub(w.stated) >= w.restatedEvery(now) {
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
		if waiter.viewer != 0 && waiter.hasNotPlayed() {
			t.noteRefusal(now, waiter)
		}
		err := t.refusal(now, waiter)
		if waiter.viewer != 0 && errors.Is(err, ErrNoMajority) {
			t.inOutage.Put(now, visitOf(waiter.viewer, waiter.wait.ask.Key), struct{}{})
		}
		waiter.wake(Outcome{Start: waiter.Starts}, err)
	}
}
