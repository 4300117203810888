package raft

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// The leader may reach its followers in groups. It sends an append once to a
// group's relay, which passes it on and gathers the acks. A relay keeps no state that matters: to
// both ends it is one more link that may lose messages.
const (
	// A group has the nodes of one host, within these bounds.
	minGroup = 8
	maxGroup = 32
	// gatherFor is how long a relay holds an ack for others to join it.
	gatherFor = 2 * time.Millisecond
	// A follower that has answered nothing from the last relayPatience is reached directly for directFor,
	// well before it would give the leader up.
	relayPatience = 300 * time.Millisecond
	directFor     = time.Second
)

// logPace is how fast a leader's log grows.
type logPace struct {
	measuredAt time.Time
	written    int
	isFast     bool
}

// measurePace runs with each review, and measures over a second or so.
func (l *leader) measurePace() {
	p, written := &l.pace, l.tail.written()
	elapsed := l.now.Sub(p.measuredAt)
	if elapsed < time.Second {
		return
	}
	toSend := float64((written-p.written)*len(l.line)) / elapsed.Seconds()
	limit := float64(l.limits.fastLog)
	if p.isFast { // a new relay has to connect to its group
		limit /= 2
	}
	p.measuredAt, p.written = l.now, written
	p.isFast = !l.small() && toSend >= limit
}

// parcel is a message inside another, and the node that wrote it.
type parcel struct {
	_    struct{} `cbor:",toarray"`
	From member.ID
	Data []byte
}

// group is some followers that share a relay.
type group struct {
	followers []*follower
	host      string    // empty if they are on several
	relay     *follower // nil while there is none
}

// regroup splits the followers into groups, in an order that keeps relays the same across terms.
func (l *leader) regroup() {
	members := slices.Clone(l.membership().Members)
	slices.SortStableFunc(members, func(a, b member.Member) int { return cmp.Compare(a.Host, b.Host) })
	l.groups = nil
	for i, m := range members {
		if m.ID == l.self {
			continue
		}
		size := maxGroup
		if len(l.groups) > 0 {
			size = len(l.groups[len(l.groups)-1].followers)
		}
		nextHost := len(l.groups) > 0 && size >= minGroup && m.Host != members[i-1].Host
		if size == maxGroup || nextHost {
			l.groups = append(l.groups, &group{host: m.Host})
		}
		g := l.groups[len(l.groups)-1]
		g.followers = append(g.followers, l.followers[m.ID])
		if m.Host != g.host {
			g.host = ""
		}
	}
}

// reroute decides who is reached through a relay, and through which. The extra hop pays if it
// saves crossings of the network, or if the leader would otherwise be the bottleneck.
func (l *leader) reroute() {
	l.measurePace()
	own, _ := l.builtFor.find(l.self)
	for _, g := range l.groups {
		elsewhere := len(g.followers) >= minGroup && g.host != "" && g.host != l.builtFor.Members[own].Host
		if !elsewhere && len(l.line) < l.limits.relayFrom && !l.pace.isFast {
			g.relay = nil
			continue
		}
		for _, f := range g.followers {
			if l.now.Sub(l.timeOf(f.stamp)) <= relayPatience || l.now.Before(f.bulkUntil) {
				continue
			}
			if l.now.After(f.directUntil) {
				f.sentAt, l.sendAt = time.Time{}, l.now
			}
			f.directUntil = l.now.Add(directFor)
		}
		// A relay that was merely slow is kept, since a new one has to connect to the whole group.
		if g.relay != nil && l.now.Sub(g.relay.heardAt) < directFor {
			continue
		}
		g.relay = nil
		if i := slices.IndexFunc(g.followers, func(f *follower) bool { return l.now.After(f.directUntil) }); i >= 0 {
			g.relay = g.followers[i]
		}
	}
}

func (g *group) direct(f *follower, now time.Time) bool {
	return g.relay == nil || now.Before(f.directUntil) || now.Before(g.relay.directUntil)
}

// relay is a node's part in passing messages on. It runs on the network's goroutines, so that it
// works whatever the node itself is busy with.
type relay struct {
	relayMu  sync.Mutex
	gathered []parcel
	forNode  member.ID
	awaited  int // acks that the appends passed on have yet to bring
	flushing *time.Timer
}

// passOn delivers a leader's append to the nodes that it names.
func (n *Node) passOn(leader member.ID, m *message) {
	n.relayMu.Lock()
	n.awaited = min(n.awaited+len(m.Nodes), maxGroup)
	n.relayMu.Unlock()
	for _, p := range m.Parcels {
		p.From = leader
		data := (&message{Kind: kindParcels, Parcels: []parcel{p}}).encode()
		for _, id := range m.Nodes {
			if id != n.self {
				n.sendBytes(id, data)
			}
		}
		if slices.Contains(m.Nodes, n.self) {
			n.unwrap(n.self, p)
		}
	}
}

func (n *Node) unwrap(via member.ID, p parcel) {
	m := n.decode(p.From, p.Data)
	if m == nil {
		return
	}
	if m.Kind == kindAppend || m.Kind == kindAck {
		n.post(event{from: p.From, via: via, message: m}, len(p.Data))
	}
}

// gather holds an ack that is meant for a leader.
func (n *Node) gather(leader member.ID, ack parcel) {
	n.relayMu.Lock()
	defer n.relayMu.Unlock()
	if leader != n.forNode {
		n.flushAcks()
		n.forNode = leader
	}
	n.gathered, n.awaited = append(n.gathered, ack), max(n.awaited-1, 0)
	if n.awaited == 0 {
		n.flushAcks()
	} else if n.flushing == nil {
		n.flushing = time.AfterFunc(gatherFor, func() {
			n.relayMu.Lock()
			defer n.relayMu.Unlock()
			n.flushAcks()
		})
	}
}

func (n *Node) flushAcks() {
	if n.flushing != nil {
		n.flushing.Stop()
	}
	if len(n.gathered) > 0 {
		n.sendBytes(n.forNode, (&message{Kind: kindParcels, Parcels: n.gathered}).encode())
	}
	n.gathered, n.flushing = n.gathered[:0], nil
}
