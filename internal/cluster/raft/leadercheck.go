package raft

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// This file is the leader health check. Raft replaces a leader that is dead, but not one that loses packets, is
// starved of CPU or has a stalling disk. Such a leader keeps its majority and makes every request slow. It can't
// judge itself, because its own trouble looks the same to it as everybody else's.
//
// So up to five followers act as monitors. Each pings the leader and the other monitors once a heartbeat. An answer
// has to pass the node's links, its Raft goroutine and its disk. A monitor complains if the leader is late, and far
// later than the other monitors. Once most of them have complained for as long as a leader may be silent, one ousts
// it: it tells every node to start an election. That needs no help from the leader.
//
// The fault may also be the monitor's own. The leader sees every node, so a monitor abstains if the leader's answer
// says that this monitor is the slow one.
//
// Ousting only starts an ordinary election, so a mistake here costs time, and never safety.

const (
	maxMonitors = 5
	// strandedAfter is the wait by which the transport has gone round a link that is merely dead.
	strandedAfter = silence + heartbeat
	// lossShowsWithin is ten pings and their answers, which a lossy link hardly ever carries without a lapse.
	lossShowsWithin = 10 * heartbeat
	// probation is how long a leader must be on time before earlier oustings are forgotten.
	probation = 10 * time.Second
)

// leaderCheck is a monitor's part in judging the leader of one term.
type leaderCheck struct {
	term     uint64
	began    time.Time
	leader   *pinged
	monitors []*pinged // the others
	own      complaint
	// The leader's last answer said that it is this monitor who is late, just now or again and again.
	calledLate, calledDegraded bool

	dialler     dialler
	failedDials int // of the leader, in a row

	pingAt       time.Time
	lateAt       time.Time // when the leader last was, even if that was no cause for complaint
	excusedUntil time.Time // a term's first work, or a large append, would hold any leader up until then
}

// pinged is what a monitor knows of the leader or of another monitor.
type pinged struct {
	id member.ID
	response
	complaint
}

// complaint is a spell in which a monitor has found the leader late again and again.
type complaint struct{ first, last time.Time }

func (c *complaint) stands(now time.Time) bool { return now.Sub(c.last) < memory/2 }

func (c *complaint) renew(now time.Time) {
	if !c.stands(now) {
		c.first = now
	}
	c.last = now
}

// ousting is what a node remembers of the last time that a leader was ousted.
type ousting struct {
	term   uint64
	leader member.ID
	at     time.Time
	// inVain counts the oustings since a leader was last on time. Each one doubles the wait that counts as late,
	// because a successor that is no better shows that it is the leader's work that makes a node slow.
	inVain int
}

func (m *membership) host(id member.ID) string {
	if i, ok := m.find(id); ok {
		return m.Members[i].Host
	}
	return ""
}

// chooseMonitors starts this node's check of the leader, if it is one of the monitors. They are chosen again for each new
// term and each change of members, and whenever the leader names others (monitors.go).
func (r *replica) chooseMonitors(leader member.ID, named []member.ID) {
	old := r.chosen
	if old.term == r.state.Term && old.members == r.membership() && slices.Equal(old.named, named) {
		return
	}
	ids := named
	if len(ids) == 0 {
		ids = r.membership().monitors(r.state.Term, leader, nil)
	}
	r.chosen = monitorChoice{r.state.Term, r.membership(), named, ids}
	if old.term == r.state.Term && slices.Equal(ids, old.monitors) {
		return
	}
	r.leaderCheck = nil
	if len(ids) < 2 || !slices.Contains(ids, r.self) {
		return
	}
	r.leaderCheck = &leaderCheck{term: r.state.Term, began: r.now, lateAt: r.now, excusedUntil: r.now.Add(memory), leader: &pinged{id: leader}}
	r.leaderCheck.dialler.nextAt = r.leaderCheck.excusedUntil
	for _, id := range ids {
		if id != r.self {
			r.leaderCheck.monitors = append(r.leaderCheck.monitors, &pinged{id: id})
		}
	}
}

