package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Channel says which part of a node a message is for.
type Channel uint8

// The channels. Their numbers are part of the wire format.
const (
	Raft    Channel = iota
	Uplink          // to the coordinator
	Orders          // to a worker
	Answers         // to an origin
)

// MaxMessage is the size of the largest message that Send carries.
const MaxMessage = 64 << 20

type handler func(from member.ID, msg []byte)

// Send queues a message and returns at once. Messages to one node, this one included, arrive
// in order and at most once, but are dropped when the node is out of reach or far behind.
// msg may go to many nodes, and must not be modified afterwards.
func (n *Network) Send(to member.ID, ch Channel, msg []byte) { n.send(to, ch, msg, 0, sendPatience) }

// SendSoon is Send for a message that can wait a little to share a packet with the next. The wait
// grows with the cluster, as does the traffic of a node that all others talk to.
func (n *Network) SendSoon(to member.ID, ch Channel, msg []byte) { n.SendWithin(to, ch, msg, 0) }

// SendWithin is SendSoon for a message that can wait for some time, if that is longer.
func (n *Network) SendWithin(to member.ID, ch Channel, msg []byte, wait time.Duration) {
	usual := min(maxLinger, time.Duration(len(n.Members()))*lingerPerMember)
	n.send(to, ch, msg, max(usual, wait), soonPatience)
}

const (
	lingerPerMember = 100 * time.Microsecond
	maxLinger       = 100 * time.Millisecond
)

func (n *Network) send(to member.ID, ch Channel, msg []byte, within, patience time.Duration) {
	if len(msg) > MaxMessage {
		n.log.Error("dropped an oversized message", "to", to, "channel", ch, "bytes", len(msg))
		return
	}
	if l := n.linkIfReachable(to); l != nil {
		l.send(message{ch, msg}, within, patience)
	}
}

// Connections counts those that have carried messages to and from a node. When it grows, some may have been lost.
// For a worker it may grow by more than one, and is zero while there is no connection.
func (n *Network) Connections(with member.ID) uint64 {
	l := n.linkIfReachable(with)
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.opened
}

// Handle sets the function that receives a channel's messages; until then they are dropped.
// It runs on the reader of the sender's connection, so it must not block, and it runs
// concurrently for different senders. It owns msg.
func (n *Network) Handle(ch Channel, handle func(from member.ID, msg []byte)) {
	n.handlers[ch].Store((*handler)(&handle))
}

func (n *Network) deliver(from member.ID, m message) {
	if !n.admitsMessage(from, m.channel) {
		return
	}
	if handle := n.handlers[m.channel].Load(); handle != nil && *handle != nil {
		(*handle)(from, m.body)
	}
}

// On the wire a message is its channel, its length as four big-endian bytes, and its body.
type message struct {
	channel Channel
	body    []byte
}

const (
	headerSize      = 5
	writeBufferSize = 16 << 10 // one TLS record
)

// writeBuffers are shared, since a node has many connections and few of them are writing.
var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferSize) }}

func writeMessages(to io.Writer, batch []message) error {
	w := writeBuffers.Get().(*bufio.Writer)
	w.Reset(to)
	for _, m := range batch { // w keeps its first error for Flush
		header := append(w.AvailableBuffer(), byte(m.channel))
		_, _ = w.Write(binary.BigEndian.AppendUint32(header, uint32(len(m.body))))
		_, _ = w.Write(m.body)
	}
	err := w.Flush()
	w.Reset(nil)
	writeBuffers.Put(w)
	return err
}

// readMessage needs no buffer of its own, because TLS holds the rest of a record.
func readMessage(r io.Reader, header *[headerSize]byte) (message, error) {
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return message{}, err
	}
	size := binary.BigEndian.Uint32(header[1:])
	if size > MaxMessage {
		return message{}, fmt.Errorf("a message of %d bytes is over the limit of %d", size, MaxMessage)
	}
	m := message{Channel(header[0]), make([]byte, size)}
	_, err := io.ReadFull(r, m.body)
	return m, err
}
