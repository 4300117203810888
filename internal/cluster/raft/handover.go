package raft

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// This file keeps a slow node out of office. In a bare majority nobody is elected without that node's vote. While it
// leads it gives none, and once ousted it has the longest log, so that only it can win. It therefore has to help:
//
//   - If it leads, and finds that a follower gave it up, it resigns in that follower's favour.
//   - It stands later than other nodes.
//   - It sends a candidate the entries that this one lacks, and so can vote for it.
//
// Taking entries from a node that does not lead is safe. The candidate's log becomes a prefix of the giver's, and
// more up to date than it was. By Raft's leader completeness, such a log has every committed entry of the one that
// it replaces. The candidate acknowledges the entries to nobody.

// slowFor is how long a node counts itself as slow.
const slowFor = time.Minute

// slowness is what a node knows of its own pauses.
type slowness struct {
	lapsedAt  time.Time // when it was last ousted, or woke from a pause in which followers would give a leader up
	slowUntil time.Time
	gave      gift
}

// gift is the last candidate that was sent entries.
type gift struct {
	to    member.ID
	after wal.Position
	at    time.Time
}

func (r *replica) slow() bool { return r.now.Before(r.slowUntil) }

// notePause judges a time in which this node did not run. A single short one is forgiven.
func (r *replica) notePause(length time.Duration) {
	if length < silence {
		return
	}
	if length >= 2*stall || r.now.Sub(r.lapsedAt) < slowFor {
		r.slowUntil = r.now.Add(slowFor)
	}
	r.lapsedAt = r.now
	if c := r.campaign; c != nil && c.request.Kind == kindPreVote {
		r.campaign = nil
	}
	r.standAt = latest(r.standAt, r.now.Add(r.patience()))
}

func (r *replica) noteOusted() { r.lapsedAt, r.slowUntil = r.now, r.now.Add(slowFor) }

// handOver resigns if this leader is slow, and a candidate's request shows that its last pause was its own.
func (l *leader) handOver(candidate member.ID, m *message) {
	if l.slow() && l.now.Sub(l.lapsedAt) < silence && m.Kind == kindPreVote && m.Term > l.state.Term {
		l.broadcast(&message{Kind: kindResign, Term: l.state.Term, Node: candidate}, nil)
		l.stepDown("it keeps pausing")
	}
}

// giveEntries sends a candidate what its log lacks of this slow node's, or as much as fits in one message.
func (r *replica) giveEntries(candidate member.ID, m *message) {
	agreed := r.tail.meet(m.At)
	if !r.slow() || m.Kind != kindPreVote || !m.At.Before(r.tail.last()) || agreed < r.tail.base.Index {
		return
	}
	if r.gave.to == candidate && r.gave.after == m.At && r.now.Sub(r.gave.at) < turnGap { // a pause leaves many copies of a request
		return
	}
	r.gave = gift{candidate, m.At, r.now}
	entries := r.tail.slice(agreed, r.tail.reach(agreed, window))
	r.send(candidate, &message{Kind: kindHandOff, Term: r.state.Term, Turn: m.Turn, At: r.tail.at(agreed), Entries: entries})
}

// takeGift makes this candidate's log as long as a slow voter's, and asks again.
func (r *replica) takeGift(from member.ID, m *message) {
	r.raiseTerm(m.Term)
	c := r.campaign
	if c == nil || c.request.Kind != kindPreVote || !r.tail.last().Before(m.Entries[len(m.Entries)-1].Position()) {
		return
	}
	r.step(&pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(from)), Term: new(r.state.Term),
		Index: &m.At.Index, LogTerm: &m.At.Term, Entries: toLibrary(m.Entries),
	})
	_ = r.raft.Campaign() // the library took the giver for a leader, and ended its own campaign
	r.processReady()
	if c.request.At != r.tail.last() { // or else the logs differ before these entries, and the giver gets the turn
		c.request.At, c.giver = r.tail.last(), from
		r.send(from, c.request)
	}
}
