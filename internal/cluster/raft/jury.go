package raft

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A leader that half works keeps its majority, and can't tell its own trouble from everybody's. So a few
// followers judge it. Each pings the leader and the other jurors alike, and an answer has to pass the
// node's links, its goroutine and its disk. The leader is ousted once most of them have found it late,
// and far later than each other, for as long as it may be silent. That needs nothing of the leader.
// But the leader sees every node, so a juror abstains if it hears that it is itself the odd one out.
//
// The verdict only starts an election, so no mistake here can cost more than time.
const (
	jurySize = 5
	// strandedAfter is the wait by which the transport has gone round a link that is merely dead.
	strandedAfter = silence + heartbeat
	// probation is how long a leader must be on time before earlier verdicts are forgotten.
	probation = 10 * time.Second
)

// jury is a juror's part in judging the leader of one term.
type jury struct {
	term      uint64
	began     time.Time
	defendant *pinged
	jurors    []*pinged // the others
	own       complaint
	// The leader's last answer said that it is this juror who is late, just now or again and again.
	calledLate, calledAiling bool

	dialler     dialler
	failedDials int // of the leader, in a row

	pingAt       time.Time
	lateAt       time.Time // when the leader last was, even if that was no cause for complaint
	excusedUntil time.Time // a term's first work, or a large append, would hold any leader up until then
}

// pinged is what a juror knows of the leader or of another juror.
type pinged struct {
	id member.ID
	response
	complaint
}

// complaint is a spell in which a juror has found the leader late again and again.
type complaint struct{ first, last time.Time }

func (c *complaint) stands(now time.Time) bool { return now.Sub(c.last) < memory/2 }

func (c *complaint) renew(now time.Time) {
	if !c.stands(now) {
		c.first = now
	}
	c.last = now
}

// ousting is what a node keeps of the last verdict.
type ousting struct {
	term   uint64
	leader member.ID
	at     time.Time
	// inVain counts the verdicts since a leader was last on time. Each doubles what is late, since a
	// successor that is no better shows that it is the leader's work that makes a node slow.
	inVain int
}

// jurors are the first voters in line, taken from one host after another, so that those who share a
// bad link to the rest don't make a majority.
func (m *membership) jurors(term uint64, leader member.ID) []member.ID {
	ids := slices.DeleteFunc(m.line(term), func(id member.ID) bool { return id == leader || !m.votes(id) })
	seen, rank := map[string]int{}, map[member.ID]int{}
	for _, id := range ids {
		rank[id] = seen[m.host(id)]
		seen[m.host(id)]++
	}
	slices.SortStableFunc(ids, func(a, b member.ID) int { return rank[a] - rank[b] })
	return ids[:min(len(ids), jurySize)]
}

func (m *membership) host(id member.ID) string {
	if i, ok := m.find(id); ok {
		return m.Members[i].Host
	}
	return ""
}

// seating is what a jury was drawn for.
type seating struct {
	term    uint64
	members *membership
	jurors  []member.ID
}

// empanel gives the node its jury, or none if it is not on it. A new term or a change of members draws again.
func (r *replica) empanel(leader member.ID) {
	old := r.seated
	if old.term == r.state.Term && old.members == r.membership() {
		return
	}
	ids := r.membership().jurors(r.state.Term, leader)
	r.seated = seating{r.state.Term, r.membership(), ids}
	if old.term == r.state.Term && slices.Equal(ids, old.jurors) {
		return
	}
	if r.jury = nil; len(ids) < 2 || !slices.Contains(ids, r.self) {
		return
	}
	r.jury = &jury{term: r.state.Term, began: r.now, lateAt: r.now, excusedUntil: r.now.Add(memory), defendant: &pinged{id: leader}}
	r.jury.dialler.nextAt = r.jury.excusedUntil
	for _, id := range ids {
		if id != r.self {
			r.jury.jurors = append(r.jury.jurors, &pinged{id: id})
		}
	}
}

func (j *jury) all() []*pinged { return append(slices.Clip(j.jurors), j.defendant) }

func (j *jury) find(id member.ID) *pinged {
	for _, p := range j.all() {
		if p.id == id {
			return p
		}
	}
	return nil
}

