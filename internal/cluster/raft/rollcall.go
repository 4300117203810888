package raft

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// A roll call lets nodes come back when there is no leader, as after a power cut. One node
// convenes it on behalf of all that wait, so it takes a few messages a node, not a few a pair.
// Several at once are safe, and all but one soon yield.
//
// No round waits for one node without end. A node whose disk is busy answers from memory: its term
// and its log count, but it is not among the majority that the call needs, and gets no verdict. One
// that falls silent is left out after a while, as if it had been absent from the start.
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
	awaited  map[member.ID]*message // the answers to the last round
	answers  map[member.ID]*message // the answers to this round
	newsAt   time.Time              // when the round began, or had its last new answer
	resendAt time.Time
}

// fence is the latest roundFence that a node has answered. No ack of an earlier term leaves its writer.
type fence struct {
	term    uint64
	applied uint64 // by then, and so within that call's best log
}

func (v *rejoiner) convene() {
	v.rollCall = &rollCall{request: message{Kind: kindRollCall, Nonce: rand.Uint64(), Index: v.membership().version(), New: true}}
	v.beginRound(roundNames, 0)
	v.rollCall.present = v.rollCall.answers
}

func (v *rejoiner) beginRound(r round, term uint64) {
	c := v.rollCall
	c.request.Round, c.request.Term, c.request.Reject = r, term, false
	c.awaited, c.answers, c.newsAt = c.answers, map[member.ID]*message{}, v.now
	v.callOut()
	v.answerRollCall(v.self, &c.request, v.boot)
}

func (v *rejoiner) callOut() {
	c := v.rollCall
	c.resendAt = v.now.Add(resend)
	// Those who have answered are called too, so that they go on waiting for this convener.
	called := func(id member.ID) bool { return c.request.Round == roundNames || c.present[id] != nil }
	v.broadcast(&c.request, called)
	for _, id := range v.strangers() {
		if called(id) {
			v.send(id, &c.request)
		}
	}
}

