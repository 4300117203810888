package raft

import (
	"context"
	"math"
	"slices"
	"time"

	etcdraft "go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// stamp is a reading of a leader's clock, in microseconds since its term began. No two are equal.
type stamp uint64

// leader is a replica during a term in which it leads.
type leader struct {
	*replica
	began     time.Time
	lastStamp stamp
	cancel    context.CancelFunc

	firstIndex uint64 // the term's first entry
	settledAt  uint64 // members may change once this index is committed
	durable    uint64 // on this node's own disk
	syncing    uint64 // the index that the writer will next report
	proposals  map[uint64]proposal

	followers map[member.ID]*follower
	line      []*follower // in order of turn
	builtFor  *membership
	fanOut
	examination
	replacements
	scratch []uint64

	recount      bool  // an answer has come since the last count
	quorumStamp  stamp // a majority has answered a message that was sent at or after it
	readRequests []readRequest
	returning    map[member.ID]*message
	needed       uint64 // followers that answer need the entries after this
	checkAt      time.Time
	excusedUntil time.Time
	staying      bool // no majority answers, but it expects one to; see stay.go
	slowDisk     lag
	slowMachine  lag
	dialler      dialler
}

type proposal struct {
	done func(any, error)
	at   time.Time
}

// lead begins a term that the library has just won.
func (r *replica) lead() {
	if r.raft.BasicStatus().RaftState != etcdraft.StateLeader {
		return
	}
	ctx, cancel := context.WithCancel(r.ctx)
	first, epoch := r.tail.last().Index, member.Epoch(r.state.Term)
	l := &leader{
		replica: r, began: r.now, cancel: cancel, firstIndex: first, settledAt: first,
		proposals: map[uint64]proposal{}, returning: map[member.ID]*message{},
	}
	l.proposals[first] = proposal{at: r.now, done: func(_ any, err error) {
		if err == nil {
			r.isReady()
			r.beginLeading(ctx, epoch)
		}
	}}
	// After a crash the machine may be ahead of the commit index. A leader's log has all that the
	// machine applied, so it can give snapshots to the very nodes that it needs to commit anything.
	applied := min(r.applied.get(), first-1)
	r.write(write{then: func() { r.proven.Store(applied) }})
	l.updateFollowers()
	l.heedOusting()
	r.storm.noteLeader(r.now, r.state.Term)
	r.leading = l
	r.confirmed.Store(&l.began)
	r.log.Info("leading", "epoch", epoch, "without_leader", r.now.Sub(r.lostAt))
	r.setLeader(r.self, r.state.Term)
}

// end is called when the library no longer leads, or the replica stops.
func (l *leader) end() {
	l.leading = nil
	l.cancel()
	l.confirmed.Store(nil)
	l.likelyUntil.Store(nil)
	l.degraded.Store(nil)
	l.loseLeader()
	go func() {
		for _, p := range l.proposals {
			p.done(nil, ErrDeposed)
		}
	}()
}

// resign ends the term. It names the follower that has the most of the log as its successor, so that
// the others need not wait out a silence.
func (l *leader) resign(why string) {
	// Without a majority, those who still answer share this node's trouble and make poor successors.
	isolated := l.now.Sub(l.timeOf(l.quorumStamp)) > isolation
	if isolated {
		l.failedAt = l.now
		l.storm.noteFailure(l.now, l.state.Term)
	}
	var successor *follower
	for _, f := range l.line {
		fit := !isolated && f.votes && l.now.Sub(f.heardAt) < loyalty
		if fit && f.outranks(successor) {
			successor = f
		}
	}
	resignation := &message{Kind: kindResign, Term: l.state.Term}
	if successor != nil {
		resignation.Node = successor.id
	}
	l.broadcast(resignation, nil)
	l.stepDown(why)
}

// outranks reports whether a follower would make a better successor than another, which may be nil.
func (f *follower) outranks(other *follower) bool {
	switch {
	case other == nil:
		return true
	case f.next != other.next:
		return f.next > other.next
	case f.health.degraded != other.health.degraded:
		return other.health.degraded
	}
	return f.match > other.match
}

func (l *leader) stepDown(why string) {
	l.log.Info("stepping down", "epoch", l.state.Term, "because", why)
	// The library steps down at its second check of the quorum without an answer in between.
	for range 2 {
		l.step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(etcdraft.LocalAppendThread)})
	}
	l.queueBehind(l.turn())
}

// updateFollowers brings the followers into line with the membership.
func (l *leader) updateFollowers() {
	r, old := l.membership(), l.followers
	if r == l.builtFor {
		return
	}
	l.builtFor, l.followers, l.line = r, make(map[member.ID]*follower, len(r.Members)), nil
	for turn, id := range r.line(l.state.Term) {
		if id == l.self {
			continue
		}
		f := old[id]
		if f == nil {
			last := l.tail.last().Index
			f = &follower{id: id, from: last - 1, next: last, prompt: true, directUntil: l.now.Add(directFor)}
		}
		f.votes, f.standby = r.votes(id), turn < standbys
		l.followers[id], l.line = f, append(l.line, f)
		delete(old, id)
	}
	for id := range old {
		l.reply(id, &message{Kind: kindKnown, Membership: r})
	}
	l.regroup()
	l.recount, l.sendAt = true, l.now
}

