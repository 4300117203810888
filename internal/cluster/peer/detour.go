package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/quiet"
	"github.com/wick-cluster/wick/internal/sleep"
)

// healCheck is how often a node with a detour tries the direct path. A detour that outlives its
// cut makes two healthy nodes depend on a third.
const healCheck = 150 * time.Millisecond

// checksPerTiming is how many of those checks go by one timing of the detour.
const checksPerTiming = 16

// A path is the way to one node: direct, or a detour through a go-between. The connections that
// were dialled on a path end with it.
type path struct {
	via  member.ID     // None if it is direct
	pool atomic.Uint32 // numbers its pool of HTTP connections, and tells that from the link's earlier ones
	ctx  context.Context
	end  context.CancelFunc
}

func (n *Network) newPath(via member.ID, pool uint32) *path {
	p := &path{via: via}
	p.pool.Store(pool)
	p.ctx, p.end = context.WithCancel(n.ctx)
	return p
}

func (l *link) path() *path { return l.way.Load() }

// dial connects to the node on its path, and starts again if that changes meanwhile.
func (l *link) dial(ctx context.Context, proto string) (*tls.Conn, error) {
	for {
		p, began := l.path(), time.Now()
		attempt, cancel := context.WithCancel(ctx)
		release := context.AfterFunc(p.ctx, cancel)
		conn, err := l.net.open(attempt, l.id, p.via, proto)
		release()
		cancel()
		if p.via == member.None {
			l.noteDial(began, err)
		}
		switch {
		case err == nil:
			if p.via == member.None {
				l.noteHandshake(time.Since(began))
			}
			conn.NetConn().(*socket).endWith(p.ctx)
			return conn, nil
		case ctx.Err() != nil:
			return nil, err
		case errors.Is(err, errNoTunnel):
			l.reroute(p, member.None, time.Time{})
		case p == l.path():
			return nil, err
		}
	}
}

// reroute replaces a path, if it is still the link's. Streams from before dead are given up, whoever
// dialled them.
func (l *link) reroute(from *path, via member.ID, dead time.Time) {
	if via == from.via {
		return
	}
	to := l.net.newPath(via, from.pool.Load()+1)
	if !l.way.CompareAndSwap(from, to) {
		to.end()
		return
	}
	from.end()
	l.mu.Lock()
	streams := slices.Clone(l.streams)
	l.mu.Unlock()
	for _, s := range streams {
		if s.born.Before(dead) {
			l.stopWriting(s)
			s.abort()
		}
	}
	if via == member.None {
		l.net.log.Info("the detour to a node has ended", "to", l.id)
		return
	}
	l.net.log.Warn("a node is out of reach, except through another", "to", l.id, "through", via)
	l.net.lastGoBetween.Store(uint32(via))
	l.net.sendProbe(l.id, probe{kind: kindPong, via: via}) // gives the node a stream that works
	l.net.spawn(func() {
		l.awaitDirectPath(to)
		l.reroute(to, member.None, time.Time{})
	})
}

// awaitDirectPath returns once a detour is needless: a direct handshake is about as quick as one through the go-between.
// No fixed time would do, since a handshake takes two round trips, and the nodes may be far apart.
func (l *link) awaitDirectPath(detour *path) {
	allowance := minHandshake
	for check := 0; sleep.For(detour.ctx, healCheck/2+rand.N(healCheck)); check++ {
		if _, listed := l.net.Member(l.id); !listed {
			return
		}
		if _, works := l.timeHandshake(detour.ctx, member.None, allowance); works {
			return
		}
		if check%checksPerTiming == 0 {
			took, _ := l.timeHandshake(detour.ctx, detour.via, dialTimeout)
			allowance = min(minHandshake+took, dialTimeout)
		}
	}
}

// socket is the connection under TLS.
type socket struct {
	batcher
	open context.Context
	shut context.CancelFunc
}

func newSocket(conn net.Conn) *socket {
	s := &socket{batcher: batcher{Conn: quiet.Conn(conn)}}
	s.open, s.shut = context.WithCancel(context.Background())
	return s
}

// endWith closes the socket when ctx ends.
func (s *socket) endWith(ctx context.Context) {
	release := context.AfterFunc(ctx, func() { s.Close() })
	context.AfterFunc(s.open, func() { release() })
}

func (s *socket) Close() error {
	s.shut()
	return s.Conn.Close()
}
