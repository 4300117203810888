package demand

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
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
)

// SetMembers tells the table which node it is on, and how many the cluster has.
func (t *Table) SetMembers(self member.ID, members int) { t.self, t.members = self, members }

// epochStands reports whether the last coordinator that this node heard may still have its majority. A coordinator
// that has lost it falls silent. But if the majority needs this very node, then nobody else can have been
// elected, and the silence may be only this node's own bad link.
func (t *Table) epochStands(now time.Time) bool {
	if t.UnconfirmedFor(now) >= slowestMajority {
		return false
	}
	isNeeded := t.view.Up.Has(t.self) && t.view.Up.Len() <= t.members/2+1
	wasMissed := t.view.Up.Len() > 0 && t.view.Up.Len() <= t.members/2
	return now.Sub(t.heard) < outageAfter || isNeeded || wasMissed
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

// relieve applies the rule to the requests of a wait. It reports whether the coordinator should be asked how their job stands.
func (t *Table) relieve(now time.Time, w *wait) (ask bool) {
	noRoom, slow := t.view.Room.Refusal != "", t.UnconfirmedFor(now) >= slowMajority
	if !noRoom && !slow && w.unrecorded == nil && !w.madeLocally {
		return false
	}
	for _, waiter := range slices.Clone(w.waiters) {
		if waiter.makeLocally == nil {
			continue
		}
		// The segment before may have come unsaved from another node, which leaves no trace here.
		if noRoom && waiter.mayHavePlayed {
			waiter.follows = true
		}
		if waiter.probes || waiter.newcomer() || !t.epochStands(now) {
			continue
		}
		commitIsLate := slow && now.Sub(waiter.came) >= slowMajority
		if (noRoom || commitIsLate) && !t.hasClaim(w) {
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
	if outcome.Bytes == nil && t.hasClaim(waiter.wait) {
		outcome.Record = *waiter.wait.unrecorded
	}
	due := now.Sub(waiter.came) >= UnsavedAfter && t.epochStands(now)
	if !due || outcome.Record.Size == 0 || !t.remove(waiter) {
		return
	}
	// The coordinator is not told, so the job goes on and the segment is saved when it can be.
	t.serve(now, waiter.wait.ask.Key)
	outcome.Unsaved, outcome.Start = true, waiter.Starts
	waiter.wake(outcome, nil)
}

// Made takes the bytes that this node has made for a request.
func (t *Table) Made(now time.Time, waiter *Waiter, made Outcome) {
	waiter.made = made
	t.giveUnsaved(now, waiter)
}