func (l *leader) stamp() stamp {
	l.lastStamp = max(l.lastStamp+1, stamp(time.Since(l.began).Microseconds()))
	return l.lastStamp
}

func (l *leader) timeOf(s stamp) time.Time { return l.began.Add(time.Duration(s) * time.Microsecond) }

func (l *leader) propose(data []byte, done func(any, error)) error {
	if l.backedUp() || l.tail.bytes(l.state.Commit, math.MaxUint64) > maxBacklog {
		return ErrBusy
	}
	if err := l.raft.Propose(data); err != nil {
		return ErrNotLeader
	}
	l.processReady()
	if done != nil {
		l.proposals[l.tail.last().Index] = proposal{done, l.now}
	}
	return nil
}

// committed returns whoever waits for an entry's result.
func (l *leader) committed(index uint64) func(any, error) {
	p, ok := l.proposals[index]
	if ok {
		delete(l.proposals, index)
		smooth(&l.commitTime, min(l.now.Sub(p.at), heartbeat))
		l.metrics.commit.Observe(l.now.Sub(p.at).Seconds())
	}
	return p.done
}

func (l *leader) handle(from member.ID, m *message) {
	f := l.followers[from]
	switch {
	case f == nil:
	case m.Kind == kindAck && m.Term == l.state.Term:
		l.onAck(f, m)
	case m.Kind == kindRead:
		l.onRead(from, m.Nonce)
	case m.Kind == kindReadmit:
		l.returning[from], f.readmitAskedAt = m, l.now
	}
}

func (l *leader) act() time.Time {
	if len(l.returning) > 0 {
		l.readmit()
	}
	if l.recount || len(l.line) == 0 {
		l.count()
		l.updateFollowers()
	}
	if !l.now.Before(l.checkAt) {
		if why := l.unfit(); why != "" {
			l.resign(why)
			return l.now
		}
		l.checkAt = l.now.Add(heartbeat / 2)
		l.judgeMajority()
		l.promote()
		l.review()
	}
	if last := l.tail.last().Index; last > l.syncing {
		l.syncing = last
		l.write(write{then: func() {
			l.call(0, func(running *replica) {
				if running != nil { // or each call has a goroutine of its own
					l.durable, l.recount = last, true
				}
			})
		}})
	}
	l.answerReads()
	return earliest(l.checkAt, l.replicate())
}

// majorityHas is the highest value that a majority of the voters has reached, given this node's
// own and one that is known to be reached.
func (l *leader) majorityHas(known, own uint64, of func(*follower) uint64) uint64 {
	l.scratch = l.scratch[:0]
	if own > known {
		l.scratch = append(l.scratch, own)
	}
	for _, f := range l.line {
		if value := of(f); f.votes && value > known {
			l.scratch = append(l.scratch, value)
		}
	}
	spare := len(l.scratch) - l.builtFor.majority()
	if spare < 0 {
		return known
	}
	slices.Sort(l.scratch)
	return l.scratch[spare]
}

// count works out what a majority has synced and has answered.
func (l *leader) count() {
	l.recount = false
	if l.state.Commit < l.tail.last().Index {
		if synced := l.majorityHas(l.state.Commit, l.durable, func(f *follower) uint64 { return f.match }); synced > l.state.Commit {
			l.fromQuorum(pb.MsgAppResp, l.state.Term, synced)
		}
	}
	if quorumStamp := stamp(l.majorityHas(uint64(l.quorumStamp), uint64(l.stamp()), func(f *follower) uint64 { return uint64(f.stamp) })); quorumStamp > l.quorumStamp {
		l.quorumStamp = quorumStamp
		l.confirmed.Store(new(l.timeOf(quorumStamp)))
	}
}

func (l *leader) excuse(until time.Time) { l.excusedUntil = latest(l.excusedUntil, until) }

// unfit says why the node should stop leading, if it should.
func (l *leader) unfit() string {
	l.count()
	l.updateFollowers()
	applied := l.applied.get()
	slack := allowance(l.tail.bytes(min(applied, l.durable), math.MaxUint64))
	slowDisk := l.slowDisk.lasted(l.now, l.durable, l.state.Commit)
	slowMachine := l.slowMachine.lasted(l.now, applied, l.majorityHas(applied, applied, func(f *follower) uint64 { return f.applied }))
	switch {
	case l.now.Before(l.excusedUntil):
		return ""
	case l.checkMajority():
		return "no majority answers"
	case slowDisk > stall+slack:
		return "its disk is stalled"
	case slowMachine > stall+slack:
		return "its state machine is stalled"
	case l.keepsOutAMajority(slack):
		return "it can't commit without the nodes that wait to be readmitted"
	}
	return ""
}

// lag times how long this node takes to reach an index that a majority has reached. A stall that
// all nodes share is no lag.
type lag struct {
	target uint64
	since  time.Time
}

func (g *lag) lasted(now time.Time, own, majority uint64) time.Duration {
	if own >= g.target {
		g.target, g.since = majority, now
	}
	return now.Sub(g.since)
}