// sit sends a round of pings if one is due, and returns when the next will be.
func (r *replica) sit() time.Time {
	j := r.jury
	if j == nil || j.term != r.state.Term || r.now.Sub(r.giveUpAt) > silence || r.deserted() {
		return r.now.Add(time.Hour)
	}
	if r.now.Before(j.pingAt) {
		return j.pingAt
	}
	j.pingAt = r.now.Add(heartbeat)
	for _, p := range j.all() {
		p.beginRound(r.now)
	}
	ping := &message{Kind: kindHello, Term: j.term, Stamp: stamp(r.now.Sub(j.began).Microseconds()) + 1}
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
		pong.Reject, pong.New = r.leading.challenge(from)
	}
	if r.writes.backlog() < bulkSize {
		r.reply(from, pong)
	} else { // the leader writes a large entry before anyone else does
		r.send(from, pong)
	}
	if r.leading != nil && m.Term == r.state.Term {
		r.leading.noteDials(from, m.New)
	}
	if j := r.jury; j != nil && j.term == m.Term && m.Reject {
		if p := j.find(from); p != nil {
			p.renew(r.now)
		}
	}
}

// challenge reports whether the leader finds a juror late while most followers are prompt, and whether that one is ailing.
func (l *leader) challenge(juror member.ID) (isLate, isAiling bool) {
	f := l.followers[juror]
	if f == nil {
		return false, false
	}
	wasPaused := l.now.Sub(l.examineAt) > heartbeat // so that every follower is late
	return !wasPaused && standsOut(f.health.wait(l.now), l.mostWithin), f.health.ailing
}

// abstains reports whether the wait for the leader is known to lie at this juror's own end. A leader that
// has since fallen silent may have been wrong about a single delay.
func (j *jury) abstains(wait time.Duration) bool {
	if j.calledAiling {
		return true
	}
	return j.calledLate && wait < strandedAfter
}

func (r *replica) onPong(from member.ID, m *message) {
	j := r.jury
	if j == nil || j.term != m.Term || j.term != r.state.Term {
		return
	}
	p, sent := j.find(from), j.began.Add(time.Duration(m.Stamp)*time.Microsecond)
	if p == nil || sent.Sub(r.now) > time.Millisecond {
		return
	}
	p.noteWait(r.now)
	if p == j.defendant {
		j.calledLate, j.calledAiling = m.Reject, m.New
		r.judge()
	}
	p.answered = latest(p.answered, sent)
}

// judge complains if the leader is late now, and ousts it if most of the jury has long done so.
func (r *replica) judge() {
	j := r.jury
	wait := j.defendant.wait(r.now)
	if wait >= late {
		j.lateAt = r.now
	} else if r.now.Sub(j.lateAt) > probation {
		r.ousting.inVain = 0
	}
	if wait>>r.ousting.inVain < late || r.now.Before(j.excusedUntil) || r.deserted() || j.abstains(wait) {
		return
	}
	if r.storm.rages(r.now) && wait < bareIsolation {
		return
	}
	size, prompt, complaining, since := len(j.jurors)+1, 1, 1, r.now
	// Jurors who share a host share a link, whose trouble looks just like the leader's.
	host := r.membership().host
	independent := host(r.self) == host(j.defendant.id)
	for _, p := range j.jurors {
		if p.slowest() < wait/worseBy {
			if prompt++; p.stands(r.now) {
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
	// jurors are content, so once a detour has had its time, half of the jury will do, unless it is all behind one link.
	known, _ := r.Leader()
	stranded := wait>>r.ousting.inVain >= strandedAfter && complaining < prompt && complaining >= max(2, (size+1)/2) && (independent || complaining > size/2)
	if id := j.defendant.id; stranded || known != member.None && complaining > size/2 && r.now.Sub(earliest(since, j.own.first)) >= silence-late {
		r.log.Warn("ousting a leader that answers late", "leader", id, "epoch", j.term, "wait", wait, "complaints", complaining)
		r.metrics.oustings.Inc()
		verdict := &message{Kind: kindResign, Term: j.term, Node: r.self, Nodes: []member.ID{id}, Turn: r.ousting.inVain + 1}
		r.broadcast(verdict, nil)
		r.onVerdict(verdict)
	}
}

// onVerdict ends the term for this node, whether it leads or follows.
func (r *replica) onVerdict(m *message) {
	if m.Term != r.state.Term || r.deserted() {
		return
	}
	if r.leading != nil {
		r.leading.stepDown("a jury found that it answers late")
	} else {
		r.onResign(m)
	}
	r.storm.noteFailure(r.now, m.Term)
	r.ousting = ousting{term: m.Term, leader: m.Nodes[0], at: r.now, inVain: m.Turn}
}

// deserted reports whether the node ignores the leader of its term, so that the logs hold still for an election.
func (r *replica) deserted() bool {
	return r.ousting.term == r.state.Term && r.now.Sub(r.ousting.at) < stall
}

// sharesTheTrouble reports whether a node is the leader that was just ousted, or is on that host while this one is not.
func (r *replica) sharesTheTrouble(id member.ID) bool {
	m := r.membership()
	beside := func(id member.ID) bool { return m.host(id) == m.host(r.ousting.leader) }
	return r.deserted() && (id == r.ousting.leader || beside(id) && !beside(r.self))
}
