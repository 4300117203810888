package demand

// Whether a request that has reached its deadline is refused depends on two things: its class, and what holds it up.

import (
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/playhead"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// A 503 ends a viewer's playback, so one who may be playing waits for anything that can pass: a slow majority, room on
// the disks, or a slot. A start was promised an answer in time, and is refused whatever holds it up.
var (
	everybody = []playhead.Class{playhead.Playing, playhead.Unknown, playhead.Seek, playhead.Start, playhead.Probe}
	unwatched = []playhead.Class{playhead.Seek, playhead.Start, playhead.Probe}
	starts    = []playhead.Class{playhead.Seek, playhead.Start}
)

// refusals lists the causes, and whom each refuses. The first that applies gives the error.
var refusals = [...]struct {
	cause   func(overdue) error
	classes []playhead.Class
	// sparesTheLate says that it spares a request which is better served late. See overdue.isBetterServedLate.
	sparesTheLate bool
}{
	{cause: overdue.majorityGone, classes: everybody},
	{cause: overdue.outage, classes: unwatched},
	{cause: overdue.failed, classes: everybody},
	{cause: overdue.noRoom, classes: unwatched, sparesTheLate: true},
	{cause: overdue.heldUp, classes: starts, sparesTheLate: true},
	{cause: overdue.stillEncoding, classes: starts, sparesTheLate: true},
}

// refusal says why a request should be refused now, or nil if it should go on waiting.
func (t *Table) refusal(now time.Time, waiter *Waiter) error {
	o := overdue{t, waiter, now, now.Sub(waiter.arrived) - RefuseAfter}
	if o.by < 0 {
		return nil
	}
	for _, r := range refusals {
		spared := r.sparesTheLate && o.isBetterServedLate()
		if spared || !slices.Contains(r.classes, waiter.class()) {
			continue
		}
		if err := r.cause(o); err != nil {
			return err
		}
	}
	return nil
}

// overdue is a request that has reached its deadline.
type overdue struct {
	table  *Table
	waiter *Waiter
	now    time.Time
	by     time.Duration
}

// isBetterServedLate reports whether the promised time has passed anyway, for a player that would skip the segment or
// a request that reached this table late.
func (o overdue) isBetterServedLate() bool {
	refusalIsUseless := o.waiter.skips || o.waiter.joined.After(o.waiter.lastCall())
	return o.by >= wire.SlightHoldUp && refusalIsUseless
}

// told reports whether the coordinator has answered the last call.
func (o overdue) told() bool { return !o.waiter.wait.told.Before(o.waiter.lastCall()) }

func errorIf(holds bool, err error) error {
	if holds {
		return err
	}
	return nil
}

func (o overdue) majorityGone() error {
	return errorIf(o.table.majorityIsGone(o.now, o.waiter), ErrNoMajority)
}

func (o overdue) outage() error {
	return errorIf(o.table.inOutage(o.now), ErrNoMajority)
}

func (o overdue) failed() error { return errorIf(o.told(), o.waiter.wait.failure) }

func (o overdue) noRoom() error {
	if !o.table.hasNoRoom() {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrNoWorker, o.table.view.Room.Refusal)
}

func (o overdue) heldUp() error {
	return errorIf(!o.told() || o.waiter.wait.heldUp.Sub(o.waiter.arrived) > wire.SlightHoldUp, ErrHeldUp)
}

// stillEncoding gives a start whose own encode is all that it waits for a little longer. A player that would skip the
// segment is not refused for it.
func (o overdue) stillEncoding() error {
	return errorIf(o.by >= encodeGrace && !o.waiter.skips, ErrEncoding)
}
