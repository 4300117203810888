package raft

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// No node begins a history by itself, because an empty folder looks the same in a new cluster as in one that has
// lost its disks. An operator either founds a cluster (Found) or accepts a loss (AcceptLoss). Both work on the
// folder of one stopped node. They give the new history a name and set State.Forced, which lets the next restart
// handshake succeed without enough intact logs.

// ErrFounded means that a folder already holds a log.
var ErrFounded = errors.New("the folder already belongs to a cluster")

// recoveryLeap is added to the term in a recovery, to pass the terms that only the lost nodes knew.
const recoveryLeap = 1000

// Founded reports whether the node knows of a cluster.
func (n *Node) Founded() bool { return n.membership().known() }

// Found begins a new cluster in the empty folder of a stopped node. The other members start on
// empty folders, before or after, and follow it. It elects a leader once a majority runs.
//
// Any of the listed nodes, which are the cluster file's, may be left out of the members. They must not pass for
// nodes that joined later, or every restart would wait for them (stale.go).
func Found(dir string, self member.ID, members []member.Member, listed ...member.Member) error {
	return foundCluster(vfs.Default, dir, self, members, listed...)
}

func foundCluster(fs vfs.FS, dir string, self member.ID, members []member.Member, listed ...member.Member) error {
	return amend(fs, dir, defaultLimits, func(log *wal.Log) (wal.Batch, error) {
		if len(log.Membership()) > 0 {
			return wal.Batch{}, fmt.Errorf("%s: %w", dir, ErrFounded)
		}
		b, err := firstBatch(self, members, 0, listed...)
		if err != nil {
			return b, err
		}
		b.State.Forced = true
		return b, writeLineage(fs, dir, lineage{ID: member.NewHistory(false)})
	})
}

func firstBatch(self member.ID, members []member.Member, applied uint64, listed ...member.Member) (b wal.Batch, err error) {
	founders, err := newMembership(0, members, nil)
	if err != nil {
		return b, err
	}
	if !founders.has(self) {
		return b, fmt.Errorf("%s is not among the members", self)
	}
	for _, m := range listed {
		if m.ID > founders.highest() {
			founders.Highest = m.ID
		}
	}
	b = wal.Batch{State: wal.State{Self: self, Term: 1, Intact: true}, Membership: founders.encode()}
	if applied > 0 {
		// Every term that led wrote an entry, so this one most likely follows all that were applied.
		b.State.Term, b.State.Commit, b.State.Forced = applied+recoveryLeap, applied, true
		b.Prev, b.Reset = wal.Position{Index: applied, Term: b.State.Term}, true
	}
	return b, nil
}

// AcceptLoss lets a cluster go on after a majority of its nodes lost their folders. Call it on the
// folder of the stopped node that has applied the most, even if that is nothing, and start it
// again. It begins the next history, which every node follows that has committed no more. What only
// the other nodes knew is gone. The members are the newest list that any node has. Without them, the
// log's own stand.
func AcceptLoss(dir string, self member.ID, members []member.Member, applied member.LogIndex, next member.History) error {
	return acceptLoss(vfs.Default, dir, self, members, uint64(applied), next)
}

func acceptLoss(fs vfs.FS, dir string, self member.ID, members []member.Member, applied uint64, next member.History) error {
	return amend(fs, dir, defaultLimits, func(log *wal.Log) (b wal.Batch, err error) {
		b.State = log.State()
		lost := len(log.Membership()) == 0
		if lost {
			b, err = firstBatch(self, members, applied)
			if err != nil {
				return b, err
			}
		}
		fork := max(applied, b.State.Commit)
		if base, _ := log.Bounds(); applied < base.Index { // the log can't be applied, and the next start drops it
			fork = applied
		}
		if !lost {
			b.Membership, err = membersAtFork(log.Membership(), members, fork)
			if err != nil {
				return b, err
			}
		}
		b.State.Term, b.State.Vote, b.State.Forced = b.State.Term+recoveryLeap, member.None, true
		old, err := readLineage(fs, dir)
		if err != nil {
			return b, err
		}
		if err := writeLineage(fs, dir, old.next(next, fork)); err != nil {
			return b, err
		}
		return b, forgetDivergence(fs, dir)
	})
}

// membersAtFork is the membership with which a recovery begins. It dates from the fork at the latest:
// one that was heard of from a longer log would outrank the changes that the new history makes.
func membersAtFork(stored []byte, members []member.Member, fork uint64) ([]byte, error) {
	old, err := decodeMembership(stored)
	if err != nil {
		return nil, err
	}
	if len(members) == 0 {
		members = old.Members
	}
	next, err := newMembership(fork, members, nil)
	if err != nil {
		return nil, err
	}
	if slices.Equal(next.Members, old.Members) && old.Index <= fork {
		return stored, nil
	}
	next.Highest = old.highest()
	return next.encode(), nil
}

// outdateMembership lets a node that follows a recovery take that recovery's members, by making
// a list from the fork or beyond it the oldest of all.
func (n *Node) outdateMembership(fork uint64) {
	if r := *n.membership(); r.known() && r.Index >= fork {
		r.Index = 0
		n.members.Store(&r)
		n.write(write{batch: n.batch()})
	}
}

// Recovering reports whether the node has accepted a loss, and its history has yet to commit anything.
func (n *Node) Recovering() bool { return n.disk.State().Forced && n.History().Recovered() }

// amend writes one batch to the log of a stopped node.
func amend(fs vfs.FS, dir string, limits limits, change func(*wal.Log) (wal.Batch, error)) error {
	log, err := wal.Open(fs, fs.PathJoin(dir, LogDir), limits.segment)
	if err != nil {
		return err
	}
	b, err := change(log)
	if err == nil {
		err = log.Write(b)
	}
	return errors.Join(err, log.Close())
}