// yieldTo leaves the roll call to another convener, and never for less time than it would have anyway.
func (v *rejoiner) yieldTo(convener member.ID, m *message) {
	// A convener that hears nobody must not keep the others from convening.
	if planned := v.conveneAt; !m.Reject && (v.rollCall == nil || convener < v.self) {
		v.holdOff(time.Second)
		v.conveneAt = latest(v.conveneAt, planned)
	}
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

func (n *Node) diskBusy() bool { return n.writes.busyFor() > heartbeat }

// answerRollCall answers through the writer, since the fence must be durable. boot is zero for a node
// that needs no verdict.
//
// While the writer is busy the node answers from memory too. Its log on disk holds all that it has
// acknowledged, and the acks that wait for the writer are never sent. But a node that can't give
// that log to anybody stays silent, or the others would wait for it for good.
func (n *Node) answerRollCall(convener member.ID, m *message, boot uint64) {
	if n.unreadable() {
		return
	}
	var w write
	if m.Round == roundFence {
		if m.Term > n.fenced.Load().term {
			n.fenced.Store(&fence{m.Term, n.applied.get()})
		}
		if m.Term > n.state.Term {
			n.state.Term, n.state.Vote = m.Term, member.None
			w.batch = n.batch()
		}
	}
	r := n.membership()
	answer := message{
		Kind: kindPresent, Nonce: m.Nonce, Round: m.Round, Stamp: m.Stamp, Boot: boot, Term: n.state.Term,
		Witness: n.state.Witness, Forced: n.state.Forced, Index: r.version(), Membership: r.ifNewer(m.Index),
	}
	send := func(busy bool) {
		answer := answer
		_, answer.At = n.disk.Bounds()
		if answer.Reject = busy; convener == n.self {
			answer.Lineage = *n.lineage.Load()
			n.inbox.put(event{from: n.self, message: &answer}, 0)
		} else {
			n.send(convener, &answer)
		}
	}
	if m.New && n.diskBusy() {
		send(true)
	}
	if w.batch != nil || n.writes.busyFor() <= stall {
		w.then = func() { send(false) }
		n.write(w)
	}
}

func (v *rejoiner) onPresent(from member.ID, m *message) {
	c := v.rollCall
	if c == nil || m.Nonce != c.request.Nonce || m.Round != c.request.Round || m.Round != roundNames && c.present[from] == nil ||
		!v.membership().has(from) && !slices.Contains(v.strangers(), from) {
		return
	}
	switch old := c.answers[from]; {
	case old == nil:
		c.newsAt = v.now
	case m.Reject && !old.Reject:
		return
	case m.Round == roundNames:
		// A later life would need a grace of its own, and a node that keeps crashing would never leave one.
		m.Boot = old.Boot
	}
	c.answers[from] = m
}

func (v *rejoiner) allPresent() bool {
	return len(v.rollCall.present) == len(v.membership().Members)+len(v.strangers())
}

// complete reports whether all have answered that the round waits for.
func (v *rejoiner) complete() bool {
	c := v.rollCall
	quiet := v.now.Sub(c.newsAt)
	if c.request.Round == roundNames {
		// Members that neither the folder nor the file knows are found only if they call.
		listened := v.blank() || v.now.Sub(v.began) >= redial
		return v.allPresent() && listened || quiet >= rollCallGrace
	}
	for id := range c.awaited {
		if c.answers[id] == nil {
			return quiet >= 2*rollCallGrace
		}
	}
	return true
}

func (v *rejoiner) actInRollCall() time.Time {
	c := v.rollCall
	quiet := v.now.Sub(c.newsAt)
	switch {
	case v.complete() && c.answers[v.self] != nil && v.enough(c.answers):
		v.endRound()
		return v.now
	case quiet > 2*rollCallGrace && c.request.Round != roundNames:
		v.holdOff(0) // too many have gone since the first round
		return v.now
	case quiet > 2*rollCallGrace && c.othersWait(v.self):
		// Another convener may reach nodes that this one can't.
		v.holdOff(3*rollCallGrace + time.Duration(len(v.membership().Members))*turnGap)
		return v.now
	case !v.now.Before(c.resendAt):
		c.request.Reject = len(c.present) <= 1
		v.callOut()
		if own := c.answers[v.self]; own == nil || own.Reject {
			v.answerRollCall(v.self, &c.request, v.boot)
		}
	}
	return c.resendAt
}

// mayTake reports whether a verdict holds for this node.
func (v *rejoiner) mayTake(m *message) bool {
	return m.Boot == v.boot && v.membership().known() && (m.Forced || v.outnumbers(m.Size))
}

func (c *rollCall) othersWait(self member.ID) bool {
	for id, m := range c.present {
		if id != self && m.Boot != 0 {
			return true
		}
	}
	return false
}

// tally counts the answers that came through a disk.
type tally struct {
	voters, witnesses, strangers int
	forced                       bool
}

func (v *rejoiner) tally(answers map[member.ID]*message) (t tally) {
	r := v.membership()
	for id, m := range answers {
		t.forced = t.forced || m.Forced
		switch {
		case m.Reject:
		case !r.has(id):
			t.strangers++
		case r.votes(id):
			t.voters++
			if m.Witness {
				t.witnesses++
			}
		}
	}
	return t
}

// enough reports whether the nodes that answered can elect a leader, and include a witness of
// every majority that there ever was.
func (v *rejoiner) enough(answers map[member.ID]*message) bool {
	r, t := v.membership(), v.tally(answers)
	switch {
	case t.voters < r.majority() || !t.forced && t.witnesses+r.majority() <= r.voters():
		if v.warns() {
			v.log.Warn("waiting for more nodes that kept their folders; if a majority lost theirs, the cluster needs a recovery",
				"voters", r.voters(), "answering", t.voters, "with_their_folders", t.witnesses)
		}
	case !t.forced && !v.outnumbers(t.voters+t.strangers):
		if v.warns() {
			v.log.Warn("waiting for nodes that the cluster file names and this folder never knew; if they are no members, take them out of the file",
				"nodes", v.strangers())
		}
	default:
		return true
	}
	return false
}

// bestOf finds the most up-to-date log of a voter, since only a voter can stand. Of its holders it
// prefers one whose disk is not busy, and then this node, which is connected to everyone already.
func (v *rejoiner) bestOf(answers map[member.ID]*message) (bestLog wal.Position, best member.ID) {
	best, busy := v.self, true
	for id, m := range answers {
		if v.membership().votes(id) && (bestLog.Before(m.At) || bestLog == m.At && !m.Reject && (busy || id == v.self)) {
			bestLog, best, busy = m.At, id, m.Reject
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
	switch {
	case c.request.Round == roundNames:
		v.beginRound(roundTerms, 0)
	case c.request.Round == roundTerms:
		v.beginRound(roundFence, term+1)
	case term > c.request.Term: // an election or another roll call got in between
		v.holdOff(loyalty)
	default:
		v.giveVerdicts()
	}
}

func (v *rejoiner) giveVerdicts() {
	c := v.rollCall
	t := v.tally(c.answers)
	verdict := message{Kind: kindVerdict, Term: c.request.Term, Size: t.voters + t.strangers, Forced: t.forced}
	verdict.New = c.answers[v.self].Reject
	verdict.At, verdict.Node = v.bestOf(c.answers)
	v.log.Info("roll call complete", "present", len(c.answers), "epoch", verdict.Term, "best_log", verdict.At.Index, "held_by", verdict.Node)
	for id, answer := range c.answers {
		m := c.present[id]
		verdict.Boot, verdict.Membership = m.Boot, v.membership().ifNewer(m.Index)
		if m.Boot != 0 && !answer.Reject && id != v.self && v.membership().has(id) {
			v.send(id, &verdict)
		}
	}
	if verdict.New {
		v.holdOff(rollCallGrace)
		return
	}
	v.onVerdict(&verdict, true)
}
