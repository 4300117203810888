package raft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// A node can't tell whether its disk is the one that it last wrote. If it is not, the node has
// forgotten votes and entries that others count on. So at every start it stays out of Raft until
// its peers have told it what it may have promised, in one of two ways:
//
//   - A leader readmits it (leader.readmit). It copies the log through the readmitting entry, and takes
//     the leader's term with its vote spent.
//   - Without a leader, a restart handshake (handshake.go) gives it a verdict.

// replay applies what the log knows to be committed. If the state machine was lost, the log may begin after its end.
// That log may still have the only copy of some entries, so the node keeps it, and waits for a peer's snapshot.
func (n *Node) replay() error {
	n.deaf.Store(true)
	defer n.deaf.Store(false)
	if base, _ := n.disk.Bounds(); min(n.applied.get(), n.state.Commit) < base.Index {
		n.log.Warn("the log does not reach back to the state machine; waiting for a peer's snapshot",
			"applied", n.applied.get(), "log_starts_after", base.Index)
		rotted := n.state.Commit < base.Index || !n.membership().known()
		if !rotted && !n.state.Forced {
			n.needsSnapshot = true
			return nil
		}
		if err := n.dropLog(); err != nil {
			return err
		}
	}
	if _, last := n.disk.Bounds(); n.state.Forced && n.applied.get() > last.Index {
		// The logs that had the machine's last entries may be gone, so the machine is the truth.
		n.state.Commit = n.applied.get()
		b := n.batch()
		b.Prev, b.Reset = wal.Position{Index: n.state.Commit, Term: n.state.Term}, true
		return n.writeAndWait(b)
	}
	err := n.disk.Read(min(n.applied.get(), n.state.Commit), n.state.Commit, func(e wal.Entry) error {
		if _, err := n.applyEntry(e); err != nil {
			return err
		}
		return context.Cause(n.ctx)
	})
	if err != nil {
		return fmt.Errorf("replay the log: %w", err)
	}
	return nil
}

// dropLog makes the node count as a lost folder. It is for a log that has rotted, or that a recovery has given up.
func (n *Node) dropLog() error {
	n.state.Commit, n.state.Intact, n.needsSnapshot = 0, false, false
	b := n.batch()
	b.Reset = true
	return n.writeAndWait(b)
}

// rejoiner is a node that waits to be let back in.
type rejoiner struct {
	*Node
	now time.Time

	leaderID  member.ID // as last heard, perhaps at second hand
	leaderAt  time.Time
	askAt     time.Time
	conveneAt time.Time
	handshake *handshake
	began     time.Time
	warnAt    time.Time

	done  bool
	first member.ID // the leader, or the node that should stand first
}

// rejoin returns once the node may take part in Raft, or has to observe.
func (n *Node) rejoin() (first member.ID, err error) {
	// No verdict or readmission that was meant for an earlier time counts now.
	n.boot, n.bestLog = rand.Uint64()|1, wal.Position{}
	if err := n.writeAndWait(nil); err != nil {
		return member.None, err
	}
	v := &rejoiner{Node: n, now: time.Now()}
	v.began, v.warnAt = v.now, v.now.Add(5*handshakeGrace)
	v.holdOff(loyalty)
	if r := n.membership(); len(r.Members) == 1 {
		v.conveneAt = v.now
	}
	timer := n.inbox.newAlarm()
	defer timer.Stop()
	for !v.over() {
		if err := n.await(n.inbox.bell); err != nil {
			return member.None, err
		}
		for _, e := range n.inbox.take() {
			v.now = time.Now()
			if e.call != nil {
				e.call(nil)
			} else if !v.over() {
				v.handle(e.from, e.message)
			}
		}
		n.inbox.done()
		v.now = time.Now()
		if !v.over() {
			timer.set(v.act())
		}
	}
	return v.first, nil
}

func (v *rejoiner) over() bool { return v.done || v.Observing() }

