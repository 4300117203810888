package raft

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// Random timeouts don't elect a leader among hundreds of nodes: candidates collide, and with a
// bare majority alive only the longest log can win. So nodes stand in a line that all can compute
// (membership.turn), one turnGap apart. Whoever hears a candidate waits for it, and counts its own
// turn from that candidate's; one that can't win therefore goes to the back. A candidate that is
// refused for a short log hands its turn to the refuser with the longest.

// election is a replica's view of who leads, and of when it should stand itself.
type election struct {
	heardAt   time.Time // from the leader
	giveUpAt  time.Time // on the leader
	bulkUntil time.Time // a large append may keep the leader's messages away until then
	lostAt    time.Time // when the last leader was given up
	standAt   time.Time
	greetAt   time.Time

	waitsFor       member.ID // the candidate that this node last queued behind
	unheard        bool      // nobody answered its last request
	failedAt       time.Time // when a majority last failed to answer it; zero since it last had a leader
	scouting       bool      // it has asked the standbys, and stands at standAt unless they object
	queuedBehindAt time.Time // when it last queued behind a candidate

	incarnation uint64 // drawn anew whenever the node may have helped another to forget a vote; see outwait.go

	leaderCheck *leaderCheck // nil unless this node is a monitor
	chosen      monitorChoice
	ousting     ousting
	storm       storm
	slowness
}

// campaign is one attempt to be elected: pre-votes first, and then votes.
type campaign struct {
	request  *message
	answered map[member.ID]bool
	grants   map[member.ID]grant
	preVotes map[member.ID]grant // in the round of votes, the grants of the round before
	refused  bool                // by some voter
	outwaits bool                // see outwait.go
	openedAt time.Time
	endsAt   time.Time
	resendAt time.Time

	giver     member.ID // a slow voter that sends its entries, so that its refusals will pass
	better    member.ID // the refuser with the longest log, and of those the first in line
	betterLog wal.Position
	handOffAt time.Time
}

// patience is how long one candidate is left alone.
func (r *replica) patience() time.Duration {
	return 250*time.Millisecond + time.Duration(len(r.membership().Members))*500*time.Microsecond
}

// nobody is the turn before the first.
const nobody = -1

// queueBehind lines the node up after the candidate that has the given turn.
func (r *replica) queueBehind(turn int) { r.queueAfter(turn, r.patience()) }

func (r *replica) queueAfter(turn int, wait time.Duration) {
	if r.slow() {
		wait += r.patience()
	}
	n := len(r.membership().Members)
	ahead := (r.turn() + n - 1 - turn%n) % n
	r.standAt, r.waitsFor, r.scouting = r.now.Add(wait+time.Duration(ahead)*turnGap), member.None, false
}

func (r *replica) turn() int { return r.membership().turn(r.state.Term, r.self) }

// expect lets the given node stand, or go on leading, before any other stands.
func (r *replica) expect(first member.ID) {
	r.lostAt = r.now
	r.queueBehind(r.membership().turn(r.state.Term, first))
	if first == r.self {
		r.standAt, r.scouting = r.now, true // it was named, so it need not ask whether it is wanted
	}
	r.giveUpAt = r.now.Add(silence)
}

// follow notes a message from the leader of the current term.
func (r *replica) follow(leader member.ID) {
	r.campaign, r.heardAt, r.giveUpAt = nil, r.now, r.now.Add(silence)
	r.unheard, r.failedAt = false, time.Time{}
	if known, _ := r.Leader(); known != leader {
		// The line is new with each term. Its first moments are busy enough without greetings.
		r.greetAt = r.now.Add(time.Second + time.Duration(min(r.turn(), standbys))*2*heartbeat)
	}
	r.storm.noteLeader(r.now, r.state.Term)
	r.setLeader(leader, r.state.Term)
}

func (r *replica) loseLeader() {
	if id, _ := r.Leader(); id != member.None {
		r.setLeader(member.None, 0)
		r.lostAt = r.now
	}
	r.heardAt, r.bulkUntil = time.Time{}, time.Time{}
	r.queueBehind(nobody)
}

// loyal reports whether the node has a leader that it should not help to depose.
func (r *replica) loyal() bool {
	return r.leading != nil || r.now.Sub(r.heardAt) < loyalty || r.now.Before(r.bulkUntil)
}

// overslept is called when the node itself was paused or starved. Its peers may have been too,
// and what they sent may still be on its way in, so their silence means nothing yet.
func (r *replica) overslept(length time.Duration) {
	r.notePause(length)
	r.giveUpAt = latest(r.giveUpAt, r.now.Add(2*heartbeat))
	if r.leading != nil {
		r.leading.excuse(r.now.Add(2 * heartbeat))
	}
}

