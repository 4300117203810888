package demand

// This file has every rule that depends on the majority. An origin learns of the majority only from the answers to
// its heartbeats, which give times on its own clock, so an answer that was delayed proves nothing about the present.
//
// A segment's plan fixes its bytes, and the read lease enforces takedowns, so an uncacheable reply needs no commit.
// A viewer who is watching therefore plays on without a majority, and even behind a partition. What that gives up is
// the record's protection from a faulty encoder, so it lasts for WatchersOutlast however long the read lease is.
//
// A start is held to more, since it is owed a refusal if the majority is gone. It gets only a segment that has both
// its copies, on the word of a coordinator that expects its majority to answer, and for wire.StartsOutlast.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

const (
	// WatchersOutlast is how long after a majority's last answer a viewer who is watching may get unsaved bytes.
	WatchersOutlast = 30 * time.Second
	// outageAfter is the time without a sign of a majority that makes an outage. It outlasts a failover.
	outageAfter = 1500 * time.Millisecond
	// outagesMerge is the least time between two outages. Until then, a start that the first refused may be retrying.
	outagesMerge = 10 * time.Second
)

// majority is what a Table knows of it.
type majority struct {
	followed  time.Time // when a majority last answered a coordinator that hears this node
	confirmed time.Time // when that coordinator could last commit, too
	running   time.Time // when it last dispatched, and had reason to think that a majority is up
	// lastOutage is the latest one that has ended, and those that merge with it.
	lastOutage struct{ began, ended time.Time }
}

// hearOfMajority takes what a message of the newest coordinator says about its majority.
func (t *Table) hearOfMajority(now time.Time, m *wire.Answers) {
	advance := func(known *time.Time, sinceBorn time.Duration) {
		at := t.born.Add(sinceBorn)
		if sinceBorn > 1 && at.After(*known) && !at.After(now) {
			*known = at
		}
	}
	wasOut, began := !t.confirmed.IsZero() && t.inOutage(now), t.outageBegan()
	advance(&t.confirmed, m.Confirmed)
	advance(&t.followed, max(m.Confirmed, m.Followed))
	advance(&t.running, m.Running)
	if wasOut {
		t.lastOutage.began, t.lastOutage.ended = began, t.startsServed()
	}
}

// UnconfirmedFor is the time since a coordinator that hears this node was last known to be able to commit.
func (t *Table) UnconfirmedFor(now time.Time) time.Duration { return now.Sub(t.confirmed) }

func (t *Table) commitsAreLate(now time.Time) bool { return t.UnconfirmedFor(now) >= wire.LateCommit }

// startsServed is when cold starts were last known to be served, with or without their commits.
func (t *Table) startsServed() time.Time {
	return t.confirmed.Add(min(max(0, t.running.Sub(t.confirmed)), wire.StartsOutlast))
}

// UnservedFor is the time since then. Readiness and admission go by it, where repair and commands go by UnconfirmedFor.
func (t *Table) UnservedFor(now time.Time) time.Duration { return now.Sub(t.startsServed()) }

// inOutage reports whether a cold start has nothing to hope for.
func (t *Table) inOutage(now time.Time) bool { return t.UnservedFor(now) >= outageAfter }

// startsDoWithoutCommits reports whether a start may have a claim's copies. The coordinator must have spoken for its
// majority when commits were late already: one that has lost it may take a moment to find that out.
func (t *Table) startsDoWithoutCommits(now time.Time) bool {
	vouched := t.running.Sub(t.confirmed) >= wire.LateCommit
	return vouched && !t.inOutage(now) && t.UnconfirmedFor(now) < wire.StartsOutlast
}

// outageBegan is when cold starts were last served without a break, if there is an outage now.
func (t *Table) outageBegan() time.Time {
	if t.startsServed().Sub(t.lastOutage.ended) < outagesMerge {
		return t.lastOutage.began
	}
	return t.startsServed()
}

// precededOutage reports whether a moment came at least so long before the outage.
func (t *Table) precededOutage(moment time.Time, by time.Duration) bool {
	return t.outageBegan().Sub(moment) >= by
}

// watchersPlayOn reports whether a majority has answered lately enough for a viewer who is watching to get unsaved bytes.
func (t *Table) watchersPlayOn(now time.Time) bool { return now.Sub(t.followed) < WatchersOutlast }

// majorityIsGone reports whether even a viewer who is watching should be refused. A request that a node has only just
// taken up, as after a restart, first gives the coordinator the time to be heard.
func (t *Table) majorityIsGone(now time.Time, waiter *Waiter) bool {
	return !t.watchersPlayOn(now) && now.Sub(waiter.joined) >= outageAfter
}
