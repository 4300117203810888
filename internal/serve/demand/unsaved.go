package demand

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/saved"
)

// To be saved, a segment needs two disks and a commit. A viewer who is watching does not wait for those
// when the disks are full or the majority is slow, since a segment can be made again. After UnsavedAfter
// it gets the bytes as they are, from one of two places:
//
//   - The coordinator tells of a member's claim that waits for its commit. Its copies are read like any others.
//   - Otherwise this node makes the segment itself.
//
// Either way the bytes are a member's, and the epoch that this node knows is still the current one.
const (
	// UnsavedAfter leaves the reply the time to come before a refusal would be due.
	UnsavedAfter = 2 * time.Second
	// slowMajority is how long a commit may take before this node prepares to do without. It outlasts most elections.
	slowMajority = time.Second
	// clusterClaimQuestions bounds the waits that all origins together restate early in one tick, in the hope of a claim.
	// Commits may be slow because the coordinator is overloaded, and a question for every wait would keep it so.
	clusterClaimQuestions = 128
)

// claimQuestionsPerTick is this node's share of clusterClaimQuestions.
func (t *Table) claimQuestionsPerTick() int {
	return max(1, clusterClaimQuestions/max(1, t.voters+len(t.joining)))
}

// hearUnrecorded takes the claims of segments that wait for their commit.
func (t *Table) hearUnrecorded(claims []saved.Claim) {
	for _, c := range claims {
		record := c.Record()
		for _, w := range t.waits[c.Key] {
			if w.ask.Need == wire.Segment {
				w.unrecorded = &record
			}
		}
	}
}

// hasClaim reports whether the present coordinator has told of a wait's claim.
func (t *Table) hasClaim(w *wait) bool { return w.unrecorded != nil && w.unrecorded.Epoch == t.epoch }

func (t *Table) hasNoRoom() bool { return t.view.Room.Refusal != "" }

func (t *Table) commitsAreSlow(now time.Time) bool { return t.UnconfirmedFor(now) >= slowMajority }

// mayBeForgotten reports whether a request may follow an unsaved segment that only an earlier coordinator knew of.
// Nothing else tells that a viewer without a ticket plays on, when it moves from node to node on full disks.
func (t *Table) mayBeForgotten(now time.Time, waiter *Waiter) bool {
	inFailover := t.commitsAreSlow(now) || now.Sub(t.succeeded) < wire.UnsavedMemory
	return inFailover && waiter.viewer == 0 && waiter.wait.ask.Key.Index > 0
}

// mayHavePlayedOnFullDisks reports whether a request that comes just after room has returned may follow a segment
// that another node gave unsaved.
func (t *Table) mayHavePlayedOnFullDisks(now time.Time, r Request, waiter *Waiter) bool {
	if t.hasNoRoom() || now.Sub(t.lackedRoom) >= wire.UnsavedMemory {
		return false
	}
	wasThere := waiter.mayHavePlayed && r.Admitted.Before(t.lackedRoom)
	return wasThere || t.mayBeForgotten(now, waiter)
}

// hasNotPlayed reports whether a request is a newcomer's, even if unsaved segments are counted.
func (waiter *Waiter) hasNotPlayed() bool {
	mayBeWatching := waiter.mayHavePlayed && !waiter.declared
	return waiter.newcomer() && !mayBeWatching
}

// noteRefusal keeps a refused newcomer from passing for a viewer who is watching when it retries, here or at another node.
func (t *Table) noteRefusal(now time.Time, waiter *Waiter) {
	key := waiter.wait.ask.Key
	t.refused.Put(now, visitOf(waiter.viewer, key), struct{}{})
	cannotSave := t.hasNoRoom() || t.commitsAreSlow(now)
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
					waiter.declared = true
				}
			}
		}
	}
}

// offerUnsaved applies the rule to the requests of a wait. It reports whether the coordinator should be asked how their job stands.
func (t *Table) offerUnsaved(now time.Time, w *wait) (ask bool) {
	noRoom, slow := t.hasNoRoom(), t.commitsAreSlow(now)
	if !noRoom && !slow && w.unrecorded == nil && !w.madeLocally {
		return false
	}
	for _, waiter := range slices.Clone(w.waiters) {
		if waiter.makeLocally == nil {
			continue
		}
		// The segment before may have come unsaved from another node, which leaves no trace here.
		mayFollowUnsaved := waiter.mayHavePlayed || t.mayBeForgotten(now, waiter)
		if noRoom && mayFollowUnsaved {
			waiter.follows = true
		}
		if waiter.probes || waiter.hasNotPlayed() || !t.epochStands(now) {
			continue
		}
		commitIsLate := slow && now.Sub(waiter.came) >= slowMajority
		cannotSave := noRoom || commitIsLate
		if cannotSave && !t.hasClaim(w) {
			w.madeLocally = true
			waiter.makeLocally()
		}
		t.giveUnsaved(now, waiter)
		ask = slow && !t.hasClaim(w)
	}
	return ask && now.Sub(w.stated) >= restateEvery/2
}

// giveUnsaved wakes a request if it has waited long enough, and there are bytes for it.
func (t *Table) giveUnsaved(now time.Time, waiter *Waiter) {
	outcome := waiter.made
	commitIsNear := !t.commitsAreSlow(now) // and brings the claim's own bytes, saved
	if outcome.Bytes == nil && t.hasClaim(waiter.wait) && !commitIsNear {
		outcome.Record = *waiter.wait.unrecorded
	}
	due := now.Sub(waiter.came) >= UnsavedAfter && t.epochStands(now)
	if !due || outcome.Record.Size == 0 || !t.remove(waiter) {
		return
	}
	// The coordinator is not told, so the job goes on and the segment is saved when it can be.
	t.serve(now, waiter.viewer, waiter.wait.ask.Key)
	outcome.Unsaved, outcome.Start = true, waiter.Starts
	waiter.wake(outcome, nil)
}

// Made takes the bytes that this node has made for a request.
func (t *Table) Made(now time.Time, waiter *Waiter, made Outcome) {
	waiter.made = made
	t.giveUnsaved(now, waiter)
}
