package raft

import (
	"fmt"
	"io"
	"log"
	"time"

	etcdraft "go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// This file drives the etcd/raft library. The library is never ticked and sends nothing itself. The replica gives
// it one message at a time (step), and then copies its new state to the tail, the writer and the applier
// (processReady). When this package has counted a majority of votes or acknowledgements, it tells the library in
// one message from "the quorum" (fromQuorum).

// quorumID is the library's only peer. It votes for this node when a majority has, and
// acknowledges an entry when a majority has synced it. This node's own vote and own sync are
// counted into that majority here, so the library may treat its storage as instant: nothing that
// depends on a write leaves the node until the writer has finished it.
const quorumID = 1 << 32

// replica is a node while it takes part in Raft. It runs on the node's goroutine and never blocks.
type replica struct {
	*Node
	raft *etcdraft.RawNode
	tail *tail
	now  time.Time

	leading  *leader   // nil unless this node leads
	campaign *campaign // nil unless this node is a candidate
	election

	caughtUp bool     // it has handed over all that was committed before it started
	target   sighting // what the leader had applied, until this node has too
	behind   *message // ends the replica, so that the node can copy what it lacks
}

// runReplica takes part in Raft until the node stops, is told that it is behind, or has to rejoin.
// first is the leader, or the node that should stand first, if one is known.
func (n *Node) runReplica(first member.ID) (behind *message, err error) {
	r, err := n.newReplica()
	if err != nil {
		return nil, err
	}
	r.expect(first)
	defer func() {
		if r.leading != nil {
			r.leading.end()
		}
	}()
	timer, armed := n.inbox.newAlarm(), r.now
	defer timer.Stop()
	for r.behind == nil && !r.mustRejoin() {
		if err := n.await(n.inbox.bell); err != nil {
			return nil, err
		}
		r.now = time.Now()
		if overdue := r.now.Sub(armed); overdue > heartbeat {
			r.overslept(overdue)
		}
		for _, e := range n.inbox.take() {
			if e.call != nil {
				e.call(r)
			} else if !r.outOfStep() && r.accepts(e.from, e.message) && !r.asksFor(e.from, e.message) {
				r.handle(e)
			}
		}
		n.inbox.done()
		if r.outOfStep() {
			return nil, nil
		}
		if next := r.act(); next.Before(armed) || !armed.After(r.now) {
			armed = next
			timer.set(next)
		}
	}
	return r.behind, nil
}

// mustRejoin reports whether the node has waited long enough for a candidate with the best log. Only
// a new restart handshake may settle for another, and to the others that is as if the node had restarted.
func (r *replica) mustRejoin() bool {
	if leader, _ := r.Leader(); leader != member.None {
		r.vainHandshakes = 0
		return false
	}
	if !r.tail.last().Before(r.bestLog) || r.now.Sub(r.lostAt) < syncPatience<<min(r.vainHandshakes, 3) {
		return false
	}
	r.vainHandshakes++
	r.log.Info("no node with the best log leads; calling the roll again", "best_log", r.bestLog.Index)
	return true
}

// newReplica loads the end of the log. All committed entries have been handed to the applier.
func (n *Node) newReplica() (*replica, error) {
	if err := n.writeAndWait(nil); err != nil {
		return nil, err
	}
	defer n.disk.Pin()()
	base, last := n.disk.Bounds()
	r := &replica{Node: n, tail: &tail{}, now: time.Now()}
	r.incarnation = newIncarnation()
	r.tail.base, _ = n.disk.At(max(base.Index, n.state.Commit-min(n.state.Commit, reloadedEntries)))
	err := n.disk.Read(r.tail.base.Index, last.Index, func(e wal.Entry) error {
		r.tail.add([]wal.Entry{e}, time.Time{})
		r.tail.trim(n.state.Commit, r.now, n.limits.tail)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("load the log: %w", err)
	}
	r.now = time.Now()
	r.raft, err = etcdraft.NewRawNode(&etcdraft.Config{
		ID:      uint64(n.self),
		Storage: storage{r.tail, n.state},
		Applied: n.state.Commit,
		PreVote: true,
		// The library is never ticked, and what it sends to the quorum is only a cue.
		ElectionTick: 2, HeartbeatTick: 1, MaxInflightMsgs: 1, MaxSizePerMsg: 1,
		MaxCommittedSizePerReady:  maxBacklog,
		DisableProposalForwarding: true,
		Logger:                    &etcdraft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	return r, err
}

// reloadedEntries is how many committed entries a new replica reads back, in case it comes to
// lead followers that lack them.
const reloadedEntries = 256

func (r *replica) handle(e event) {
	from, m := e.from, e.message
	replicates := m.Kind == kindAppend || m.Kind == kindBulk
	if replicates && m.Term == r.state.Term && r.leaderWasOusted() {
		return
	}
	if r.leading != nil && r.leading.staying {
		r.leading.notice(from)
	}
	switch m.Kind {
	case kindAppend:
		if r.agrees(from, m) {
			r.onAppend(from, e.via, m)
		}
	case kindBulk:
		if m.Term == r.state.Term {
			r.follow(from)
			r.bulkUntil = r.now.Add(allowance(m.Size))
			if r.leaderCheck != nil {
				r.leaderCheck.excusedUntil = latest(r.leaderCheck.excusedUntil, r.bulkUntil)
			}
		}
	case kindBehind:
		if m.Term == r.state.Term && m.Index > r.state.Commit && r.leading == nil && !r.holds(m.At) && !r.backedUp() {
			r.behind = m
		}
	case kindResign:
		if len(m.Nodes) > 0 {
			r.onOusting(m)
		} else {
			r.onResign(m)
		}
	case kindHello:
		r.onPing(from, m)
	case kindPong:
		r.onPong(from, m)
	case kindPreVote, kindVote:
		r.onCandidate(from, m)
	case kindPreVoted, kindVoted:
		r.onBallot(from, m)
	case kindHandOff:
		r.onHandOff(from, m)
	case kindScout:
		r.onScout(from)
	case kindScouted:
		r.onScouted(m)
	case kindReadAt:
		r.onReadAt(m)
	case kindWho:
		r.onWho(from, m)
	case kindKnown:
		if r.learn(from, m.Membership) {
			r.write(write{batch: r.batch()})
		}
	case kindHandshake:
		r.onHandshake(from, m)
	case kindAck:
		r.raiseTerm(m.Term)
		fallthrough
	default:
		if r.leading != nil {
			r.leading.handle(from, m)
		}
	}
}

// act does whatever is due, and returns when something next will be.
func (r *replica) act() time.Time {
	next := r.checkLeader()
	next = earliest(next, earliest(r.actInElection(), r.askForReads(r.now, r.leading)))
	r.measureLag()
	keep := min(r.applied.get(), r.state.Commit)
	if r.leading != nil {
		next = earliest(next, r.leading.act())
	}
	if r.leading != nil {
		keep = min(keep, r.leading.needed)
	}
	r.tail.trim(keep, r.now.Add(-2*time.Second), r.limits.tail)
	return next
}

// step gives the library a message and carries out what follows. It returns the library's answer
// to the sender, if any.
func (r *replica) step(m *pb.Message) *pb.Message {
	_ = r.raft.Step(m) // it refuses only proposals and unknown senders
	return r.processReady()
}

// fromQuorum tells the library what a majority has said.
func (r *replica) fromQuorum(kind pb.MessageType, term, index uint64) {
	r.step(&pb.Message{Type: &kind, From: new(uint64(quorumID)), Term: &term, Index: &index})
}

// raiseTerm moves to a later term, as a follower of nobody.
func (r *replica) raiseTerm(term uint64) {
	if term > r.state.Term {
		r.fromQuorum(pb.MsgHeartbeatResp, term, 0)
	}
}

// processReady mirrors the library's changes in the tail, the writer and the applier.
func (r *replica) processReady() (answer *pb.Message) {
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		before := r.state
		if hard := ready.HardState; !etcdraft.IsEmptyHardState(hard) {
			r.state.Term, r.state.Vote, r.state.Commit = hard.GetTerm(), member.ID(hard.GetVote()), hard.GetCommit()
		}
		termOrRoleChanged := r.state.Term != before.Term || ready.SoftState != nil
		if r.leading != nil && termOrRoleChanged {
			r.leading.end()
		}
		if r.state.Term != before.Term {
			r.campaign = nil
			r.loseLeader()
		}
		var prev wal.Position
		entries := fromLibrary(ready.Entries)
		if len(entries) > 0 {
			prev = r.tail.at(entries[0].Index - 1)
			r.tail.add(entries, r.now)
			r.state.Intact = r.state.Intact || !r.tail.last().Before(r.bestLog)
		}
		mustStore := r.commit(before.Commit) || ready.MustSync
		if mustStore {
			b := r.batch()
			b.Prev, b.Entries = prev, entries
			r.write(write{batch: b})
		}
		for _, m := range ready.Messages {
			if m.GetTo() != quorumID {
				answer = m
			}
		}
		r.raft.Advance(ready)
	}
	return answer
}

// commit hands the newly committed entries to the applier. It reports whether the state must be
// stored now; otherwise a commit index rides with the next entries.
func (r *replica) commit(after uint64) (mustStore bool) {
	if after == r.state.Commit {
		return false
	}
	entries := r.tail.slice(after, r.state.Commit)
	next, err := r.membership().after(entries)
	if err != nil {
		r.stop(err)
		return false
	}
	mustStore = r.adopt(next)
	for _, e := range entries {
		t := task{entry: e}
		if r.leading != nil {
			t.done = r.leading.committed(e.Index)
		}
		r.apply(t)
	}
	if r.state.Forced && entries[len(entries)-1].Term == r.state.Term {
		r.state.Forced, mustStore = false, true
	}
	return mustStore
}
