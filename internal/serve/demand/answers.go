package demand

import (
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// This file takes the coordinator's messages into a Table. A record is used whichever coordinator sent it, because
// it comes from the ledger. Everything else is only a coordinator's opinion, and is ignored once a higher epoch has
// been heard, or its share's lease has ended.

// Hear takes a coordinator's message, and reports whether it is the newest coordinator's.
func (t *Table) Hear(now time.Time, m *wire.Answers) (current bool) {
	by := m.Authority()
	current = !by.Before(share.Authority{Epoch: t.epoch, Lease: t.lease}) && !by.Lease.Before(t.leastLease)
	for _, a := range m.Answers {
		// A record is true whoever read it. A failure is only a coordinator's opinion.
		if current || a.Failure == "" {
			t.resolve(now, m.Epoch, a)
		}
	}
	if !current {
		return false
	}
	isNew := by.Lease != t.lease // a lease that a new coordinator has renewed is the same queue
	if isNew {
		t.briefSuccessor(now)
		t.vouchForViewers(now)
	}
	t.heard = now
	for _, h := range m.HoldUps {
		for _, w := range t.waits[h.Key] {
			w.told, w.heldUp, w.failure = now, now.Add(-h.Ago), nil
		}
	}
	for _, key := range m.Follow {
		for _, w := range t.waits[key] {
			for _, waiter := range w.waiters {
				waiter.evidence.Follows, waiter.savedBack = true, 1
			}
		}
	}
	t.hearPlaying(m.PlayOn)
	t.hearOfMajority(now, m)
	t.hearVerdicts(now, m.Verdicts)
	t.hearCaps(m.Caps)
	t.hearRefusals(now, m.Refused)
	t.hearUnrecorded(now, m.Unrecorded)
	t.epoch, t.lease = by.Epoch, by.Lease
	if isNew {
		t.pending.Booked = t.view.Booked
		t.restate(now, true)
	}
	if m.View != nil {
		t.takeView(now, m.View)
	}
	return true
}

// resolve wakes the requests that an answer satisfies.
func (t *Table) resolve(now time.Time, epoch member.Epoch, a wire.Answer) {
	var err error
	if a.Retry {
		err = fmt.Errorf("%w: %s", ErrNoWorker, a.Failure)
	} else if a.Failure != "" {
		err = &FailedError{a.Failure}
	}
	var woken []*Waiter
	lookedUp := err == nil && a.Timing == wire.Timing{}
	for _, w := range t.waits[a.Key] {
		switch {
		case a.Retry && w.ask.Need != wire.RebuildLater: // each request gives it until its own deadline to pass
			w.told, w.failure = now, err
		// A record that was merely looked up is no help to those who found its holders wanting.
		case w.ask.Need == wire.Segment || !lookedUp || !slices.Equal(a.Record.Holders, w.ask.Holders):
			woken, w.waiters = append(woken, w.waiters...), nil
		}
	}
	t.prune(a.Key)
	for _, waiter := range woken {
		if err == nil && waiter.wait.ask.Need != wire.RebuildLater && waiter.wait.ask.Start != wire.Probes {
			t.serve(now, waiter.viewer, a.Key)
		}
		savedByPredecessor := waiter.wait.unheard && a.Record.Epoch < epoch
		savedBeforeRequest := a.Warm || a.Age > now.Sub(waiter.arrived) || savedByPredecessor
		warm := lookedUp && savedBeforeRequest
		waiter.wake(Outcome{Record: a.Record, Warm: warm, Start: waiter.class().MayBegin(), Begins: waiter.isKnownStart(now), Timing: a.Timing}, err)
	}
}
