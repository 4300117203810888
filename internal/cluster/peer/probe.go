package peer

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// When a peer is silent, either the peer is in trouble or only the path to it is. This file tells the two apart. It
// pings the peer directly, and then asks third nodes, the go-betweens, to ping it too. If only their pings are
// answered, the peer is well and the direct path is dead, so the link takes a detour through a go-between
// (detour.go). A peer that is paused, overloaded or lost answers neither kind, and costs only a few small messages.
// On a network that is full, congestion.go keeps probes from adding to it.

const (
	// How long a node may be silent after a Send, a SendSoon and a request. The first two
	// outlast the gaps in Raft's traffic and in the coordinator's.
	sendPatience    = 150 * time.Millisecond
	soonPatience    = 350 * time.Millisecond
	requestPatience = 100 * time.Millisecond

	// minHandshake is the least time that a direct connection gets to prove the path alive.
	minHandshake = 100 * time.Millisecond
	// farHandshake is as much as it gets for distance alone.
	farHandshake = 400 * time.Millisecond

	goBetweensAtOnce = 3
)

// probeRounds are the waits for an answer. Further go-betweens are asked before each but the first.
var probeRounds = [...]time.Duration{50 * time.Millisecond, 250 * time.Millisecond, 250 * time.Millisecond, time.Second}

// probes is the channel of the messages below.
const probes Channel = 255

type probeKind uint8

// The kinds of probe. Their numbers are part of the wire format.
const (
	kindPing    probeKind = iota // node is on whose behalf it is sent, if anyone's
	kindPong                     // node is the ping's; via is the go-between of the sender's own path back
	kindPingFor                  // asks the receiver to ping node
	kindReached                  // node answered that ping
)

// On the wire a probe is its kind, and then its two ids as four big-endian bytes each.
type probe struct {
	kind      probeKind
	node, via member.ID
}

const probeSize = 9

// answer is a sign that a probed node is well.
type answer struct {
	pong bool      // it came on the link itself
	via  member.ID // a go-between that reaches the node
}

func (n *Network) sendProbe(to member.ID, p probe) {
	body := binary.BigEndian.AppendUint32([]byte{byte(p.kind)}, uint32(p.node))
	n.link(to).send(message{probes, binary.BigEndian.AppendUint32(body, uint32(p.via))}, 0, 0)
}

func (n *Network) receiveProbe(from member.ID, body []byte) {
	if len(body) < probeSize {
		return
	}
	node, via := member.ID(binary.BigEndian.Uint32(body[1:])), member.ID(binary.BigEndian.Uint32(body[5:]))
	switch kind := probeKind(body[0]); {
	case kind == kindPing:
		n.sendProbe(from, probe{kindPong, node, n.link(from).path().via})
	case kind == kindPong && node == member.None:
		n.link(from).answered(answer{true, via})
	case kind == kindPong && via == member.None: // a detour is one hop, so only a direct path is of use
		n.sendProbe(node, probe{kind: kindReached, node: from})
	case kind == kindPingFor && n.mayProbe(node, &n.congestion.relayed):
		n.sendProbe(node, probe{kind: kindPing, node: from})
	case kind == kindReached:
		n.link(node).answered(answer{via: from})
	}
}

func (l *link) answered(a answer) {
	select {
	case l.answers <- a:
	default: // nobody is probing
	}
}

// expect has the node probed unless it is heard from in time. It needs mu.
func (l *link) expect(within time.Duration) {
	due := time.Now().Add(within)
	if !l.due.IsZero() && l.due.Before(due) {
		return
	}
	l.due = due
	if l.overdue == nil {
		l.overdue = time.AfterFunc(within, func() {
			l.heard()
			l.suspect()
		})
	} else {
		l.overdue.Reset(within)
	}
}

// heard ends the wait that expect began.
func (l *link) heard() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.due.IsZero() {
		l.due = time.Time{}
		l.overdue.Stop()
	}
}

// takesDetours reports whether the link is between two members. Workers are many and may vanish at any
// time, so probing them would cost more than it saves.
func (l *link) takesDetours() bool {
	return l.id != l.net.self && l.net.roleOf(l.id) == member.RoleMember && l.net.self.Role() == member.RoleMember
}

// suspect probes the node, unless that is being done, and changes the path to it if it is dead.
func (l *link) suspect() {
	if !l.takesDetours() || !l.probing.CompareAndSwap(false, true) {
		return
	}
	l.net.spawn(func() {
		defer l.probing.Store(false)
		l.findPath()
	})
}

// findPath probes the node, and moves the link to the direct path or to a detour according to the answers.
func (l *link) findPath() {
	began, from := time.Now(), l.path()
	a, took, ok := l.probe()
	switch {
	case !ok:
		l.futile++
		l.reroute(from, member.None, began)
	case a.pong && a.via == member.None,
		a.pong && a.via == from.via,
		l.detourWorks(from.via, a.pong, 3*took):
		l.futile = 0
	default:
		// One lost packet or one large message can hold a pong up. A new connection is behind neither.
		_, worksDirectly := l.timeHandshake(l.net.ctx, member.None, max(l.fairHandshake(a.via), l.slowHandshake(a.via), 3*took))
		switch {
		case worksDirectly:
			l.reroute(from, member.None, began)
		case a.pong:
			l.reroute(from, a.via, time.Time{}) // the node's own detour brought the pong
		case !l.ponged():
			l.reroute(from, a.via, began)
		}
	}
}

