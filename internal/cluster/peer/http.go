package peer

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

const (
	maxIdleConns        = 1024
	maxIdleConnsPerPeer = 16
	// The caller closes an idle connection first, so that no request races the server's close.
	clientIdleTimeout = 10 * time.Minute
	serverIdleTimeout = 2 * clientIdleTimeout
	httpBufferSize    = 1 << 10 // holds the headers; bodies bypass it
)

// calls is the HTTP side of a Network. It is also the net.Listener of its own server, fed
// with connections that have been authenticated already.
type calls struct {
	net      *Network
	mux      *http.ServeMux
	server   *http.Server
	client   *http.Transport
	admitted chan net.Conn
	closed   chan struct{}
	once     sync.Once
}

type callerKey struct{}

// callConn hides TLS from net/http, which would refuse our protocol's name.
type callConn struct {
	net.Conn
	socket *socket
	peer   member.ID
}

func newCallConn(conn *tls.Conn, peer member.ID) callConn {
	return callConn{conn, conn.NetConn().(*socket), peer}
}

func (c callConn) Write(p []byte) (int, error) {
	if len(p) <= tlsRecord {
		return c.Conn.Write(p)
	}
	return c.socket.gather(func() (int, error) { return c.Conn.Write(p) })
}

// ReadFrom is how net/http sends a request's body.
func (c callConn) ReadFrom(r io.Reader) (int64, error) {
	n, err := c.socket.gather(func() (int, error) {
		n, err := io.Copy(c.Conn, r)
		return int(n), err
	})
	return int64(n), err
}

// Close skips TLS's goodbye, which may wait on a dead peer. HTTP marks the end of a body itself.
func (c callConn) Close() error { return c.socket.Close() }

func newCalls(n *Network) *calls {
	c := &calls{net: n, mux: http.NewServeMux(), admitted: make(chan net.Conn), closed: make(chan struct{})}
	c.server = &http.Server{
		Handler:     http.HandlerFunc(n.serveHTTP),
		IdleTimeout: serverIdleTimeout,
		ErrorLog:    slog.NewLogLogger(n.log.Handler(), slog.LevelWarn),
		BaseContext: func(net.Listener) context.Context { return n.ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, callerKey{}, conn.(callConn).peer)
		},
	}
	c.client = &http.Transport{
		DialContext:         c.dial,
		MaxIdleConns:        maxIdleConns,
		MaxIdleConnsPerHost: maxIdleConnsPerPeer,
		IdleConnTimeout:     clientIdleTimeout,
		DisableCompression:  true,
		ReadBufferSize:      httpBufferSize,
		WriteBufferSize:     httpBufferSize,
	}
	return c
}

// dial takes an address whose host is a node's id.
func (c *calls) dial(ctx context.Context, _, addr string) (net.Conn, error) {
	host, _, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	id, err := member.ParseID(host)
	if err != nil {
		return nil, err
	}
	conn, err := c.net.link(id).dial(ctx, protoHTTP)
	if err != nil {
		return nil, err
	}
	return newCallConn(conn, id), nil
}

func (c *calls) serve() { _ = c.server.Serve(c) } // ends only when closed

func (c *calls) close() {
	c.server.Close()
	c.client.CloseIdleConnections()
}

func (c *calls) admit(conn *tls.Conn, from member.ID) error {
	select {
	case c.admitted <- newCallConn(conn, from):
		return nil
	case <-c.net.ctx.Done():
		return c.net.ctx.Err()
	}
}

func (c *calls) Accept() (net.Conn, error) {
	select {
	case conn := <-c.admitted:
		return conn, nil
	case <-c.closed:
		return nil, net.ErrClosed
	}
}

func (c *calls) Close() error {
	c.once.Do(func() { close(c.closed) })
	return nil
}

func (c *calls) Addr() net.Addr { return c.net.listener.Addr() }

// Mux routes the requests of other nodes. Routes may be added at any time.
func (n *Network) Mux() *http.ServeMux { return n.calls.mux }

// Caller is who made a request to the Mux. It is None for a caller with no certificate.
func Caller(r *http.Request) member.ID {
	id, _ := r.Context().Value(callerKey{}).(member.ID)
	return id
}
