package raft

import (
	"cmp"
	"slices"
	"time"
)

// A commit needs only a majority, and a follower's cost is mostly for each sync, not each byte.
// So in a cluster of any size only the quickest majority, and a few more, are sent entries at
// once. The others get them with their heartbeats, or as soon as a commit is overdue.
const (
	// smallCluster is the size up to which messages are too few to be worth saving.
	smallCluster = 16
	// spareShare is the share of the voters, beyond a majority, that are sent entries at once.
	spareShare = 12
	minHedge   = 10 * time.Millisecond
)

// smooth moves an average towards a sample.
func smooth(average *time.Duration, sample time.Duration) { *average += (sample - *average) / 8 }

// choosePrompt picks the followers that are sent entries at once.
func (l *leader) choosePrompt() {
	cost := func(f *follower) time.Duration {
		fellBehind := f.prompt && f.match < l.reviewed
		switch {
		case !f.votes || !f.answers(l.now) || fellBehind:
			return time.Hour
		case f.standby: // it should have the longest log when its turn comes
			return f.delay / 2
		case f.prompt: // changing costs a message of its own
			return f.delay * 7 / 8
		}
		return f.delay
	}
	for _, f := range l.line {
		f.cost = cost(f)
	}
	order := slices.Clone(l.line)
	slices.SortStableFunc(order, func(a, b *follower) int { return cmp.Compare(a.cost, b.cost) })
	r := l.membership()
	for i, f := range order {
		f.prompt = l.small() || i < r.majority()+r.voters()/spareShare
	}
	l.reviewed = l.state.Commit
}

func (l *leader) small() bool { return len(l.line) < smallCluster }

// hedgeAt is when the oldest entry that is not committed becomes overdue.
func (l *leader) hedgeAt() time.Time {
	if l.state.Commit == l.tail.last().Index {
		return l.now.Add(time.Hour)
	}
	return l.tail.addedAt(l.state.Commit + 1).Add(max(2*l.commitTime, minHedge))
}
