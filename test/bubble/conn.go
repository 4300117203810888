//go:build linux

package bubble

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// conn is one end of a connection.
//
// A write never waits, however much is unread. TLS holds a mutex while it writes, and simulated time stands still
// while any goroutine waits for a mutex, so a write that waited for the clock could stop the whole cluster.
type conn struct {
	network *network
	owner   *Process
	route   route // of what this end sends
	address netip.AddrPort
	peer    *conn

	inbox   []segment
	changed *sync.Cond
	alarm   *time.Timer // wakes the readers

	readBy, writeBy time.Time
	err             error // why this end is gone, or nil
	sentFIN         bool
	sentReset       bool

	ackTimeout   time.Duration
	unackedSince time.Time // zero unless data waits for an acknowledgement that the link drops
}

// segment is one write, or the end of the stream.
type segment struct {
	data []byte
	end  error // io.EOF for a FIN, and ECONNRESET for a reset
	sent time.Time
	due  time.Time // zero while the link blocks it
	lost bool      // its sender has to send it again
}

func (s segment) arrived() bool { return !s.due.IsZero() && !s.due.After(time.Now()) }

func (n *network) newConn(owner *Process, r route, address netip.AddrPort) *conn {
	c := &conn{network: n, owner: owner, route: r, address: address, changed: sync.NewCond(&n.mu)}
	n.conns[c] = struct{}{}
	return c
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.address) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.peer.address) }

func isPast(deadline time.Time) bool { return !deadline.IsZero() && !deadline.After(time.Now()) }

func (c *conn) Read(p []byte) (int, error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	for ; ; c.wait() {
		switch {
		case c.err != nil:
			return 0, failure("read", c.peer.address, c.err)
		case isPast(c.readBy):
			return 0, failure("read", c.peer.address, os.ErrDeadlineExceeded)
		case len(c.inbox) == 0 || !c.inbox[0].arrived():
		case c.inbox[0].end == nil:
			return c.take(p), nil
		case c.inbox[0].end == io.EOF: //nolint:errorlint // it is never wrapped
			return 0, io.EOF
		default:
			return 0, failure("read", c.peer.address, c.inbox[0].end)
		}
	}
}

func (c *conn) take(p []byte) (count int) {
	for count < len(p) && len(c.inbox) > 0 && c.inbox[0].end == nil && c.inbox[0].arrived() {
		next := &c.inbox[0]
		copied := copy(p[count:], next.data)
		count, next.data = count+copied, next.data[copied:]
		if len(next.data) == 0 {
			*next, c.inbox = segment{}, c.inbox[1:]
		}
	}
	return count
}

func (c *conn) wait() {
	c.setAlarm()
	c.changed.Wait()
}

// setAlarm has the readers woken when the next segment arrives, or their deadline passes.
func (c *conn) setAlarm() {
	at := c.readBy
	if len(c.inbox) > 0 {
		at = earlier(at, c.inbox[0].due)
	}
	switch {
	case at.IsZero():
	case c.alarm == nil:
		c.alarm = time.AfterFunc(time.Until(at), func() { c.locked(c.changed.Broadcast) })
	default:
		c.alarm.Reset(time.Until(at))
	}
}

// earlier takes the zero time for never.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() {
		return b
	}
	if b.IsZero() || a.Before(b) {
		return a
	}
	return b
}

func (c *conn) locked(do func()) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	do()
}

func (c *conn) Write(p []byte) (int, error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	switch {
	case c.err != nil:
		return 0, failure("write", c.peer.address, c.err)
	case isPast(c.writeBy):
		return 0, failure("write", c.peer.address, os.ErrDeadlineExceeded)
	case c.sentFIN || c.wasReset():
		return 0, failure("write", c.peer.address, syscall.EPIPE)
	case len(p) > 0:
		c.send(segment{data: bytes.Clone(p)})
		c.awaitAck()
	}
	return len(p), nil
}

func (c *conn) wasReset() bool { return c.peer.sentReset && c.inbox[len(c.inbox)-1].arrived() }

func (c *conn) send(s segment) {
	link := c.network.links[c.route]
	s.sent, s.lost = time.Now(), link.Dropped
	if !link.blocked() {
		resending := c.network.timeLost(c.route, len(s.data))
		s.due, s.lost = s.sent.Add(c.network.transit(c.route)+resending), resending >= firstResend
		if c.ackTimeout > 0 && resending >= c.ackTimeout {
			c.timeOutUnless(func() bool {
				return !slices.ContainsFunc(c.peer.inbox, func(o segment) bool { return o.sent.Equal(s.sent) && !o.arrived() })
			})
		}
	}
	if c.peer.err == nil || link.blocked() {
		c.peer.inbox = append(c.peer.inbox, s)
		c.peer.setAlarm()
	} else if s.end == nil {
		c.peer.reset()
	}
}