// stampAt gives the stamp of a ping. Stamps count from one, because a hello without a stamp is no ping.
func (j *leaderCheck) stampAt(t time.Time) stamp { return stamp(t.Sub(j.began).Microseconds()) + 1 }

func (j *leaderCheck) timeOf(s stamp) time.Time {
	return j.began.Add(time.Duration(s-1) * time.Microsecond)
}

func (j *leaderCheck) all() []*pinged { return append(slices.Clip(j.monitors), j.leader) }

func (j *leaderCheck) find(id member.ID) *pinged {
	for _, p := range j.all() {
		if p.id == id {
			return p
		}
	}
	return nil
}

// checkLeader sends a round of pings if one is due, and returns when the next will be.
func (r *replica) checkLeader() time.Time {
	j := r.leaderCheck
	if j == nil || j.term != r.state.Term || r.now.Sub(r.giveUpAt) > silence || r.leaderWasOusted() {
		return r.now.Add(time.Hour)
	}
	if r.now.Before(j.pingAt) {
		return j.pingAt
	}
	j.pingAt = r.now.Add(heartbeat)
	for _, p := range j.all() {
		p.beginRound(r.now)
	}
	ping := &message{Kind: kindHello, Term: j.term, Stamp: j.stampAt(r.now)}
	r.judge()
	ping.Reject, ping.New = r.now.Sub(j.own.last) < heartbeat, r.shutOut(j)
	for _, p := range j.all() {
		r.send(p.id, ping)
	}
	return j.pingAt
}

func (r *replica) onPing(from member.ID, m *message) {
	pong := &message{Kind: kindPong, Term: m.Term, Stamp: m.Stamp}
	if r.leading != nil {
		pong.Reject, pong.New = r.leading.judgeMonitor(from)
	}
	if r.writes.backlog() < bulkSize {
		r.reply(from, pong)
	} else { // the leader writes a large entry before anyone else does
		r.send(from, pong)
	}
	if r.leading != nil && m.Term == r.state.Term {
		r.leading.noteDials(from, m.New)
	}
	if j := r.leaderCheck; j != nil && j.term == m.Term && m.Reject {
		if p := j.find(from); p != nil {
			p.renew(r.now)
		}
	}
}

// judgeMonitor reports whether the leader finds a monitor late while most followers are prompt, and whether that
// one is degraded.
func (l *leader) judgeMonitor(monitor member.ID) (isLate, isDegraded bool) {
	f := l.followers[monitor]
	if f == nil {
		return false, false
	}
	wasPaused := l.now.Sub(l.examineAt) > heartbeat // so that every follower is late
	return !wasPaused && standsOut(f.health.wait(l.now), l.mostWithin), f.health.degraded
}

// abstains reports whether the wait for the leader is known to lie at this monitor's own end. A leader that
// has since fallen silent may have been wrong about a single delay.
func (j *leaderCheck) abstains(wait time.Duration) bool {
	if j.calledDegraded {
		return true
	}
	return j.calledLate && wait < strandedAfter
}

func (r *replica) onPong(from member.ID, m *message) {
	j := r.leaderCheck
	if j == nil || j.term != m.Term || j.term != r.state.Term {
		return
	}
	p, sent := j.find(from), j.timeOf(m.Stamp)
	if p == nil || sent.Sub(r.now) > time.Millisecond {
		return
	}
	p.noteWait(r.now)
	if p == j.leader {
		j.calledLate, j.calledDegraded = m.Reject, m.New
		r.judge()
	}
	p.answered = latest(p.answered, sent)
}

