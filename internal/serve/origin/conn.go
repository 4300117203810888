package origin

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/quiet"
)

const (
	// joinFrom is the size of body from which it is worth joining to its header.
	joinFrom = 16 << 10

	// All connections share unsentBudget for what the kernel has taken from them and not yet sent.
	// Left alone, it would take megabytes from each slow one.
	unsentBudget = 32 << 20
	leastUnsent  = 32 << 10
)

// conn is a viewer's connection. It can join a write to the next: net/http sends a header apart
// from a large body, which costs a packet and wakes the client for nothing.
type conn struct {
	*net.TCPConn
	open      *atomic.Int64 // counts the server's connections
	unsent    int           // the limit that the socket has
	stall     time.Duration // likewise, if it is over stallTimeout
	joining   bool          // the next write is to be held
	held      []byte
	fromFront atomic.Bool
	handoverState
}

type connKey struct{}

func withConn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, c)
}

func (c *conn) Read(p []byte) (n int, err error) {
	n = c.readInherited(p)
	if n == 0 {
		n, err = quiet.Read(c.TCPConn, p)
	}
	if n > 0 {
		c.noteRead()
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	c.takeShare()
	c.noteSending()
	if c.joining {
		c.joining, c.held = false, append([]byte(nil), p...)
		return len(p), nil
	}
	held := c.held
	c.held = nil
	n, err := c.writeBoth(held, p)
	if n > 0 {
		c.noteSent()
	}
	if err != nil && c.isDiverted() {
		err = c.keep(slices.Concat(held, p)[n:], err)
	}
	if err != nil {
		return max(0, n-len(held)), err
	}
	return len(p), nil
}

func (c *conn) writeBoth(held, p []byte) (int, error) {
	if len(held) == 0 {
		return quiet.Write(c.TCPConn, p)
	}
	both := net.Buffers{held, p}
	n, err := both.WriteTo(c.TCPConn)
	return int(n), err
}

// SetWriteDeadline keeps the kernel from giving up on the client any sooner.
func (c *conn) SetWriteDeadline(at time.Time) error {
	if left := time.Until(at); left > max(stallTimeout, c.stall) {
		c.stall = left + time.Second
		limitStall(c.TCPConn, c.stall)
	}
	return c.setDeadline(c.TCPConn.SetWriteDeadline, at)
}

// takeShare keeps the socket within a factor of two of its share of unsentBudget.
func (c *conn) takeShare() {
	if share := max(leastUnsent, unsentBudget/int(max(1, c.open.Load()))); share >= 2*c.unsent || 2*share <= c.unsent {
		c.unsent = share
		limitUnsent(c.TCPConn, share)
	}
}

// ReadFrom sends a payload straight from where its bytes are, where the system can.
func (c *conn) ReadFrom(r io.Reader) (int64, error) {
	var sent int64
	if section, ok := r.(*io.SectionReader); ok && sendsDirectly {
		outer, start, size := section.Outer()
		if p, ok := outer.(*payload); ok && start+size == p.size {
			done, _ := section.Seek(0, io.SeekCurrent) // can't fail
			var err error
			sent, err = p.from(start+done, c.sendParcel)
			if err == nil || !c.isDiverted() {
				return sent, err
			}
			_, _ = section.Seek(sent, io.SeekCurrent) // Write keeps the rest
		}
	}
	copied, err := io.Copy(struct{ io.Writer }{c}, r)
	return sent + copied, err
}

// writeBody sends a whole body. It reports no error: a viewer that has gone needs no telling, and
// net/http closes the connection of a reply that is short.
func writeBody(w http.ResponseWriter, r *http.Request, b body) {
	if b.size() < joinFrom && b.bytes == nil { // in one write with its header
		small := make([]byte, b.size())
		if _, err := io.ReadFull(b.reader(), small); err != nil {
			return
		}
		b = body{bytes: small}
	}
	if c, ok := plainConn(r); ok && b.size() >= joinFrom {
		c.joining = true
		_ = http.NewResponseController(w).Flush()
		c.joining = false
	}
	if b.bytes == nil {
		_, _ = io.Copy(w, b.reader())
	} else {
		_, _ = w.Write(b.bytes)
	}
}
