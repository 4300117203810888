package demand

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/playhead"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/saved"
)

// To be saved, a segment needs two disks and a commit. A viewer who is watching does not wait for those when the disks
// are full, or commits are late or impossible, since a segment can be made again. It gets the bytes as they are, from
// one of two places:
//
//   - The coordinator tells of a member's claim that waits for its commit. Its copies are read like any others.
//   - Otherwise this node makes the segment itself.
//
// A start may get the first kind too. majority.go says when and for how long, and watching.go who is watching.

// UnsavedAfter is how long a save is waited for. It leaves the reply the time to come before a refusal would be due.
const UnsavedAfter = 2 * time.Second

// hearUnrecorded takes the claims of segments that wait for their commit.
func (t *Table) hearUnrecorded(now time.Time, claims []saved.Claim) {
	for _, c := range claims {
		record := c.Record()
		for _, w := range slices.Clone(t.waits[c.Key]) {
			hasNewCopies := w.ask.Need == wire.Rebuild && !slices.Equal(record.Holders, w.ask.Holders)
			if w.ask.Need == wire.Segment || hasNewCopies {
				w.unrecorded = &record
				t.offerUnsaved(now, w)
			}
		}
	}
}

// hasClaim reports whether the present coordinator has told of a wait's claim.
func (t *Table) hasClaim(w *wait) bool { return w.unrecorded != nil && w.unrecorded.Epoch == t.epoch }

func (t *Table) hasNoRoom() bool { return t.view.Room.Refusal != "" }

// mayBeForgotten reports whether a request may follow an unsaved segment that only an earlier coordinator knew of.
// Nothing else tells that a viewer without a ticket plays on, when it moves from node to node on full disks.
func (t *Table) mayBeForgotten(now time.Time, waiter *Waiter) bool {
	inFailover := t.commitsAreLate(now) || now.Sub(t.succeeded) < wire.UnsavedMemory
	return inFailover && waiter.viewer == 0 && waiter.wait.ask.Key.Index > 0
}

// mayHavePlayedOnFullDisks reports whether a request that comes just after room has returned may follow a segment
// that another node gave unsaved.
func (t *Table) mayHavePlayedOnFullDisks(now time.Time, r Request, waiter *Waiter) bool {
	if t.hasNoRoom() || now.Sub(t.lackedRoom) >= wire.UnsavedMemory {
		return false
	}
	wasThere := waiter.evidence.OldTicket && r.Admitted.Before(t.lackedRoom)
	return wasThere || t.mayBeForgotten(now, waiter)
}

// noteRefusal keeps a refused newcomer from passing for a viewer who is watching when it retries, here or at another node.
func (t *Table) noteRefusal(now time.Time, waiter *Waiter) {
	key := waiter.wait.ask.Key
	t.refused.Put(now, visitOf(waiter.viewer, key), struct{}{})
	cannotSave := t.hasNoRoom() || t.commitsAreLate(now)
	if cannotSave && len(t.untold) < wire.MaxRefusedStarts {
		t.untold = append(t.untold, wire.RefusedStart{Viewer: waiter.viewer, Key: key})
	}
}

// hearRefusals takes those of all nodes. A quick retry may be waiting already.
func (t *Table) hearRefusals(now time.Time, starts []wire.RefusedStart) {
	for _, start := range starts {
		t.refused.Put(now, visitOf(start.Viewer, start.Key), struct{}{})
		for _, w := range t.waits[start.Key] {
			for _, waiter := range w.waiters {
				if waiter.viewer == start.Viewer && t.isDeclared(now, Request{Viewer: start.Viewer, Key: start.Key}) {
					waiter.evidence.Declared = true
				}
			}
		}
	}
}

