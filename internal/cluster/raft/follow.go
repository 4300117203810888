package raft

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// backedUp reports whether the disk or the state machine has all the work that it may queue.
func (r *replica) backedUp() bool {
	return r.writes.backlog() > maxBacklog || r.tasks.backlog() > maxBacklog
}

func (r *replica) onAppend(from, via member.ID, m *message) {
	if m.Term < r.state.Term {
		r.send(from, &message{Kind: kindAck, Term: r.state.Term, Reject: true})
		return
	}
	// A node whose disk is stuck still says that it follows. Were the disk shared by a majority,
	// a new leader would be no cure.
	stuck := r.writes.busyFor() > heartbeat/2 || r.backedUp()
	entries := m.Entries
	if r.backedUp() {
		entries = nil
	}
	answer := r.step(&pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(from)), Term: &m.Term,
		Index: &m.At.Index, LogTerm: &m.At.Term, Entries: toLibrary(entries), Commit: &m.Index,
	})
	if answer == nil {
		return
	}
	r.follow(from)
	r.chooseMonitors(from, m.Nodes)
	if r.target.at.IsZero() {
		r.target = sighting{m.Applied, r.now}
	}
	bulk := sizeOf(m.Entries) >= bulkSize
	if bulk {
		r.bulkUntil = time.Time{}
	}
	ack := &message{Kind: kindAck, Term: m.Term, Stamp: m.Stamp, Applied: r.applied.get()}
	if via != member.None { // the ack takes the same way back
		ack.Node, from = from, via
	}
	if stuck || bulk {
		r.send(from, ack)
	}
	if answer.GetReject() {
		ack.Reject, ack.At = true, wal.Position{Index: answer.GetRejectHint(), Term: answer.GetLogTerm()}
	} else {
		ack.Index = answer.GetIndex()
	}
	if !r.backedUp() || len(entries) > 0 {
		r.reply(from, ack)
	}
	if r.state.Commit >= m.Index {
		r.noteCaughtUp()
	}
}

// noteCaughtUp is called when the node's commit index has reached its leader's.
func (r *replica) noteCaughtUp() {
	if !r.caughtUp && r.tail.at(r.state.Commit).Term == r.state.Term {
		r.caughtUp = true
		now := r.now
		r.afterApplying(func() {
			r.currentAt.CompareAndSwap(never, &now)
			r.isReady()
		})
	}
}

// holds reports whether the log has the entry at a position that is not committed here yet.
func (r *replica) holds(p wal.Position) bool {
	return p.Index > r.state.Commit && p.Index <= r.tail.last().Index && r.tail.at(p.Index) == p
}

// never is the time at which a node that has just started was last current.
var never = new(time.Time)

// sighting is an index that the leader had applied at some time.
type sighting struct {
	index uint64
	at    time.Time
}

func (r *replica) measureLag() {
	if r.leading != nil {
		r.target = sighting{at: r.now}
	}
	if at := r.target.at; !at.IsZero() && r.applied.get() >= r.target.index {
		r.currentAt.Store(&at)
		r.target = sighting{}
	}
}

// Lag is how long ago the leader's state machine was no further than this node's is now. It grows
// without a leader, too.
func (n *Node) Lag() time.Duration { return time.Since(*n.currentAt.Load()) }
