package raft

import (
	"math/rand/v2"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// A roll call lets nodes come back when there is no leader, as after a power cut. One node
// convenes it on behalf of all that wait, so it takes a few messages a node, not a few a pair.
// Several at once are safe, and all but one soon yield.
type round uint8

const (
	// roundNames finds who is there, and the boots of those who wait. All that their earlier
	// lives did is over before the next round begins. If anyone is absent, the round lasts until
	// the votes that those lives cast have expired.
	roundNames round = iota + 1
	// roundTerms finds the highest term.
	roundTerms
	// roundFence moves everyone durably past that term, so that no old leader can commit more, and
	// finds the best log. That log holds all that was ever committed.
	roundFence
)

type rollCall struct {
	request  message
	present  map[member.ID]*message // the answers to roundNames
	answers  map[member.ID]*message // the answers to this round
	newsAt   time.Time              // when the round began, or had its last new answer
	resendAt time.Time
}

func (v *rejoiner) convene() {
	v.rollCall = &rollCall{request: message{Kind: kindRollCall, Nonce: rand.Uint64(), Index: v.membership().version()}}
	v.beginRound(roundNames, 0)
	v.rollCall.present = v.rollCall.answers
}

func (v *rejoiner) beginRound(r round, term uint64) {
	c := v.rollCall
	c.request.Round, c.request.Term, c.request.Reject = r, term, false
	c.answers, c.newsAt = map[member.ID]*message{}, v.now
	v.callOut()
	v.answerRollCall(v.self, &c.request, v.boot)
}

func (v *rejoiner) callOut() {
	c := v.rollCall
	c.resendAt = v.now.Add(resend)
	// Those who have answered are called too, so that they go on waiting for this convener.
	v.broadcast(&c.request, func(id member.ID) bool { return c.request.Round == roundNames || c.present[id] != nil })
}

func (v *rejoiner) onRollCall(from member.ID, m *message) {
	// A convener that hears nobody must not keep the others from convening.
	if !m.Reject && (v.rollCall == nil || from < v.self) {
		v.holdOff(time.Second)
	}
	if !v.membership().known() {
		v.send(from, &message{Kind: kindWho})
		return
	}
	v.measureAgainst(m.At)
	v.answerRollCall(from, m, v.boot)
}

func (r *replica) onRollCall(from member.ID, m *message) {
	if r.loyal() {
		leader, _ := r.Leader()
		r.send(from, &message{Kind: kindKnown, Node: leader, Membership: r.membership().ifNewer(m.Index)})
		return
	}
	if m.Round == roundFence {
		r.raiseTerm(m.Term)
	}
	if m.Round != roundNames { // a campaign now would only spoil the call
		r.standAt = latest(r.standAt, r.now.Add(r.patience()))
	}
	r.answerRollCall(from, m, 0)
}

// answerRollCall answers through the writer: the fence must be durable, and a node whose disk is
// stuck had better be absent from the start. boot is zero for a node that needs no verdict.
func (n *Node) answerRollCall(convener member.ID, m *message, boot uint64) {
	if n.writes.busyFor() > stall {
		return
	}
	var w write
	if m.Round == roundFence && m.Term > n.state.Term {
		n.state.Term, n.state.Vote = m.Term, member.None
		w.batch = n.batch()
	}
	r := n.membership()
	answer := &message{
		Kind: kindPresent, Nonce: m.Nonce, Round: m.Round, Boot: boot, Term: n.state.Term,
		Witness: n.state.Witness, Forced: n.state.Forced, Index: r.version(), Membership: r.ifNewer(m.Index),
	}
	w.then = func() {
		_, answer.At = n.disk.Bounds()
		if convener == n.self {
			answer.Lineage = *n.lineage.Load()
			n.inbox.put(event{from: n.self, message: answer}, 0)
		} else {
			n.send(convener, answer)
		}
	}
	n.write(w)
}

func (v *rejoiner) onPresent(from member.ID, m *message) {
	c := v.rollCall
	if c == nil || m.Nonce != c.request.Nonce || m.Round != c.request.Round || !v.membership().has(from) {
		return
	}
	if old := c.answers[from]; old == nil || m.Round == roundNames && m.Boot != old.Boot {
		c.newsAt = v.now
	}
	if m.Round == roundNames || c.present[from] != nil {
		c.answers[from] = m
	}
}

func (v *rejoiner) actInRollCall() time.Time {
	c := v.rollCall
	quiet := v.now.Sub(c.newsAt)
	complete := len(c.answers) == len(c.present)
	if c.request.Round == roundNames {
		complete = len(c.answers) == len(v.membership().Members) || quiet >= rollCallGrace
	}
	switch {
	case complete && c.answers[v.self] != nil && v.enough(c.answers):
		v.endRound()
		return v.now
	case quiet > 2*rollCallGrace && c.request.Round != roundNames:
		v.holdOff(0) // someone has gone since the first round
		return v.now
	case quiet > 2*rollCallGrace && c.othersWait(v.self):
		// Another convener may reach nodes that this one can't.
		v.holdOff(3*rollCallGrace + time.Duration(len(v.membership().Members))*turnGap)
		return v.now
	case !v.now.Before(c.resendAt):
		c.request.Reject = len(c.present) <= 1
		if v.enough(c.present) {
			c.request.At, _ = v.bestOf(c.present)
			v.measureAgainst(c.request.At)
		}
		v.callOut()
		if c.answers[v.self] == nil {
			v.answerRollCall(v.self, &c.request, v.boot)
		}
	}
	return c.resendAt
}

func (c *rollCall) othersWait(self member.ID) bool {
	for id, m := range c.present {
		if id != self && m.Boot != 0 {
			return true
		}
	}
	return false
}

// enough reports whether the nodes that answered can elect a leader, and include a witness of
// every majority that there ever was.
func (v *rejoiner) enough(answers map[member.ID]*message) bool {
	r := v.membership()
	voters, witnesses, forced := 0, 0, false
	for id, m := range answers {
		forced = forced || m.Forced
		if r.votes(id) {
			voters++
			if m.Witness {
				witnesses++
			}
		}
	}
	if voters >= r.majority() && (forced || witnesses+r.majority() > r.voters()) {
		return true
	}
	if v.now.After(v.warnAt) {
		v.warnAt = v.now.Add(time.Minute)
		v.log.Warn("waiting for more nodes that kept their folders; if a majority lost theirs, the cluster needs a recovery",
			"voters", r.voters(), "answering", voters, "with_their_folders", witnesses)
	}
	return false
}

// bestOf finds the most up-to-date log of a voter, since only a voter can stand.
func (v *rejoiner) bestOf(answers map[member.ID]*message) (bestLog wal.Position, best member.ID) {
	best = v.self
	for id, m := range answers {
		if v.membership().votes(id) && bestLog.Before(m.At) {
			bestLog, best = m.At, id
		}
	}
	return bestLog, best
}

func (v *rejoiner) endRound() {
	c := v.rollCall
	var term uint64
	for _, m := range c.answers {
		term = max(term, m.Term)
	}
	bestLog, best := v.bestOf(c.answers)
	switch {
	case c.request.Round == roundNames:
		v.beginRound(roundTerms, 0)
	case c.request.Round == roundTerms:
		v.beginRound(roundFence, term+1)
	case term > c.request.Term: // an election or another roll call got in between
		v.holdOff(loyalty)
	default:
		if c.answers[v.self].At == bestLog && v.membership().votes(v.self) {
			best = v.self // it is connected to everyone already
		}
		v.log.Info("roll call complete", "present", len(c.present), "epoch", term, "best_log", bestLog.Index, "held_by", best)
		verdict := message{Kind: kindVerdict, Term: term, At: bestLog, Node: best}
		for id, m := range c.present {
			if verdict.Boot, verdict.Membership = m.Boot, v.membership().ifNewer(m.Index); m.Boot != 0 && id != v.self {
				v.send(id, &verdict)
			}
		}
		v.onVerdict(&verdict)
	}
}