// reset answers data that has reached an end which is gone.
func (c *conn) reset() {
	if !c.sentReset && c.peer.err == nil {
		c.send(segment{end: syscall.ECONNRESET})
		c.sentReset = true
	}
}

// linkChanged lets through what a link has blocked, if that is open now.
func (c *conn) linkChanged() {
	if !c.dropsPackets() {
		c.unackedSince = time.Time{}
	}
	link := c.network.links[c.route.back()]
	if link.blocked() {
		return
	}
	first := true
	for i := range c.inbox {
		s := &c.inbox[i]
		if !s.due.IsZero() {
			if s.lost && link.Loss == 0 { // the next try gets through
				s.due = earlier(s.due, nextResend(s.sent).Add(c.network.transit(c.route.back())))
			}
			continue
		}
		resent := time.Now()
		if s.lost && first { // the rest follow it at once
			resent, first = nextResend(s.sent), false
		}
		s.due = resent.Add(c.network.transit(c.route.back()))
	}
	c.setAlarm()
	if c.err != nil && len(c.inbox) > 0 {
		c.inbox = nil
		c.reset()
	}
}

func nextResend(sent time.Time) time.Time {
	for wait := firstResend; sent.Before(time.Now()); wait *= 2 {
		sent = sent.Add(wait)
	}
	return sent
}

func (c *conn) dropsPackets() bool {
	return c.network.links[c.route].Dropped || c.network.links[c.route.back()].Dropped
}

// awaitAck gives the connection up if a link drops the data or its acknowledgement for too long. The other end is not told.
func (c *conn) awaitAck() {
	if !c.dropsPackets() || !c.unackedSince.IsZero() {
		return
	}
	since := time.Now()
	c.unackedSince = since
	if c.ackTimeout > 0 {
		c.timeOutUnless(func() bool { return !c.unackedSince.Equal(since) })
	}
}

func (c *conn) timeOutUnless(acknowledged func() bool) {
	time.AfterFunc(c.ackTimeout, func() {
		c.locked(func() {
			if !acknowledged() {
				c.abandon()
			}
		})
	})
}

// abandon ends this end without a word, and with it what it has not got through.
func (c *conn) abandon() {
	for i, s := range c.peer.inbox {
		if s.lost && !s.arrived() {
			c.peer.inbox, c.sentReset = c.peer.inbox[:i], false
			break
		}
	}
	c.end(syscall.ETIMEDOUT)
}

// SetAckTimeout is TCP_USER_TIMEOUT.
func (c *conn) SetAckTimeout(timeout time.Duration) { c.locked(func() { c.ackTimeout = timeout }) }

// UnansweredFor reports whether data has gone without an acknowledgement for so long.
func (c *conn) UnansweredFor(long time.Duration) (unanswered bool) {
	c.locked(func() { unanswered = !c.unackedSince.IsZero() && time.Since(c.unackedSince) >= long })
	return unanswered
}

// CloseWrite sends a FIN.
func (c *conn) CloseWrite() error {
	c.locked(c.finish)
	return nil
}

func (c *conn) finish() {
	if !c.sentFIN && c.err == nil {
		c.sentFIN = true
		c.send(segment{end: io.EOF})
	}
}

func (c *conn) Close() error {
	c.locked(c.close)
	return nil
}

func (c *conn) close() {
	c.finish()
	c.end(net.ErrClosed)
}

func (c *conn) end(why error) {
	c.err, c.inbox = why, nil
	c.changed.Broadcast()
	if c.peer.err != nil { // until then it may have to answer with a reset
		delete(c.network.conns, c)
		delete(c.network.conns, c.peer)
	}
}

func (c *conn) SetDeadline(at time.Time) error {
	_ = c.SetWriteDeadline(at) // it never fails
	return c.SetReadDeadline(at)
}

func (c *conn) SetReadDeadline(at time.Time) error {
	c.locked(func() {
		c.readBy = at
		if isPast(at) {
			c.changed.Broadcast()
		} else {
			c.setAlarm()
		}
	})
	return nil
}

func (c *conn) SetWriteDeadline(at time.Time) error {
	c.locked(func() { c.writeBy = at })
	return nil
}
