package demand

// An origin learns about the majority only from the answers to its heartbeats. It must tell a majority that is slow,
// for which viewers who are watching get unsaved bytes, from one that has gone and may have elected another coordinator.

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// SetMembers tells the table which node it is on, how many the cluster has, and which of those have no vote yet.
func (t *Table) SetMembers(self member.ID, members int, joining ...member.ID) {
	t.self, t.voters, t.joining = self, members-len(joining), joining
}

func (t *Table) majority() int { return t.voters/2 + 1 }

func (t *Table) hasVote() bool { return !slices.Contains(t.joining, t.self) }

func (t *Table) countVoters(nodes member.Set) int {
	count := nodes.Len()
	for _, id := range t.joining {
		if nodes.Has(id) {
			count--
		}
	}
	return count
}

// UnconfirmedFor is the time since a coordinator that hears this node was last known to be able to commit.
func (t *Table) UnconfirmedFor(now time.Time) time.Duration { return now.Sub(t.confirmed) }

// NoteLeader takes the epoch of the leader that consensus has now. A leader becomes the coordinator only with its
// first commit, which may be slow. Until then, its staying in office is the only sign of its majority.
func (t *Table) NoteLeader(now time.Time, epoch member.Epoch) {
	if epoch > t.epoch {
		t.elected = now
	}
}

// hearOfMajority takes what a message of the newest coordinator says about its majority.
func (t *Table) hearOfMajority(now time.Time, m *wire.Answers) {
	advance := func(known *time.Time, sinceBorn time.Duration) {
		at := t.born.Add(sinceBorn)
		if sinceBorn > 1 && at.After(*known) && !at.After(now) {
			*known = at
		}
	}
	advance(&t.confirmed, m.Confirmed)
	advance(&t.followed, max(m.Confirmed, m.Followed))

	switch {
	case m.View == nil:
	case t.countVoters(m.View.Up) > t.majority():
		t.bareSince = time.Time{}
	case t.bareSince.IsZero():
		t.bareSince = now
	}
}

// epochStands reports whether no other coordinator can have been elected. To hear the last one is no proof, since
// one that is cut off may stay in office for seconds. So a majority must have followed it lately, unless that
// majority was bare, and the other nodes are known to be stopped still.
func (t *Table) epochStands(now time.Time) bool {
	followedLately := now.Sub(t.followed) < slowMajority
	hasNoRival := t.wasBare() && now.Sub(t.othersStopped) < slowMajority
	if !followedLately && !hasNoRival {
		return false
	}
	return t.mayHaveMajority(now)
}

// wasBare reports whether the majority had no node to spare when it last answered. A partition shrinks the view too,
// but later than this, since a silent node stays in it for over a second.
func (t *Table) wasBare() bool {
	return !t.bareSince.IsZero() && t.bareSince.Sub(t.followed) < slowMajority
}

// epochIsInDoubt reports whether requests wait for a bare majority whose last answer is about to be too old.
func (t *Table) epochIsInDoubt(now time.Time) bool {
	return len(t.waits) > 0 && now.Sub(t.followed) >= slowMajority/2 && t.wasBare() && t.mayHaveMajority(now)
}

// noteStopped takes the members that were not running at some time. That counts if the other voters are a bare majority,
// which can't do without this node. If they seem fewer, a firewall may be refusing on behalf of nodes that run.
func (t *Table) noteStopped(at time.Time, stopped member.Set) {
	if t.hasVote() && t.voters-t.countVoters(stopped) == t.majority() {
		t.othersStopped = at
	}
}

// mayHaveMajority reports whether the last coordinator that this node heard is still worth waiting for. A coordinator
// that has lost its majority falls silent. But if the majority needed this very node, the silence may be only this
// node's own bad link, and a viewer would do no better at another.
func (t *Table) mayHaveMajority(now time.Time) bool {
	if t.UnconfirmedFor(now) >= slowestMajority {
		return false
	}
	up := t.countVoters(t.view.Up)
	isNeeded := t.hasVote() && t.view.Up.Has(t.self) && up <= t.majority()
	wasMissed := up > 0 && up < t.majority()
	return now.Sub(t.heard) < outageAfter || isNeeded || wasMissed
}

// majorityIsOnlySlow reports whether a majority is known to be up, however long ago it last committed. It must
// answer a leader, and the disks must take writes.
func (t *Table) majorityIsOnlySlow(now time.Time) bool {
	answers := now.Sub(t.followed) < outageAfter || now.Sub(t.elected) <= wire.DemandEvery
	return answers && !t.hasNoRoom()
}

// majorityIsGone reports whether this node has listened for a majority in vain, so that a request should not wait for one.
// A link that stalls looks like a partition, so the silence must last as long as a refusal in time allows. And the node
// must have been there to hear an answer for as long as a failover takes, which it was not while paused or starting.
func (t *Table) majorityIsGone(now time.Time, waiter *Waiter) bool {
	if t.majorityIsOnlySlow(now) {
		return false
	}
	listened := t.UnconfirmedFor(now) - t.pauses.after(t.confirmed)
	if t.confirmed.IsZero() { // the request came under a read lease, so there was a majority then
		listened = now.Sub(waiter.joined)
	}
	return t.UnconfirmedFor(now) >= RefuseAfter && listened >= outageAfter && !t.mayHaveMajority(now)
}
