package raft

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// A history begins in one of two ways. Every listed node is new, and the first of them founds the
// cluster (rejoiner.found). Or an operator accepts a loss (AcceptLoss). Either way one node draws the
// history's name, and gives a roll call leave to go on without witnesses.

// ErrFounded means that a folder already holds a log.
var ErrFounded = errors.New("the folder already belongs to a cluster")

// recoveryLeap is added to the term in a recovery, to pass the terms that only the lost nodes knew.
const recoveryLeap = 1000

// isNew reports whether the node knows of no cluster, has listened for one in vain, and so agrees to a founding.
func (v *rejoiner) isNew() bool {
	return v.mayFound && len(v.seeds) > 0 && !v.membership().known() && v.blank() && !v.Listening() && len(v.Callers()) == 0
}

// Founded reports whether the node knows of a cluster.
func (n *Node) Founded() bool { return n.membership().known() }

func (v *rejoiner) founder() member.ID {
	return slices.MinFunc(v.seeds, func(a, b member.Member) int { return cmp.Compare(a.ID, b.ID) }).ID
}

// found founds the cluster if every seed has just said that it is new.
func (v *rejoiner) found() {
	absent := func(m member.Member) bool { return m.ID != v.self && v.now.Sub(v.newAt[m.ID]) > rollCallGrace }
	if len(v.newAt)+1 < len(v.seeds) || !v.isNew() || v.founder() != v.self || slices.ContainsFunc(v.seeds, absent) {
		return
	}
	founders, err := newMembership(0, v.seeds, nil)
	if err != nil {
		v.stop(err)
		return
	}
	if !v.setLineage(lineage{ID: member.NewHistory(false)}) {
		return
	}
	v.adopt(founders)
	v.state.Term, v.state.Witness, v.state.Forced = max(v.state.Term, 1), true, true
	if v.writeAndWait(v.batch()) == nil {
		v.log.Info("founded the cluster, since every listed node is empty", "nodes", len(v.seeds))
		v.broadcast(&message{Kind: kindKnown, Membership: founders}, nil)
		v.conveneAt = time.Now()
	}
}

// foundedAgain reports whether a message of another history shows this node's founding to be the second.
// Its members have never changed, so a later node that counts it as a member is of a cluster that had grown before.
func (n *Node) foundedAgain(from member.ID, m *message) bool {
	own, r := n.History(), n.membership()
	asMember := m.Kind == kindAppend || m.Kind == kindPreVote || m.Kind == kindRollCall
	return asMember && own != 0 && !own.Recovered() && m.Lineage.Parent != own && r.known() && r.Index == 0 && from > r.highest()
}

// Found writes a log for a stopped node whose state machine has applied through the given index,
// which may be zero. Other members may start on empty folders, or be given the same state.
func Found(dir string, self member.ID, members []member.Member, applied member.LogIndex) error {
	return found(vfs.Default, dir, self, members, uint64(applied), defaultLimits)
}

func found(fs vfs.FS, dir string, self member.ID, members []member.Member, applied uint64, limits limits) error {
	return amend(fs, dir, limits, func(log *wal.Log) (wal.Batch, error) {
		if len(log.Membership()) > 0 {
			return wal.Batch{}, fmt.Errorf("%s: %w", dir, ErrFounded)
		}
		return firstBatch(self, members, applied)
	})
}

func firstBatch(self member.ID, members []member.Member, applied uint64) (b wal.Batch, err error) {
	founders, err := newMembership(0, members, nil)
	if err != nil {
		return b, err
	}
	if !founders.has(self) {
		return b, fmt.Errorf("%s is not among the members", self)
	}
	b = wal.Batch{State: wal.State{Self: self, Term: 1, Witness: true}, Membership: founders.encode()}
	if applied > 0 {
		// Every term that led wrote an entry, so this one most likely follows all that were applied.
		b.State.Term, b.State.Commit, b.State.Forced = applied+recoveryLeap, applied, true
		b.Prev, b.Reset = wal.Position{Index: applied, Term: b.State.Term}, true
	}
	return b, nil
}

// AcceptLoss lets a cluster go on after a majority of its nodes lost their folders. Call it on the
// folder of the stopped node that has applied the most, even if that is nothing, and start it
// again. It begins a new history, which every node follows that has committed no more. What only
// the other nodes knew is gone. The members are the newest list that any node has. Without them, the
// log's own stand.
func AcceptLoss(dir string, self member.ID, members []member.Member, applied member.LogIndex) error {
	return acceptLoss(vfs.Default, dir, self, members, uint64(applied))
}

func acceptLoss(fs vfs.FS, dir string, self member.ID, members []member.Member, applied uint64) error {
	return amend(fs, dir, defaultLimits, func(log *wal.Log) (b wal.Batch, err error) {
		b.State = log.State()
		lost := len(log.Membership()) == 0
		if lost {
			if b, err = firstBatch(self, members, applied); err != nil {
				return b, err
			}
		}
		fork := max(applied, b.State.Commit)
		if !lost {
			if b.Membership, err = membersAtFork(log.Membership(), members, fork); err != nil {
				return b, err
			}
		}
		b.State.Term, b.State.Vote, b.State.Forced = b.State.Term+recoveryLeap, member.None, true
		old, err := readLineage(fs, dir)
		if err != nil {
			return b, err
		}
		if err := writeLineage(fs, dir, old.branch(fork)); err != nil {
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
	log, err := wal.Open(fs, fs.PathJoin(dir, logDir), limits.segment)
	if err != nil {
		return err
	}
	b, err := change(log)
	if err == nil {
		err = log.Write(b)
	}
	return errors.Join(err, log.Close())
}
