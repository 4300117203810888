package raft

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// This file decides what a leader does when no majority answers it. Safety never rests on its resigning, so the only
// question is whether a successor could do better. One could if the silent voters are merely cut off from this node.
// One could not if they are slow, or if the majority was bare already: any successor would wait for the same nodes,
// and for an election first. Then the leader stays.
//
// It may be wrong about that, and be deaf itself. So while it stays, it sends no appends to the followers that it does
// not hear, which would keep them loyal. If they are a majority, they elect another leader. It pings them, and takes
// each back as soon as it hears from it.

// checkMajority reports whether the leader has lost its majority, and should resign.
func (l *leader) checkMajority() (lost bool) {
	isolated := l.isolated()
	keepsUp := func(f *follower) bool { return f.id == l.self || l.now.Sub(l.timeOf(f.stamp)) <= isolation }
	staying := isolated && l.expectsMajority(keepsUp)
	if staying && !l.staying {
		l.log.Warn("no majority answers, but any other leader would wait for the same nodes", "epoch", l.state.Term)
	}
	l.staying = staying
	return isolated && !staying
}

// isolated reports whether a majority has not answered for too long. If it was a bare one, the leader waits for
// longer, unless a node waits for the restart handshake that it is in the way of. It waits as long in a storm of elections.
func (l *leader) isolated() bool {
	if alone := l.now.Sub(l.timeOf(l.quorumStamp)); alone <= isolation || alone > bareIsolation {
		return alone > isolation
	}
	if l.storm.ongoing(l.now) {
		return false
	}
	return l.quorumStamp == 0 || l.someAwaitReadmission() || !l.majorityWasBare()
}

func (l *leader) someAwaitReadmission() bool {
	return l.countVoters(l.builtFor, func(f *follower) bool { return f.awaitsReadmission(l.now) }) > 0
}

// majorityWasBare reports whether no voter was left to spare when a majority last answered.
func (l *leader) majorityWasBare() bool {
	quorumAt := l.timeOf(l.quorumStamp)
	around := func(f *follower) bool { return quorumAt.Sub(f.heardAt) < syncPatience }
	return l.countVoters(l.builtFor, around) <= l.builtFor.majority()
}

// expectsMajority reports whether a majority is probably up, given which voters answer now. A majority that goes all
// at once, with no earlier sign of trouble, is not expected back.
func (l *leader) expectsMajority(answers func(*follower) bool) bool {
	members := l.builtFor
	answering := l.countVoters(members, answers)
	if l.now.Sub(l.timeOf(l.quorumStamp)) >= longIsolation || !members.isNearMajority(answering) {
		return false
	}
	answersOrIsSlow := func(f *follower) bool {
		isSlow := f.health.degraded && l.now.Sub(f.heardAt) < longIsolation
		return answers(f) || isSlow
	}
	explained := l.majorityWasBare() || l.countVoters(members, answersOrIsSlow) >= members.majority()
	return explained && !l.someAwaitReadmission()
}

// isNearMajority reports whether so many voters are at least half of a majority. A node that hears fewer is more
// likely to be cut off than to be waiting for a few slow ones.
func (m *membership) isNearMajority(voters int) bool { return 2*voters >= m.majority() }

// judgeMajority renews MajorityLikely. The verdict lapses by itself, since this node may be paused next.
func (l *leader) judgeMajority() {
	heard := func(f *follower) bool { return l.now.Sub(f.heardAt) < late }
	var until time.Time
	if l.countVoters(l.builtFor, heard) >= l.builtFor.majority() || l.expectsMajority(heard) {
		until = l.now.Add(silence)
	}
	l.likelyUntil.Store(&until)
}

// MajorityLikely reports whether this node leads and has reason to think that a majority is up, however long ago one
// last answered (QuorumAge). It turns false within 250 ms if a majority goes all at once.
func (n *Node) MajorityLikely() bool {
	until := n.likelyUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// releases reports whether the leader leaves a follower free to elect another.
func (l *leader) releases(f *follower) bool {
	return l.staying && l.now.Sub(latest(f.heardAt, f.noticedAt)) >= silence
}

// ping asks a released follower for a sign of life. Unlike a heartbeat, it asks for no loyalty.
func (l *leader) ping(f *follower, w *sweep) {
	if !l.now.Before(f.sentAt.Add(heartbeat)) {
		l.send(f.id, &message{Kind: kindHello, Term: l.state.Term, Stamp: w.stamp})
		f.sentAt = l.now
	}
}

// notice takes any message from a released follower as that sign.
func (l *leader) notice(from member.ID) {
	if f := l.followers[from]; f != nil && l.releases(f) {
		f.noticedAt, f.sentAt, l.sendAt = l.now, time.Time{}, l.now
	}
}
