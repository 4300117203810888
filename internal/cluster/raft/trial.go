package raft

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A node whose disk takes no writes still answers heartbeats. So whatever needs a majority that can
// commit counts the voters that have synced an entry, and never those that merely answer.

// ErrNoMajority means that nothing was done, because it would leave no majority that can commit.
var ErrNoMajority = errors.New("no majority would be left")

// syncPatience is how long a voter gets to sync an entry. A disk that is quick enough to take part in
// an election needs no more, even if it has to finish another write first.
const syncPatience = 2 * campaignLife

// countVoters counts a membership's voters that pass a test. This node passes as a follower of itself.
func (l *leader) countVoters(r *membership, pass func(*follower) bool) (count int) {
	own := &follower{id: l.self, match: l.durable, heardAt: l.now}
	for _, f := range append(slices.Clip(l.line), own) {
		if r.votes(f.id) && pass(f) {
			count++
		}
	}
	return count
}

// keepsOutAMajority reports whether the leader can't commit, and the cluster could with the nodes
// that wait to be readmitted. That takes a commit, so only a restart handshake can let them in.
func (l *leader) keepsOutAMajority(slack time.Duration) bool {
	next := max(l.state.Commit+1, l.firstIndex)
	if next > l.tail.last().Index || l.now.Sub(l.tail.addedAt(next)) <= syncPatience+slack {
		return false
	}
	able := func(f *follower) bool { return f.match >= next || f.awaitsReadmission(l.now) }
	return l.countVoters(l.builtFor, able) >= l.builtFor.majority()
}

// trial is an empty entry that the leader appends to see which voters can still sync one.
type trial struct {
	term, index uint64
	began       time.Time
}

// try succeeds once a majority of a membership, not counting some nodes, has synced the trial's
// entry. It returns errNotYet while that may still happen.
func (l *leader) try(t *trial, r *membership, leaving []member.ID) error {
	if t.term != l.state.Term {
		if err := l.propose(nil, nil); err != nil {
			return err
		}
		*t = trial{l.state.Term, l.tail.last().Index, l.now}
	}
	synced := func(f *follower) bool {
		return f.match >= t.index && f.answers(l.now) && !slices.Contains(leaving, f.id)
	}
	switch count := l.countVoters(r, synced); {
	case count >= r.majority():
		return nil
	case l.now.Sub(t.began) > syncPatience:
		return fmt.Errorf("%w: only %d of %d voters would be in reach, with disks that take writes", ErrNoMajority, count, r.voters())
	}
	return errNotYet
}

// Spare asks the leader whether the cluster could commit while the given nodes are stopped.
func (n *Node) Spare(ctx context.Context, ids ...member.ID) error {
	var t trial
	return n.commandInTurn(ctx, func(l *leader, done func(any, error)) error {
		err := l.try(&t, l.membership(), ids)
		if err == nil {
			go done(nil, nil)
		}
		return err
	})
}