func (l *link) noteHandshake(took time.Duration) {
	if quickest := l.quickest.Load(); quickest == 0 || int64(took) < quickest {
		l.quickest.Store(int64(took))
	}
}

// fairHandshake is the time in which a sound direct path gets through a handshake. A probe can't tell the distance,
// since its answer may be to an earlier ping. If only the other end has ever dialled, a go-between stands in for it.
func (l *link) fairHandshake(via member.ID) time.Duration {
	quickest := time.Duration(cmp.Or(l.quickest.Load(), l.net.link(via).quickest.Load()))
	return min(max(minHandshake, 2*quickest), farHandshake)
}

// detourWorks reports whether the node answers, and a go-between still reaches it. The two ends may
// have different go-betweens, and either one's answer may come first.
func (l *link) detourWorks(via member.ID, ponged bool, slack time.Duration) bool {
	if via == member.None {
		return false
	}
	l.net.sendProbe(via, probe{kind: kindPingFor, node: l.id})
	giveUp := time.After(probeRounds[1] + slack + l.net.lateness.slack())
	for reached := false; !reached || !ponged; {
		select {
		case a := <-l.answers:
			if a.pong {
				ponged = true
			} else if a.via == via {
				reached = true
			}
		case <-giveUp:
			return false
		case <-l.net.ctx.Done():
			return false
		}
	}
	return true
}

// probe returns the first answer, and how long after the latest round of pings it came.
func (l *link) probe() (a answer, took time.Duration, ok bool) {
	l.ponged() // what is there answers an earlier probe
	var asked []member.ID
	for round, wait := range probeRounds {
		sent := time.Now()
		l.net.sendProbe(l.id, probe{kind: kindPing})
		if round > 0 {
			for _, via := range l.goBetweens(asked) {
				asked = append(asked, via)
				goBetween := l.net.link(via)
				goBetween.wanted.Store(goBetween.writable() == nil)
				l.net.sendProbe(via, probe{kind: kindPingFor, node: l.id})
			}
		}
		select {
		case a = <-l.answers:
			return a, time.Since(sent), true
		case <-time.After(wait + l.net.lateness.slack()):
		case <-l.net.ctx.Done():
			return a, 0, false
		}
	}
	return a, 0, false
}

// ponged takes the answers that have come, and reports whether one shows that the path works.
func (l *link) ponged() (works bool) {
	for {
		select {
		case a := <-l.answers:
			if a.pong && a.via == member.None {
				works = true
			}
		default:
			return works
		}
	}
}

// goBetweens picks nodes on different third hosts, or with none left, on the hosts of the two ends.
func (l *link) goBetweens(asked []member.ID) []member.ID {
	self, _ := l.net.Member(l.net.self)
	target, _ := l.net.Member(l.id)
	if chosen := l.onHostsBut([]string{self.Host, target.Host}, asked); len(chosen) > 0 {
		return chosen
	}
	return l.onHostsBut(nil, asked)
}

// onHostsBut picks nodes on different hosts. A node asks the same ones about everybody, so that it
// needs few connections, and others only once those have been of no use.
func (l *link) onHostsBut(hosts []string, asked []member.ID) (chosen []member.ID) {
	n := l.net
	consider := func(m member.Member) {
		if m.ID != n.self && m.ID != l.id && !slices.Contains(hosts, m.Host) && !slices.Contains(asked, m.ID) && n.mayProbe(m.ID, &n.congestion.own) {
			chosen, hosts = append(chosen, m.ID), append(hosts, m.Host)
		}
	}
	if m, ok := n.Member(member.ID(n.lastGoBetween.Load())); ok {
		consider(m)
	}
	members := n.Members()
	for _, i := range rand.New(rand.NewPCG(uint64(n.self), l.futile)).Perm(len(members)) {
		consider(members[i])
		if len(chosen) == goBetweensAtOnce {
			break
		}
	}
	return chosen
}

// timeHandshake opens a new connection to the node, through a go-between if one is named. It reports how long
// that took, and whether it got through its handshake in time.
func (l *link) timeHandshake(ctx context.Context, via member.ID, within time.Duration) (time.Duration, bool) {
	ctx, cancel := context.WithTimeout(ctx, within+l.net.lateness.slack())
	defer cancel()
	began := time.Now()
	conn, err := l.net.open(ctx, l.id, via, protoTunnel)
	if err == nil {
		conn.NetConn().Close()
	}
	if err == nil && via == member.None {
		l.noteDial(began, nil)
	}
	return time.Since(began), err == nil
}
