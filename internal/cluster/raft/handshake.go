package raft

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// The restart handshake lets nodes rejoin when there is no leader to readmit them, as after a power cut. The log
// messages call it a restart handshake.
//
// A restarted node may have lost votes and entries that it had promised (see rejoin.go). Before it votes again, it
// needs a term in which it can't have voted, and the end of a log that has every committed entry: the "best log".
// One waiting node, the convener, finds both for everybody in the three rounds below, and sends each waiting node
// the result as a verdict. That takes a few messages for each node, not for each pair of nodes. Several conveners
// at once are safe, and all but the one with the lowest id soon yield.
//
// A round ends only if these hold (see enough):
//   - A majority of the voters has answered, so a leader can be elected afterwards.
//   - So many of them have intact logs that every possible majority includes one, unless an operator has forced a
//     founding or a recovery. That is why the best log has all that was ever committed.
//
// No round waits for one node without end. A node whose disk is busy answers from memory. Its term and its log
// count, but it is not part of the majority, and gets no verdict. A node that falls silent is left out after a
// while, as if it had been absent from the start.

type round uint8

const (
	// roundNames finds who is present, and the boot number of each node that waits. So whatever those nodes did before
	// they restarted is over when the next round begins. If any node is absent, the round lasts until candidates have
	// discarded the votes that were cast before the restarts.
	roundNames round = iota + 1
	// roundTerms finds the highest term.
	roundTerms
	// roundFence moves everyone durably past that term, so that no old leader can commit more, and
	// finds the best log. That log holds all that was ever committed.
	roundFence
)

type handshake struct {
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
	applied uint64 // by then, and so within that handshake's best log
}

func (v *rejoiner) convene() {
	v.handshake = &handshake{request: message{Kind: kindHandshake, Nonce: rand.Uint64(), Index: v.membership().version(), New: true}}
	v.beginRound(roundNames, 0)
	v.handshake.present = v.handshake.answers
}

func (v *rejoiner) beginRound(r round, term uint64) {
	c := v.handshake
	c.request.Round, c.request.Term, c.request.Reject = r, term, false
	c.awaited, c.answers, c.newsAt = c.answers, map[member.ID]*message{}, v.now
	v.sendRound()
	v.answerHandshake(v.self, &c.request, v.boot)
}

func (v *rejoiner) sendRound() {
	c := v.handshake
	c.resendAt = v.now.Add(resend)
	// Those who have answered are called too, so that they go on waiting for this convener.
	called := func(id member.ID) bool { return c.request.Round == roundNames || c.present[id] != nil }
	v.broadcast(&c.request, called)
	for _, id := range v.unknownPeers() {
		if called(id) {
			v.send(id, &c.request)
		}
	}
}

// yieldTo leaves the restart handshake to another convener, and never for less time than it would have anyway.
func (v *rejoiner) yieldTo(convener member.ID, m *message) {
	// A convener that hears nobody must not keep the others from convening.
	if m.Reject {
		return
	}
	if v.handshake == nil || convener < v.self {
		planned := v.conveneAt
		v.holdOff(time.Second)
		v.conveneAt = latest(v.conveneAt, planned)
	}
}

func (r *replica) onHandshake(from member.ID, m *message) {
	if r.loyal() {
		leader, _ := r.Leader()
		r.send(from, &message{Kind: kindKnown, Node: leader, Membership: r.membership().ifNewer(m.Index)})
		return
	}
	if m.Round == roundFence {
		r.raiseTerm(m.Term)
	}
	if m.Round != roundNames {
		r.standAt = latest(r.standAt, r.now.Add(r.patience())) // a campaign now would only spoil the call
		r.incarnation = newIncarnation()
	}
	r.answerHandshake(from, m, 0)
}

func (n *Node) diskBusy() bool { return n.writes.busyFor() > heartbeat }

