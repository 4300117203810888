package peer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A tunnel carries one connection through a go-between, when the direct link is dead. The caller
// sends the id of the node that it wants and the connection's ack timeout in milliseconds, as four
// big-endian bytes each. The go-between dials that node's address from its own book, never through
// a further tunnel, answers with one byte, and then copies bytes both ways. TLS runs end to end
// inside.
const (
	tunnelRequestSize = 8

	tunnelOpen    = 0
	tunnelRefused = 1 // the host answers, but the node is not running
	tunnelFailed  = 2

	maxTunnels = 1024 // through one node
)

var errNoTunnel = errors.New("the go-between can't reach it either")

// tunnel is the caller's end.
type tunnel struct{ *tls.Conn }

// Close skips TLS's goodbye, which may wait on a dead peer.
func (t tunnel) Close() error { return t.NetConn().Close() }

// openTunnel returns ECONNREFUSED only if that is what the go-between got.
func (n *Network) openTunnel(ctx context.Context, via, to member.ID, ackTimeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var conn *tls.Conn
	raw, err := n.reach(ctx, via, member.None, ackTimeout)
	if err == nil {
		conn, err = secure(ctx, n.tlsConfig(), raw, via, protoTunnel)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s is out of reach", errNoTunnel, via)
	}
	return requestTunnel(ctx, conn, via, to, ackTimeout)
}

// requestTunnel closes the connection to the go-between if it fails.
func requestTunnel(ctx context.Context, conn *tls.Conn, via, to member.ID, ackTimeout time.Duration) (net.Conn, error) {
	raw := conn.NetConn()
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	request := binary.BigEndian.AppendUint32(nil, uint32(to))
	answer := []byte{tunnelFailed}
	if _, err := conn.Write(binary.BigEndian.AppendUint32(request, uint32(ackTimeout.Milliseconds()))); err == nil {
		_, _ = io.ReadFull(conn, answer) // no answer is a failure
	}
	if stop() && answer[0] == tunnelOpen {
		return tunnel{conn}, nil
	}
	raw.Close()
	if answer[0] == tunnelRefused {
		return nil, fmt.Errorf("through %s: %w", via, syscall.ECONNREFUSED)
	}
	return nil, errNoTunnel
}

// goBetween serves one tunnel until either end closes it. The caller closes conn.
func (n *Network) goBetween(conn *tls.Conn) {
	defer context.AfterFunc(n.ctx, func() { conn.NetConn().Close() })()
	tunnels := n.tunnels.Add(1)
	defer n.tunnels.Add(-1)

	var request [tunnelRequestSize]byte
	_ = conn.SetReadDeadline(time.Now().Add(handshakeTimeout)) // if this fails, so does the read
	if _, err := io.ReadFull(conn, request[:]); err != nil {
		return
	}
	_ = conn.SetReadDeadline(time.Time{})
	to, known := n.Member(member.ID(binary.BigEndian.Uint32(request[:])))
	if !known || to.ID == n.self || tunnels > maxTunnels {
		return
	}
	onward, err := n.dialTCP(n.ctx, to)
	if errors.Is(err, syscall.ECONNREFUSED) {
		_, _ = conn.Write([]byte{tunnelRefused})
	}
	if err != nil {
		return
	}
	defer onward.Close()
	defer context.AfterFunc(n.ctx, func() { onward.Close() })()
	ackTimeout := time.Duration(binary.BigEndian.Uint32(request[4:])) * time.Millisecond
	setAckTimeout(conn.NetConn().(*socket).Conn, ackTimeout)
	setAckTimeout(onward, ackTimeout)
	if _, err := conn.Write([]byte{tunnelOpen}); err != nil {
		return
	}
	n.running.Go(func() {
		_, _ = io.Copy(onward, conn)
		onward.Close()
	})
	_, _ = io.Copy(conn, onward)
}