// judge complains if the leader is late now, and ousts it if most monitors have long done so.
func (r *replica) judge() {
	j := r.leaderCheck
	wait := j.leader.wait(r.now)
	if wait >= late {
		j.lateAt = r.now
	} else if r.now.Sub(j.lateAt) > probation {
		r.ousting.inVain = 0
	}
	if wait>>r.ousting.inVain < late || r.now.Before(j.excusedUntil) || r.leaderWasOusted() || j.abstains(wait) {
		return
	}
	if r.storm.ongoing(r.now) && wait < bareIsolation {
		return
	}
	size, prompt, complaining, since := len(j.monitors)+1, 1, 1, r.now
	// Monitors who share a host share a link, whose trouble looks just like the leader's.
	host := r.membership().host
	independent := host(r.self) == host(j.leader.id)
	for _, p := range j.monitors {
		if p.slowest() < wait/worseBy {
			prompt++
			if p.stands(r.now) {
				complaining, since = complaining+1, earliest(since, p.first)
				independent = independent || host(p.id) != host(r.self)
			}
		}
	}
	if prompt <= size/2 {
		return
	}
	j.own.renew(r.now)
	// A node that has given the leader up as silent is in an election already. It can't win that while other
	// monitors are content, so once a detour has had its time, half of them will do, unless they are all behind
	// one link, or this one's own links are in doubt.
	known, _ := r.Leader()
	mostComplain := complaining > size/2
	halfComplain := complaining >= max(2, (size+1)/2)
	halfWillDo := independent && !r.ownLinksInDoubt()
	credible := halfWillDo || mostComplain
	stranded := wait>>r.ousting.inVain >= strandedAfter && complaining < prompt && halfComplain && credible
	persistent := known != member.None && mostComplain && r.now.Sub(earliest(since, j.own.first)) >= silence-late
	if stranded || persistent {
		id := j.leader.id
		r.log.Warn("ousting a leader that answers late", "leader", id, "epoch", j.term, "wait", wait, "complaints", complaining)
		r.metrics.oustings.Inc()
		verdict := &message{Kind: kindResign, Term: j.term, Node: r.self, Nodes: []member.ID{id}, Turn: r.ousting.inVain + 1}
		r.broadcast(verdict, nil)
		r.onOusting(verdict)
	}
}

// ownLinksInDoubt reports whether this monitor has had a lapse that the leader's trouble does not explain. TCP doubles
// its pause each time that a packet is lost again. So a lossy monitor may wait 200 ms for the other monitors, and by
// chance 1.4 s for a sound leader. But its losses soon show on several links, so a lapse of just one other monitor
// only delays the verdict.
func (r *replica) ownLinksInDoubt() bool {
	j := r.leaderCheck
	lapsed := slices.DeleteFunc(slices.Clone(j.monitors), func(p *pinged) bool { return !p.lapsed() })
	if len(lapsed) == 1 && r.now.Sub(j.own.first) >= lossShowsWithin {
		return false
	}
	return slices.ContainsFunc(lapsed, func(p *pinged) bool { return !r.behindTheLinkOf(j.leader.id, p.id) })
}

// behindTheLinkOf reports whether a node is on a leader's host, while this one is not.
func (r *replica) behindTheLinkOf(leader, id member.ID) bool {
	host := r.membership().host
	return host(id) == host(leader) && host(r.self) != host(leader)
}

// onOusting ends the term for this node, whether it leads or follows.
func (r *replica) onOusting(m *message) {
	if m.Term != r.state.Term || r.leaderWasOusted() {
		return
	}
	if r.leading != nil {
		r.noteOusted()
		r.leading.stepDown("a jury found that it answers late")
	} else {
		r.onResign(m)
	}
	r.storm.noteFailure(r.now, m.Term)
	r.ousting = ousting{term: m.Term, leader: m.Nodes[0], at: r.now, inVain: m.Turn}
}

// leaderWasOusted reports whether the node ignores the leader of its term, so that the logs hold still for an election.
func (r *replica) leaderWasOusted() bool {
	return r.ousting.term == r.state.Term && r.now.Sub(r.ousting.at) < stall
}

// sharesTheTrouble reports whether a node is the leader that was just ousted, or is on that host while this one is not.
func (r *replica) sharesTheTrouble(id member.ID) bool {
	if !r.leaderWasOusted() {
		return false
	}
	return id == r.ousting.leader || r.behindTheLinkOf(r.ousting.leader, id)
}
