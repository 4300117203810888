package raft

import (
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// event is a message from a peer, or a call to run on the node's own goroutine. The replica is
// nil while the node has none.
type event struct {
	from    member.ID
	via     member.ID // the relay, if any
	message *message
	call    func(*replica)
}

func (n *Node) receive(from member.ID, data []byte) {
	switch m := n.decode(from, data); {
	case m == nil:
	case m.Kind == kindHello && m.Stamp == 0: // it only keeps a connection open
	case m.Kind == kindRelay:
		n.passOn(from, m)
	case m.Kind == kindParcels:
		for _, p := range m.Parcels {
			n.unwrap(from, p)
		}
	case m.Kind == kindAck && m.Node != member.None:
		n.gather(m.Node, parcel{From: from, Data: data})
	default:
		n.post(event{from: from, message: m}, len(data))
	}
}

func (n *Node) decode(from member.ID, data []byte) *message {
	m, err := decodeMessage(data)
	if err != nil {
		n.log.Warn("dropped a message", "from", from, "error", err)
		return nil
	}
	return m
}

// post queues a peer's message for the node's goroutine, or drops it if that is not keeping up.
func (n *Node) post(e event, size int) {
	if !n.deaf.Load() && n.inbox.backlog() <= maxBacklog && e.from != n.self {
		n.inbox.put(e, size+entryOverhead)
	}
}

// call runs f on the node's goroutine, or with no replica if the node has stopped.
func (n *Node) call(size int, f func(*replica)) {
	if !n.inbox.put(event{call: f}, size) {
		go f(nil)
	}
}

// encode signs a message with the node's history.
func (n *Node) encode(m message) []byte {
	m.Lineage = *n.lineage.Load()
	return m.encode()
}

func (n *Node) send(to member.ID, m *message) {
	if to == n.self { // a relay's own ack
		n.receive(to, n.encode(*m))
		return
	}
	n.sendBytes(to, n.encode(*m))
}

func (n *Node) sendBytes(to member.ID, data []byte) {
	n.metrics.sentBytes.Add(float64(len(data)))
	n.net.Send(to, peer.Raft, data)
}

// broadcast sends m to every other member, or those that include accepts.
func (n *Node) broadcast(m *message, include func(member.ID) bool) {
	data := n.encode(*m)
	for _, to := range n.membership().Members {
		if to.ID == n.self {
			continue
		}
		if include == nil || include(to.ID) {
			n.sendBytes(to.ID, data)
		}
	}
}
