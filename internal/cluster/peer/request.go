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
		// With its serial for a port, each path has a pool of connections to itself.
		way := l.path()
		var pooled atomic.Bool
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) { pooled.Store(false) }, GotConn: func(c httptrace.GotConnInfo) { pooled.Store(c.WasIdle) }})
		req, err := http.NewRequestWithContext(traced, method, fmt.Sprintf("http://%s:%d%s", to, way.serial, path), bytes.NewReader(body))
		if err != nil {
			watch.stop()
			return nil, err
		}
		req.Header.Set("User-Agent", "")
		resp, err := n.calls.client.RoundTrip(req)
		if err == nil {
			resp.Body = watchedBody{resp.Body, watch}
			return resp, nil
		}
		mayWorkNow := way != l.path() || pooled.Load()
		if !mayWorkNow || method == http.MethodPost || ctx.Err() != nil {
			watch.stop()
			return nil, fmt.Errorf("reach %s: %w", to, err)
		}
	}
}

// watch has a node probed for as long as a request to it makes no progress.
type watch struct {
	patience time.Duration

	mu    sync.Mutex
	timer *time.Timer // nil once the request has ended
}

func watchRequest(l *link) *watch {
	w := &watch{patience: requestPatience + l.net.lateness.slack()}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(w.patience, func() {
		l.suspect()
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