// warns spaces out the warnings of a node that waits for long.
func (v *rejoiner) warns() bool {
	if !v.now.After(v.warnAt) {
		return false
	}
	v.warnAt = v.now.Add(time.Minute)
	return true
}

// holdOff puts off this node's own restart handshake. Nodes convene in order of id.
func (v *rejoiner) holdOff(d time.Duration) {
	place, _ := v.membership().find(v.self)
	v.handshake, v.conveneAt = nil, v.now.Add(d+time.Duration(place)*turnGap)
}

func (v *rejoiner) handle(from member.ID, m *message) {
	if v.diverged.Load() {
		return
	}
	v.askCandidate(from, m)
	if v.needsSnapshot && v.givesUpLog(m.Lineage) && v.dropLog() != nil {
		return
	}
	if v.maySwitchHistory(m) {
		v.switchHistory(m.Lineage)
	}
	if !v.accepts(from, m) {
		return
	}
	if v.learn(from, m.Membership) && v.handshake != nil {
		v.holdOff(0)
	}
	// On an empty folder, a node can't tell from the members alone whether it was removed or is about to be added.
	if m.Kind == kindKnown && m.Reject && !v.newest().has(v.self) {
		v.stop(ErrRemoved)
		return
	}
	if m.Kind == kindHandshake {
		v.yieldTo(from, m)
	}
	if v.needsSnapshot && !v.newest().has(from) { // the members that this node knows may all have gone
		v.toldBy = from
	}
	if v.outOfStep() || v.asksFor(from, m) {
		return
	}
	switch m.Kind {
	case kindAppend:
		if m.Term < v.state.Term {
			v.send(from, &message{Kind: kindAck, Term: v.state.Term, Reject: true})
			return
		}
		v.heardOf(from)
	case kindKnown:
		v.heardOf(m.Node)
	case kindWho:
		v.onWho(from, m)
	case kindReadmitted:
		if m.Nonce == v.boot && v.membership().known() {
			v.onReadmitted(from, m)
		}
	case kindHandshake:
		v.answerHandshake(from, m, v.boot)
	case kindPresent:
		v.onPresent(from, m)
	case kindVerdict:
		if v.mayTake(m) {
			v.onVerdict(m, m.New || v.vainHandshakes > 0)
		}
	default:
	}
}

// givesUpLog reports whether a history is a later recovery that lacks some of this node's committed entries.
func (v *rejoiner) givesUpLog(theirs lineage) bool {
	own := *v.lineage.Load()
	if theirs.ID.Recovered() && theirs.Parent == own.ID {
		return theirs.Fork < v.state.Commit
	}
	return theirs.ID != own.ID && theirs.isLaterThan(own)
}

// askCandidate asks a candidate of any history for its members. A cluster that has lost its majority sends
// nothing else, and an empty node must learn of it, so that an operator who asks that node finds the survivors.
func (v *rejoiner) askCandidate(from member.ID, m *message) {
	own := v.membership().version()
	if m.Kind == kindPreVote && m.Index > own {
		v.send(from, &message{Kind: kindWho, Index: own})
	}
}

func (v *rejoiner) heardOf(leader member.ID) {
	if leader == member.None || leader == v.self {
		return
	}
	if leader != v.leaderID {
		v.askAt = v.now
	}
	v.leaderID, v.leaderAt = leader, v.now
	v.holdOff(silence)
}

func (v *rejoiner) act() time.Time {
	if v.outOfStep() {
		if !v.diverged.Load() && !v.now.Before(v.askAt) {
			v.copyNewest()
			v.now = time.Now()
			v.holdOff(loyalty)
		}
		if !v.now.Before(v.askAt) {
			v.askAt = v.now.Add(resend)
		}
		return v.askAt
	}
	if !v.now.Before(v.askAt) {
		v.askAt = v.now.Add(resend)
		v.ask()
	}
	if !v.membership().has(v.self) {
		return v.askAt
	}
	if v.handshake == nil && !v.now.Before(v.conveneAt) {
		if v.diskBusy() || v.unreadable() {
			v.holdOff(loyalty)
		} else {
			v.convene()
		}
	}
	if v.handshake != nil {
		return earliest(v.askAt, v.actInHandshake())
	}
	return earliest(v.askAt, v.conveneAt)
}

