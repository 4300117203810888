package peer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Do makes a request to a node's Mux; path may end in a query. Only ctx bounds the wait for a node that is up but
// stuck. If the way to the node changes before it answers, or a connection from the pool turns out to be dead, as
// after a power cut, any request but a POST is made again. The caller closes the response's body.
func (n *Network) Do(ctx context.Context, to member.ID, method, path string, body []byte) (*http.Response, error) {
	if n.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	if to.Role() == member.RoleWorker {
		return nil, fmt.Errorf("reach %s: %w", to, ErrUnknownMember)
	}
	l := n.link(to)
	watch := watchRequest(l)
	for {
		way := l.path()
		pool := way.pool.Load()
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			GetConn: func(string) { watch.reused.Store(nil) },
			GotConn: func(c httptrace.GotConnInfo) {
				if c.WasIdle {
					watch.reused.Store(&reuse{c.Conn.(callConn).socket, way, pool, time.Now()})
				}
			},
		})
		// net/http keeps a pool for each port, so the pool's number stands for one.
		req, err := http.NewRequestWithContext(traced, method, fmt.Sprintf("http://%s:%d%s", to, uint16(pool), path), bytes.NewReader(body))
		if err != nil {
			watch.stop()
			return nil, err
		}
		req.Header.Set("User-Agent", "")
		resp, err := n.calls.client.RoundTrip(req)
		pooled := watch.reused.Swap(nil) != nil
		if err == nil {
			resp.Body = watchedBody{resp.Body, watch}
			return resp, nil
		}
		mayWorkNow := way != l.path() || pooled
		if !mayWorkNow || method == http.MethodPost || ctx.Err() != nil {
			watch.stop()
			return nil, fmt.Errorf("reach %s: %w", to, err)
		}
	}
}

// reuse is a connection that a request has taken from a pool.
type reuse struct {
	socket *socket
	way    *path
	pool   uint32
	since  time.Time
}

// endIfDead gives the connection as long to show life as a dial has. If it shows none, a firewall may have
// forgotten it, and then the rest of its pool too.
func (r *reuse) endIfDead() {
	if time.Since(r.since) >= dialTimeout && unansweredFor(r.socket.Conn, dialTimeout) {
		r.way.pool.CompareAndSwap(r.pool, r.pool+1)
		r.socket.Close()
	}
}

// watch has a node probed for as long as a request to it makes no progress.
type watch struct {
	patience time.Duration
	reused   atomic.Pointer[reuse] // while the request waits on one for its reply

	mu    sync.Mutex
	timer *time.Timer // nil once the request has ended
}

func watchRequest(l *link) *watch {
	w := &watch{patience: requestPatience + l.net.lateness.slack()}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(w.patience, func() {
		l.suspect()
		if r := w.reused.Load(); r != nil {
			r.endIfDead()
		}
		w.restart()
	})
	return w
}

func (w *watch) restart() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.timer.Reset(w.patience)
	}
}

func (w *watch) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
}

type watchedBody struct {
	io.ReadCloser
	watch *watch
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.watch.restart()
	return b.ReadCloser.Read(p)
}

func (b watchedBody) Close() error {
	b.watch.stop()
	return b.ReadCloser.Close()
}