// answerHandshake answers through the writer, since the fence must be durable. boot is zero for a node
// that needs no verdict.
//
// While the writer is busy the node answers from memory too. Its log on disk holds all that it has
// acknowledged, and the acks that wait for the writer are never sent. But a node that can't give
// that log to anybody stays silent, or the others would wait for it for good.
func (n *Node) answerHandshake(convener member.ID, m *message, boot uint64) {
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
		Intact: n.state.Intact, Forced: n.state.Forced, Index: r.version(), Membership: r.ifNewer(m.Index),
	}
	send := func(busy bool) {
		answer := answer
		_, answer.At = n.disk.Bounds()
		answer.Reject = busy
		if convener == n.self {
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
	c := v.handshake
	if c == nil || m.Nonce != c.request.Nonce || m.Round != c.request.Round {
		return
	}
	missedFirstRound := m.Round != roundNames && c.present[from] == nil
	outsider := !v.membership().has(from) && !slices.Contains(v.unknownPeers(), from)
	if missedFirstRound || outsider {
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
	return len(v.handshake.present) == len(v.membership().Members)+len(v.unknownPeers())
}

// complete reports whether all have answered that the round waits for.
func (v *rejoiner) complete() bool {
	c := v.handshake
	quiet := v.now.Sub(c.newsAt)
	if c.request.Round == roundNames {
		// Members that neither the folder nor the file knows are found only if they call.
		listened := v.blank() || v.now.Sub(v.began) >= redial
		nobodyIsMissing := v.allPresent() && listened
		return nobodyIsMissing || quiet >= handshakeGrace
	}
	for id := range c.awaited {
		if c.answers[id] == nil {
			return quiet >= 2*handshakeGrace
		}
	}
	return true
}

func (v *rejoiner) actInHandshake() time.Time {
	c := v.handshake
	quiet := v.now.Sub(c.newsAt)
	switch {
	case v.complete() && c.answers[v.self] != nil && v.enough(c.answers):
		v.endRound()
		return v.now
	case quiet > 2*handshakeGrace && c.request.Round != roundNames:
		v.holdOff(0) // too many have gone since the first round
		return v.now
	case quiet > 2*handshakeGrace && c.othersWait(v.self):
		// Another convener may reach nodes that this one can't.
		v.holdOff(3*handshakeGrace + time.Duration(len(v.membership().Members))*turnGap)
		return v.now
	case !v.now.Before(c.resendAt):
		c.request.Reject = len(c.present) <= 1
		v.sendRound()
		if own := c.answers[v.self]; own == nil || own.Reject {
			v.answerHandshake(v.self, &c.request, v.boot)
		}
	}
	return c.resendAt
}

// mayTake reports whether a verdict holds for this node.
func (v *rejoiner) mayTake(m *message) bool {
	if m.Boot != v.boot || !v.membership().known() {
		return false
	}
	return m.Forced || v.outnumbers(m.Size)
}

func (c *handshake) othersWait(self member.ID) bool {
	for id, m := range c.present {
		if id != self && m.Boot != 0 {
			return true
		}
	}
	return false
}

// tally counts the answers that came through a disk.
type tally struct {
	voters, intact, unknownPeers int
	forced                       bool
}

func (v *rejoiner) tally(answers map[member.ID]*message) (t tally) {
	r := v.membership()
	for id, m := range answers {
		t.forced = t.forced || m.Forced
		switch {
		case m.Reject:
		case !r.has(id):
			t.unknownPeers++
		case r.votes(id):
			t.voters++
			if m.Intact {
				t.intact++
			}
		}
	}
	return t
}

// enough reports whether the nodes that answered can elect a leader, and whether every possible majority includes
// one of them whose log is intact.
func (v *rejoiner) enough(answers map[member.ID]*message) bool {
	r, t := v.membership(), v.tally(answers)
	mayMissACommit := !t.forced && t.intact+r.majority() <= r.voters()
	switch {
	case t.voters < r.majority() || mayMissACommit:
		if v.warns() {
			v.log.Warn("waiting for more nodes that kept their folders; if a majority lost theirs, the cluster needs a recovery",
				"voters", r.voters(), "answering", t.voters, "with_their_folders", t.intact)
		}
	case !t.forced && !v.outnumbers(t.voters+t.unknownPeers):
		if v.warns() {
			v.log.Warn("waiting for nodes that the cluster file names and this folder never knew; if they are no members, take them out of the file",
				"nodes", v.unknownPeers())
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
		preferred := busy || id == v.self
		winsTie := bestLog == m.At && !m.Reject && preferred
		better := bestLog.Before(m.At) || winsTie
		if better && v.membership().votes(id) {
			bestLog, best, busy = m.At, id, m.Reject
		}
	}
	return bestLog, best
}

func (v *rejoiner) endRound() {
	c := v.handshake
	var term uint64
	for _, m := range c.answers {
		term = max(term, m.Term)
	}
	switch {
	case c.request.Round == roundNames:
		v.beginRound(roundTerms, 0)
	case c.request.Round == roundTerms:
		v.beginRound(roundFence, term+1)
	case term > c.request.Term: // an election or another restart handshake got in between
		v.holdOff(loyalty)
	default:
		v.giveVerdicts()
	}
}

func (v *rejoiner) giveVerdicts() {
	c := v.handshake
	t := v.tally(c.answers)
	verdict := message{Kind: kindVerdict, Term: c.request.Term, Size: t.voters + t.unknownPeers, Forced: t.forced}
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
		v.holdOff(handshakeGrace)
		return
	}
	v.onVerdict(&verdict, true)
}
