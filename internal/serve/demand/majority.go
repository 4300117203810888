package demand

// An origin learns about the majority only from the answers to its heartbeats. It must tell a majority that is slow,
// for which viewers who are watching get unsaved bytes, from one that has gone and may have elected another coordinator.

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// SetMembers tells the table which node it is on, and how many the cluster has.
func (t *Table) SetMembers(self member.ID, members int) { t.self, t.members = self, members }

func (t *Table) majority() int { return t.members/2 + 1 }

// UnconfirmedFor is the time since a coordinator that hears this node was last known to be able to commit.
func (t *Table) UnconfirmedFor(now time.Time) time.Duration { return now.Sub(t.confirmed) }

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
	case m.View.Up.Len() > t.majority():
		t.bareSince = time.Time{}
	case t.bareSince.IsZero():
		t.bareSince = now
	}
}

// epochStands reports whether no other coordinator can have been elected. To hear the last one is no proof, since
// one that is cut off may stay in office for seconds. So a majority must have followed it lately, unless that
// majority was bare, and so left no other to elect anybody.
func (t *Table) epochStands(now time.Time) bool {
	followedLately := now.Sub(t.followed) < slowMajority
	// A partition shrinks the view too, but later than this, since a silent node stays in it for over a second.
	wasBare := !t.bareSince.IsZero() && t.bareSince.Sub(t.followed) < slowMajority
	if !followedLately && !wasBare {
		return false
	}
	return t.mayHaveMajority(now)
}

// mayHaveMajority reports whether the last coordinator that this node heard is still worth waiting for. A coordinator
// that has lost its majority falls silent. But if the majority needs this very node, then nobody else can have been
// elected, and the silence may be only this node's own bad link.
func (t *Table) mayHaveMajority(now time.Time) bool {
	if t.UnconfirmedFor(now) >= slowestMajority {
		return false
	}
	up := t.view.Up.Len()
	isNeeded := t.view.Up.Has(t.self) && up <= t.majority()
	wasMissed := up > 0 && up < t.majority()
	return now.Sub(t.heard) < outageAfter || isNeeded || wasMissed
}

// majorityIsGone reports whether this node has listened for a majority in vain, so that nobody should wait for one.
// A link that stalls looks like a partition, so the node listens for as long as a refusal in time allows.
func (t *Table) majorityIsGone(now time.Time) bool {
	listened := t.UnconfirmedFor(now) - t.pauses.after(t.confirmed)
	return listened >= RefuseAfter && !t.mayHaveMajority(now)
}
