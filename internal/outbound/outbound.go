// Package outbound makes the transports by which a node calls other systems.
//
// An open connection can go silent, as when a balancer or a NAT is replaced, while new ones work. Go's default
// transport goes on using it: one of HTTP/2 until the kernel gives up after a quarter of an hour, and a pool of
// HTTP/1 until each connection has cost a request its whole timeout.
package outbound

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/tcp"
)

const (
	// pingAfter is how long a connection of HTTP/2 may be silent before it gets a ping, and again before it is closed.
	pingAfter   = 5 * time.Second
	dialTimeout = 30 * time.Second
)

// Transport is an http.Transport that leaves dead connections.
type Transport struct{ *http.Transport }

// Shared serves callers that need no settings of their own.
var Shared = New()

// New gives a transport with Go's defaults, which the caller may change before its first use.
func New() Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = Dial
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter}
	return Transport{transport}
}

// Dial opens a connection that discards its unsent bytes when it closes. Otherwise the kernel goes on sending a request
// that was given up, for minutes, and it may arrive after a later one.
func Dial(ctx context.Context, _, address string) (net.Conn, error) {
	conn, err := tcp.Default.Dial(ctx, &net.Dialer{Timeout: dialTimeout}, address)
	if socket, ok := conn.(*net.TCPConn); ok {
		_ = socket.SetLinger(0) // it fails only if the connection has, which its first use shows
	}
	return conn, err
}

// RoundTrip drops the idle connections when a request times out, since they may be as dead as its own.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil && errors.Is(request.Context().Err(), context.DeadlineExceeded) {
		t.CloseIdleConnections()
	}
	return response, err
}
