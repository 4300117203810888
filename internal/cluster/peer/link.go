package peer

import (
	"cmp"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

const (
	maxQueuedBytes    = 2 * MaxMessage
	maxQueuedMessages = 1 << 16

	minRedial = 20 * time.Millisecond
	maxRedial = 250 * time.Millisecond

	// crossedDials is how young a connection must be for a second one from the same peer
	// to mean that both ends dialled at once, rather than that the peer has lost the first.
	crossedDials = time.Second

	// A stream that is silent from one check to the next is idle. Up to spareStreams of
	// them are kept for maxIdleChecks; an election alone can open one to every node.
	idleCheck     = 15 * time.Second
	maxIdleChecks = 20
	spareStreams  = 32
)

// link carries messages between this node and one other.
//
// Either end may dial, and both then write on that stream. An end changes streams only when
// its own is gone, so two that dial at once keep one each and lose nothing. A goroutine
// writes only while messages are queued: an idle link costs its streams' readers and no more.
type link struct {
	net *Network
	id  member.ID
	way atomic.Pointer[path]

	probing  atomic.Bool
	answers  chan answer
	quickest atomic.Int64 // the time.Duration of the quickest direct handshake, or 0
	futile   uint64       // probes in a row that got no answer; the probing goroutine's own
	wanted   atomic.Bool  // as a go-between, since the last direct dial ended

	mu          sync.Mutex
	queue       []message
	queuedBytes int
	draining    bool
	linger      *time.Timer // set while the queue waits for company
	lingerEnds  time.Time
	current     *stream // the one to write on, or nil
	streams     []*stream
	opened      uint64    // streams so far
	due         time.Time // when the node should have been heard from, if it should
	overdue     *time.Timer

	redial time.Duration // the wait after the next failure; the draining goroutine's own

	delivering sync.Mutex
	newest     uint64 // serial of the newest stream that has delivered
}

func (n *Network) link(id member.ID) *link {
	n.mu.RLock()
	l := n.links[id]
	n.mu.RUnlock()
	if l != nil {
		return l
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.links[id] == nil {
		l = &link{net: n, id: id, answers: make(chan answer, 2*goBetweensAtOnce)}
		l.way.Store(n.newPath(member.None, 0))
		n.links[id] = l
	}
	return n.links[id]
}

// send writes a message within the first time. If patience is set, the node should answer in that.
func (l *link) send(m message, within, patience time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if patience > 0 && l.takesDetours() {
		l.expect(within + patience + l.net.lateness.slack())
	}
	if len(l.queue) >= maxQueuedMessages || l.queuedBytes+len(m.body) > maxQueuedBytes {
		return
	}
	l.queue = append(l.queue, m)
	l.queuedBytes += len(m.body)
	switch {
	case l.draining:
	case within == 0:
		l.startDraining()
	case l.linger == nil:
		l.lingerEnds = lingerEnd(within)
		l.linger = time.AfterFunc(time.Until(l.lingerEnds), func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.startDraining()
		})
	case time.Until(l.lingerEnds) > within:
		l.lingerEnds = lingerEnd(within)
		l.linger.Reset(time.Until(l.lingerEnds))
	}
}

// lingerEnd shortens a long wait so that it ends with those of other links. To wake a thread for each costs more
// than its write.
func lingerEnd(within time.Duration) time.Time {
	const step = 20 * time.Millisecond
	end := time.Now().Add(within)
	if within < maxLinger {
		return end
	}
	return end.Add(-time.Duration(end.UnixNano()) % step)
}

func (l *link) startDraining() {
	if l.linger != nil {
		l.linger.Stop()
		l.linger = nil
	}
	if !l.draining {
		l.draining = true
		l.net.spawn(l.drain)
	}
}

func (l *link) drain() {
	for batch := l.take(); len(batch) > 0; batch = l.take() {
		if err := l.write(batch); err != nil {
			l.net.log.Debug("dropped messages", "to", l.id, "count", len(batch), "error", err)
			l.redial = min(max(2*l.redial, minRedial), maxRedial)
			l.awaitRedial()
		} else {
			l.redial = 0
		}
	}
}

// take empties the queue. The draining goroutine must end if it gets nothing.
func (l *link) take() []message {
	l.mu.Lock()
	defer l.mu.Unlock()
	batch := l.queue
	l.queue, l.queuedBytes = nil, 0
	if l.net.ctx.Err() != nil {
		batch = nil
	}
	l.draining = len(batch) > 0
	return batch
}

// awaitRedial spaces out dials, but ends early if the peer connects first.
func (l *link) awaitRedial() {
	for waited := time.Duration(0); waited < l.redial && l.writable() == nil && l.net.ctx.Err() == nil; waited += minRedial {
		time.Sleep(minRedial)
	}
}

func (l *link) writable() *stream {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current
}

func (l *link) write(batch []message) error {
	if l.id == l.net.self {
		for _, m := range batch {
			l.net.deliver(l.id, message{m.channel, slices.Clone(m.body)})
		}
		return nil
	}
	s, err := l.connect()
	if err != nil {
		return err
	}
	err = s.write(batch)
	if errors.Is(err, errRetired) { // nothing was written
		s, err = l.connect()
		if err == nil {
			err = s.write(batch)
		}
	}
	return err
}

func (l *link) connect() (*stream, error) {
	if s := l.writable(); s != nil {
		return s, nil
	}
	conn, err := l.dial(l.net.ctx, protoMessages)
	if err == nil {
		l.attach(conn, true)
	}
	if s := l.writable(); s != nil { // the peer's dial may have worked though ours did not
		return s, nil
	}
	return nil, cmp.Or(err, net.ErrClosed)
}

// attach starts to read from a new connection, and to write on it if there is no better one.
func (l *link) attach(conn *tls.Conn, dialled bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.opened++
	s := &stream{link: l, conn: conn, serial: l.opened, born: time.Now()}
	if !l.net.spawn(s.read) {
		s.abort()
		return
	}
	l.streams = append(l.streams, s)
	switch old := l.current; {
	case old == nil:
		l.current = s
	case !dialled && time.Since(old.born) > crossedDials:
		l.current = s
		l.net.spawn(old.retire)
	}
}

// stopWriting makes sure that s is not picked for another write.
func (l *link) stopWriting(s *stream) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == s {
		l.current = nil
	}
}

func (l *link) forget(s *stream) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.streams = slices.DeleteFunc(l.streams, func(other *stream) bool { return other == s })
}

// deliver hands a message over, unless the peer has been heard on a newer stream already.
func (l *link) deliver(from *stream, m message) bool {
	l.delivering.Lock()
	defer l.delivering.Unlock()
	if from.serial < l.newest {
		return false
	}
	l.newest = from.serial
	l.heard()
	l.net.deliver(l.id, m)
	return true
}

func (n *Network) streams() (all []*stream) {
	n.mu.RLock()
	links := slices.Collect(maps.Values(n.links))
	n.mu.RUnlock()
	for _, l := range links {
		l.mu.Lock()
		all = append(all, l.streams...)
		l.mu.Unlock()
	}
	return all
}

func (n *Network) retireIdle() {
	ticker := time.NewTicker(idleCheck)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			n.checkIdle()
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Network) checkIdle() {
	spare := 0
	for _, s := range n.streams() {
		idle := s.idleChecks.Add(1) - 1
		if idle == 0 {
			continue
		}
		spare++
		if spare > spareStreams || idle >= maxIdleChecks {
			n.spawn(s.retire)
		}
	}
}