// hasWaited reports whether a save has been waited for so long. Once an outage has lasted for UnsavedAfter, no request
// waits afresh, since players take that time for a slow line and go down a rung.
func (t *Table) hasWaited(now time.Time, waiter *Waiter, long time.Duration) bool {
	return now.Sub(waiter.came) >= long || t.UnservedFor(now) >= UnsavedAfter
}

// offerUnsaved applies the rule to the requests of a wait.
func (t *Table) offerUnsaved(now time.Time, w *wait) {
	noRoom, late := t.hasNoRoom(), t.commitsAreLate(now)
	if !noRoom && !late && w.unrecorded == nil && !w.madeLocally {
		return
	}
	for _, waiter := range slices.Clone(w.waiters) {
		if waiter.makeLocally == nil || waiter.class() == playhead.Probe {
			continue
		}
		// The segment before may have come unsaved from another node, which leaves no trace here.
		mayFollowUnsaved := waiter.evidence.OldTicket || t.mayBeForgotten(now, waiter)
		mayBeWatching := t.isWatching(now, waiter) || t.mayHavePlayedUnsaved(now, waiter)
		onFullDisks, inOutage := noRoom && mayFollowUnsaved, late && mayBeWatching
		if onFullDisks || inOutage {
			waiter.evidence.Follows = true
		}
		if late {
			waiter.lateBy = t.UnconfirmedFor(now)
		} else if noRoom {
			waiter.lateBy = 0
		}
		if t.mayHaveClaim(now, waiter) {
			t.give(now, waiter, Outcome{Record: *w.unrecorded})
			continue
		}
		// A lost segment must have its recorded hash, so there is no harm if the request is a start.
		isLost := w.ask.Need == wire.Rebuild && waiter.class() == playhead.Unknown
		commitIsLate := late && t.hasWaited(now, waiter, wire.LateCommit)
		cannotSave := noRoom || commitIsLate
		mayHaveOwn := isLost || t.mayPlayOn(now, waiter)
		if cannotSave && mayHaveOwn && !t.hasClaim(w) {
			w.madeLocally = true
			waiter.makeLocally()
		}
		t.giveOwnBytes(now, waiter)
	}
}

func (t *Table) mayPlayOn(now time.Time, waiter *Waiter) bool {
	return t.isWatching(now, waiter) && t.watchersPlayOn(now)
}

// mayHaveClaim reports whether a request should get the copies of its segment's claim now.
func (t *Table) mayHaveClaim(now time.Time, waiter *Waiter) bool {
	switch {
	case !t.hasClaim(waiter.wait):
		return false
	case waiter.wait.ask.Need == wire.Rebuild: // they are the saved bytes, on other nodes
		return true
	default: // a commit that is near brings the same bytes, saved
		mayDoWithout := t.mayPlayOn(now, waiter) || t.startsDoWithoutCommits(now)
		return mayDoWithout && t.commitsAreLate(now)
	}
}

// giveOwnBytes wakes a request with what this node has made for it, if it has waited long enough.
func (t *Table) giveOwnBytes(now time.Time, waiter *Waiter) {
	if waiter.made.Bytes != nil && t.hasWaited(now, waiter, UnsavedAfter) && t.mayPlayOn(now, waiter) {
		t.give(now, waiter, waiter.made)
	}
}

// give does not tell the coordinator, so the job goes on and the segment is saved when it can be.
func (t *Table) give(now time.Time, waiter *Waiter, outcome Outcome) {
	if t.remove(waiter) {
		t.serve(now, waiter.viewer, waiter.wait.ask.Key)
		outcome.Unsaved, outcome.Start = waiter.wait.ask.Need == wire.Segment, waiter.class().MayBegin()
		outcome.Begins, outcome.LateBy = waiter.isKnownStart(now), waiter.lateBy
		waiter.wake(outcome, nil)
	}
}

// Made takes the bytes that this node has made for a request.
func (t *Table) Made(now time.Time, waiter *Waiter, made Outcome) {
	waiter.made = made
	t.giveOwnBytes(now, waiter)
}