// actInElection gives up a silent leader, stands when this node's turn has come, and repeats or ends its campaign.
// It returns when it should be called again.
func (r *replica) actInElection() time.Time {
	if r.leading != nil {
		return r.now.Add(time.Hour)
	}
	if id, _ := r.Leader(); id != member.None {
		if giveUpAt := latest(r.giveUpAt, r.bulkUntil); r.now.Before(giveUpAt) {
			r.greet()
			return giveUpAt
		}
		r.log.Info("the leader is silent", "leader", id, "epoch", r.state.Term)
		r.loseLeader()
		r.queueAfter(nobody, 0)
	}
	if r.campaign == nil && !r.now.Before(r.standAt) {
		r.takeTurn()
	}
	c := r.campaign
	switch {
	case c == nil:
		return r.standAt
	case c.better != member.None && !r.now.Before(c.handOffAt):
		r.send(c.better, &message{Kind: kindHandOff, Term: r.state.Term, Turn: c.request.Turn})
		fallthrough
	case !r.now.Before(c.endsAt):
		if c.better == member.None && len(c.answered) < r.membership().majority() {
			r.failedAt = r.now
		}
		r.campaign = nil
		r.queueBehind(c.request.Turn)
		return r.standAt
	case !r.now.Before(c.resendAt):
		r.requestVotes()
	}
	if c.better != member.None {
		return c.handOffAt
	}
	return earliest(c.endsAt, c.resendAt)
}

// fit reports whether the node would make a good leader. After a while any leader is better than none.
func (r *replica) fit() bool {
	stuck := max(r.writes.busyFor(), r.tasks.busyFor()) > stall/2
	anyLeaderWillDo := r.now.Sub(r.lostAt) > 3*stall
	healthyEnough := !stuck || anyLeaderWillDo
	return r.membership().votes(r.self) && !r.tail.last().Before(r.bestLog) && healthyEnough
}

// stand makes this node a candidate, if it is fit to lead. It begins with a round of pre-votes.
func (r *replica) stand(turn int) {
	r.queueBehind(turn)
	if !r.fit() {
		return
	}
	r.metrics.campaigns.Inc()
	r.log.Debug("standing", "epoch", r.state.Term+1, "turn", turn, "own_turn", r.turn(), "last", r.tail.last().Index)
	_ = r.raft.Campaign() // it fails for no reason that applies here
	r.processReady()
	r.open(&message{Kind: kindPreVote, Term: r.state.Term + 1, At: r.tail.last(), Turn: turn}, r.patience())
	r.count(r.self, r.incarnation)
}

func (r *replica) open(request *message, life time.Duration) {
	request.Index = r.membership().version()
	r.campaign = &campaign{
		request: request, answered: map[member.ID]bool{}, grants: map[member.ID]grant{},
		openedAt: r.now, endsAt: r.now.Add(life),
	}
	r.requestVotes()
}

// requestVotes asks the voters that have not answered.
func (r *replica) requestVotes() {
	c, membership := r.campaign, r.membership()
	r.outwait(c)
	if c.outwaits {
		r.remind(c)
		return
	}
	c.resendAt = r.now.Add(heartbeat)
	tooFewAnswer := r.unheard || !r.failedAt.IsZero()
	c.request.Reject = tooFewAnswer && c.request.Kind == kindPreVote
	r.unheard = len(c.answered) <= 1
	r.broadcast(c.request, func(id member.ID) bool { return !c.answered[id] && membership.votes(id) })
}

// onCandidate answers a request for a pre-vote or a vote.
func (r *replica) onCandidate(from member.ID, m *message) {
	outdated := m.Index < r.membership().version()
	if outdated {
		r.onWho(from, m)
	} else if r.leading != nil {
		r.leading.handOver(from, m)
	}
	if r.loyal() {
		return
	}
	kind, answerKind := pb.MsgPreVote, kindPreVoted
	if m.Kind == kindVote {
		kind, answerKind = pb.MsgVote, kindVoted
	}
	if id, _ := r.Leader(); id != member.None {
		r.loseLeader()
	}
	_ = r.raft.ForgetLeader() // as for Campaign
	ballot := &message{Kind: answerKind, Term: r.state.Term, Reject: true, Boot: r.incarnation}
	if !outdated && !m.At.Before(r.bestLog) {
		answer := r.step(&pb.Message{Type: &kind, From: new(uint64(from)), Term: &m.Term, Index: &m.At.Index, LogTerm: &m.At.Term})
		if answer != nil {
			ballot.Term, ballot.Reject = answer.GetTerm(), answer.GetReject()
		}
	}
	ballot.At = r.tail.last()
	if !outdated {
		r.giveEntries(from, m)
	}
	r.reply(from, ballot)
	r.makeWay(from, m, !ballot.Reject)
}

