package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/tcp"
)

// The protocols on the port, as ALPN names. The number is the wire format's version.
const (
	protoMessages = "wick-messages/1"
	protoTunnel   = "wick-tunnel/1"
	protoHTTP     = "wick-http/1"
)

const (
	// dialTimeout lets the kernel send two SYNs, a second apart. Starting over then finds
	// a healed network sooner than the kernel's own doubling would.
	dialTimeout      = 1500 * time.Millisecond
	handshakeTimeout = 10 * time.Second
	// keepAlive is long because 1,000 nodes have half a million connections, mostly silent.
	keepAlive   = 2 * time.Minute
	acceptRetry = 50 * time.Millisecond

	// A connection is dropped once the peer's kernel has left data unacknowledged for this long.
	// HTTP gets longer because a reader that is busy with its disk closes the window too.
	messageAckTimeout = 1500 * time.Millisecond
	httpAckTimeout    = 30 * time.Second
)

func dialTCP(ctx context.Context, to member.Member) (net.Conn, error) {
	return dialOn(tcp.Default)(ctx, to)
}

func dialOn(stack tcp.Stack) func(context.Context, member.Member) (net.Conn, error) {
	return func(ctx context.Context, to member.Member) (net.Conn, error) {
		return stack.Dial(ctx, &net.Dialer{Timeout: dialTimeout, KeepAlive: keepAlive}, to.PeerAddr)
	}
}

// open connects to a node, through a go-between if one is named, and checks that it is that node
// which answers.
func (n *Network) open(ctx context.Context, id, via member.ID, proto string) (*tls.Conn, error) {
	raw, err := n.reach(ctx, id, via, ackTimeoutFor(proto))
	if err != nil {
		return nil, err
	}
	conn, err := secure(ctx, n.tlsConfig(), raw, id, proto)
	if err != nil {
		return nil, err
	}
	if _, err := n.track(conn); err != nil {
		conn.NetConn().Close()
		return nil, err
	}
	return conn, nil
}

// reach opens the connection under TLS.
func (n *Network) reach(ctx context.Context, id, via member.ID, ackTimeout time.Duration) (net.Conn, error) {
	to, ok := n.address(id)
	if id == n.self {
		to, ok = member.Member{ID: id, PeerAddr: n.Addr()}, true
	}
	if !ok {
		return nil, ErrUnknownMember
	}
	if via != member.None {
		return n.openTunnel(ctx, via, id, ackTimeout)
	}
	raw, err := n.dialTCP(ctx, to)
	if err == nil {
		setAckTimeout(raw, ackTimeout)
	}
	return raw, err
}

// Accepts reports whether the node's port takes a new connection, or is reached by a detour.
func (n *Network) Accepts(ctx context.Context, id member.ID) bool {
	raw, err := n.reach(ctx, id, member.None, messageAckTimeout)
	if err == nil {
		raw.Close()
	}
	return err == nil || n.link(id).path().via != member.None
}

// secure closes raw if it fails.
func secure(ctx context.Context, config *tls.Config, raw net.Conn, id member.ID, proto string) (*tls.Conn, error) {
	config = config.Clone()
	config.ServerName, config.NextProtos = id.String(), []string{proto}
	conn := tls.Client(newSocket(raw), config)
	if err := handshake(ctx, conn); err != nil {
		return nil, err
	}
	// TLS has checked the host name in the certificate, which any member could have signed.
	remote, err := remoteOf(conn.ConnectionState())
	if err != nil || remote.id != id {
		conn.NetConn().Close()
		return nil, cmp.Or(err, fmt.Errorf("%s answers in the place of %s", remote.id, id))
	}
	return conn, nil
}

// handshake closes conn if it fails.
func handshake(ctx context.Context, conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		conn.NetConn().Close()
		return fmt.Errorf("handshake with %s: %w", conn.RemoteAddr(), err)
	}
	return nil
}

func ackTimeoutFor(proto string) time.Duration {
	if proto == protoHTTP {
		return httpAckTimeout
	}
	return messageAckTimeout
}

func (n *Network) accept() {
	complain := rate.Sometimes{Interval: 10 * time.Second}
	for {
		raw, err := n.listener.Accept()
		if n.ctx.Err() != nil {
			if err == nil {
				raw.Close()
			}
			return
		}
		if err != nil { // out of descriptors, most likely
			complain.Do(func() { n.log.Warn("can't accept a peer", "error", err) })
			time.Sleep(acceptRetry)
			continue
		}
		n.running.Go(func() {
			s := newSocket(raw)
			if err := n.admit(raw, s); err != nil {
				s.Close()
				if isRefusal(err) {
					complain.Do(func() { n.log.Warn("refused a peer: has it a current file of this cluster?", "error", err) })
				}
			}
		})
	}
}

// admit authenticates a connection and hands it to the protocol that it asked for.
func (n *Network) admit(raw net.Conn, s *socket) error {
	conn := tls.Server(s, n.tlsConfig())
	if err := handshake(n.ctx, conn); err != nil {
		return err
	}
	from, err := n.track(conn)
	if err != nil {
		return err
	}
	proto := conn.ConnectionState().NegotiatedProtocol
	if !n.maySpeak(from, proto) {
		return fmt.Errorf("%s asked for protocol %q", from, proto)
	}
	if from == member.None {
		timer := time.AfterFunc(anonymousTime, func() { s.Close() })
		context.AfterFunc(s.open, func() { timer.Stop() })
	}
	setAckTimeout(raw, ackTimeoutFor(proto))
	switch proto {
	case protoMessages:
		n.attach(from, conn)
		return nil
	case protoTunnel:
		n.goBetween(conn)
		s.Close()
		return nil
	default:
		return n.calls.admit(conn, from)
	}
}

// isRefusal tells a failure to authenticate from a peer that merely went away.
func isRefusal(err error) bool {
	var syscallErr *os.SyscallError
	return !errors.Is(err, io.EOF) && !errors.Is(err, context.Canceled) &&
		!errors.Is(err, context.DeadlineExceeded) && !errors.As(err, &syscallErr)
}
