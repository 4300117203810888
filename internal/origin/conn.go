package origin

import (
	"context"
	"net"
	"net/http"
)

// joinFrom is the size of body from which its reply is sent in one system call.
const joinFrom = 16 << 10

// conn is a connection that can join two writes. net/http sends the header and the first 4 kB
// of a body apart from the rest, which costs a packet and wakes the client for nothing.
type conn struct {
	*net.TCPConn
	joining bool
	held    []byte
}

type connKey struct{}

func withConn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, c)
}

func (c *conn) Write(p []byte) (int, error) {
	switch {
	case c.joining:
		c.joining, c.held = false, append([]byte(nil), p...)
		return len(p), nil
	case c.held == nil:
		return c.TCPConn.Write(p)
	}
	held, both := len(c.held), net.Buffers{c.held, p}
	c.held = nil
	n, err := both.WriteTo(c.TCPConn)
	return max(0, int(n)-held), err
}

// writeBody sends a whole body. It reports no error: a viewer that has gone needs no telling.
func writeBody(w http.ResponseWriter, r *http.Request, body []byte) {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok || len(body) < joinFrom {
		_, _ = w.Write(body)
		return
	}
	c.joining = true
	_, _ = w.Write(body)
	if c.joining = false; c.held != nil { // no second write came
		_, _ = c.Write(nil)
	}
}