// makeWay decides how long the node leaves a candidate alone.
func (r *replica) makeWay(from member.ID, m *message, granted bool) {
	if m.New && granted {
		r.holdFor(from, m)
		return
	}
	// Candidates that can't hear a majority stand again and again, and must not hold the line up. Only
	// a node that has failed or paused too waits for them, and for no longer than a whole line takes.
	wholeLine := time.Duration(len(r.membership().Members)) * (r.patience() + turnGap)
	if m.Reject && r.now.Sub(latest(r.failedAt, r.lapsedAt)) > wholeLine {
		if r.waitsFor == from {
			r.queueAfter(m.Turn, 0)
		}
		return
	}
	// Of two nodes that ask for pre-votes at once, the one that should win goes on.
	if granted && r.yieldsPreVote(from, m) && !r.keepsItsLead(m) {
		r.campaign = nil
	}
	if m.Kind == kindPreVote && r.waitsFor == from && r.now.Sub(r.queuedBehindAt) < r.patience() {
		return // it repeats itself, which earns it no more time
	}
	r.queueBehind(m.Turn)
	r.queuedBehindAt = r.now
	if m.Kind == kindPreVote {
		r.waitsFor = from
	}
}

// yieldsPreVote reports whether this node is asking for pre-votes, and should stop for a rival to whom it has granted one.
func (r *replica) yieldsPreVote(rival member.ID, m *message) bool {
	c := r.campaign
	switch {
	case c == nil || c.request.Kind != kindPreVote:
		return false
	case c.request.At != m.At: // the grant shows that the rival's log is the better one
		return true
	case m.Turn != c.request.Turn:
		return m.Turn < c.request.Turn
	}
	return rival < r.self
}

// onBallot handles a voter's answer to this node's campaign.
func (r *replica) onBallot(from member.ID, m *message) {
	r.unheard = false
	if m.Reject {
		r.raiseTerm(m.Term)
	}
	c := r.campaign
	if c == nil || m.Kind != c.request.Kind+1 || !r.membership().votes(from) {
		return
	}
	switch {
	case !m.Reject && m.Term == c.request.Term:
		r.count(from, m.Boot)
	case c.answered[from], from == c.giver:
	case m.Reject && c.request.At.Before(m.At):
		c.answered[from], c.refused = true, true
		winsTie := c.betterLog == m.At && shuffle(r.state.Term, from) < shuffle(r.state.Term, c.better)
		bestSoFar := c.betterLog.Before(m.At) || winsTie
		if c.request.Kind == kindPreVote && !r.sharesTheTrouble(from) && bestSoFar {
			if c.better == member.None {
				c.handOffAt = r.now.Add(turnGap)
			}
			c.better, c.betterLog = from, m.At
		}
	case m.Reject && m.Term == c.request.Term:
		c.answered[from], c.refused = true, true
		// It voted for another. The term may be split, and then holding on only delays the next.
		c.endsAt = earliest(c.endsAt, r.now.Add(r.patience()))
	}
}

// count adds a voter's grant to the campaign.
func (r *replica) count(from member.ID, incarnation uint64) {
	c, majority := r.campaign, r.membership().majority()
	c.answered[from], c.grants[from] = true, grant{incarnation, r.now}
	// The clock is read afresh: the process may have been paused since r.now.
	if len(c.grants) < majority || !c.answered[r.self] || time.Now().After(c.endsAt) {
		return
	}
	term := c.request.Term
	if c.request.Kind == kindVote {
		r.campaign = nil
		if !c.votesHold(majority) { // those who came late are awake now, so a new campaign may be quick
			r.standAt, r.scouting = r.now, true
			return
		}
		r.fromQuorum(pb.MsgVoteResp, term, 0)
		r.lead()
		return
	}
	r.failedAt = time.Time{}
	r.log.Debug("asking for votes", "epoch", term)
	r.fromQuorum(pb.MsgPreVoteResp, term, 0)
	r.open(&message{Kind: kindVote, Term: term, At: r.tail.last(), Turn: r.turn()}, campaignLife)
	r.campaign.preVotes, c = c.grants, r.campaign
	r.write(write{then: func() {
		r.call(0, func(now *replica) {
			if now == r && r.campaign == c {
				r.count(r.self, r.incarnation)
			}
		})
	}})
}

func (r *replica) onHandOff(from member.ID, m *message) {
	if len(m.Entries) > 0 {
		r.takeGift(from, m)
	} else if r.campaign == nil && !r.loyal() {
		r.raiseTerm(m.Term)
		r.loseLeader()
		r.stand(m.Turn)
	}
}

func (r *replica) onResign(m *message) {
	if m.Term == r.state.Term && r.leading == nil && !r.leaderWasOusted() {
		r.loseLeader()
		r.expect(m.Node)
		if m.Node == member.None {
			r.storm.noteFailure(r.now, m.Term)
			r.queueAfter(nobody, 0)
		}
	}
}