func (v *rejoiner) ask() {
	version := v.membership().version()
	switch members := v.Members(); {
	case v.now.Sub(v.leaderAt) < silence && v.membership().has(v.self):
		v.send(v.leaderID, &message{Kind: kindReadmit, Nonce: v.boot, Index: version})
	case v.now.Sub(v.leaderAt) < silence:
		v.send(v.leaderID, &message{Kind: kindWho, Index: version})
	case len(members) > 0 && !v.membership().has(v.self):
		// A member hears from the leader or a restart handshake without asking.
		v.send(members[rand.IntN(len(members))].ID, &message{Kind: kindWho, Index: version})
	}
	if !v.membership().has(v.self) && v.warns() {
		v.log.Warn("waiting to be added to a cluster, or for an operator to found or recover one", "found_one", v.membership().known())
	}
}

// onWho tells a node who leads, and who the members are if it has an older list.
func (n *Node) onWho(from member.ID, m *message) {
	leader, _ := n.Leader()
	n.reply(from, &message{Kind: kindKnown, Node: leader, Membership: n.membership().ifNewer(m.Index)})
}

func (v *rejoiner) onReadmitted(leader member.ID, m *message) {
	if v.now.Before(v.leaderAt) { // a copy has just failed, and this answer waited behind it
		return
	}
	err := v.copyFrom(m.Nodes, m.Index)
	v.now = time.Now()
	if err != nil {
		if v.ctx.Err() == nil {
			v.log.Warn("can't catch up", "error", err)
		}
		v.leaderAt = v.now.Add(resend)
		v.holdOff(silence)
		return
	}
	if v.Observing() {
		return
	}
	v.spendVote(m.Term, leader)
	v.state.Intact, v.state.Forced = true, false
	v.write(write{batch: v.batch()})
	v.done, v.first, v.agreed = true, leader, leadership{leader, member.Epoch(m.Term)}
	v.log.Info("readmitted", "leader", leader, "epoch", m.Term, "index", v.state.Commit)
}

// onVerdict takes the result of a restart handshake. The node may have acknowledged entries that it now
// lacks, all of them within the best log. So it refuses its vote to any log that is less up to date, its
// own included, and the next leader brings it the entries. A node that fetches them at once can stand
// itself, should their holder be slow or die.
func (v *rejoiner) onVerdict(m *message, fetch bool) {
	if applied := v.applied.get(); applied > m.At.Index {
		v.stop(fmt.Errorf("this node applied entry %d, but the best log ends at %d: too many nodes lost data. "+
			"Recover the cluster from this node, or empty its folder", applied, m.At.Index))
		return
	}
	if v.History() == member.Unnamed && !v.sharesBestLog(m) {
		return
	}
	v.bestLog = m.At
	v.spendVote(m.Term, v.self)
	if _, last := v.disk.Bounds(); fetch && last.Before(v.bestLog) && m.Node != v.self {
		if err := v.copyOnce(m.Node, copyRequest{Best: m.At, Fence: m.Term}); err != nil && v.ctx.Err() == nil {
			v.log.Warn("can't copy the best log", "from", m.Node, "error", err)
		}
	}
	if _, last := v.disk.Bounds(); !last.Before(v.bestLog) {
		v.state.Intact = true
	}
	if v.state != v.disk.State() {
		v.write(write{batch: v.batch()})
	}
	v.done, v.first = true, m.Node
}

// spendVote moves to at least the given term, and makes sure that the node can't vote in it again.
func (n *Node) spendVote(term uint64, on member.ID) {
	if term > n.state.Term || n.state.Vote == member.None {
		n.state.Term, n.state.Vote = max(term, n.state.Term), on
	}
}
