package origin

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// retriesHeader comes from a front that sends a request to another node on a 425.
	retriesHeader = "X-Wick-Retries"
	handBackAfter = 200 * time.Millisecond
	// outOfTouch is longer than a node that works goes without word of a majority.
	outOfTouch = 600 * time.Millisecond
)

var errHandedBack = &refusal{http.StatusTooEarly, "", "this node may be cut off: ask another", ""}

// orHandBack gives a context for getting a segment, which ends if another node would do better. A node
// that is cut off stays ready for longer than a warm start may take, and may not know that this is one.
func (x *exchange) orHandBack(ctx context.Context) (_ context.Context, done func()) {
	if x.r.Header[retriesHeader] == nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	confirmed := time.Now().Add(-x.cfg.Demand.UnconfirmedFor())
	timer := time.AfterFunc(handBackAfter, func() {
		// Newer word shows a cluster that is only slow, where another node would do no better.
		for x.cfg.Demand.UnconfirmedFor() > time.Since(confirmed)-wire.DemandEvery/2 {
			if time.Since(confirmed) >= outOfTouch {
				cancel(errHandedBack)
			}
			if !sleep.For(ctx, handBackAfter/10) {
				return
			}
		}
	})
	return ctx, func() { timer.Stop(); cancel(nil) }
}

// unanswered is the connections on which the front's requests wait for their replies to begin.
type unanswered struct {
	mu    sync.Mutex
	conns map[*exchange]net.Conn
}

func (u *unanswered) add(x *exchange) {
	if c, ok := x.r.Context().Value(connKey{}).(net.Conn); ok && x.r.Header[retriesHeader] != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.conns[x] = c
	}
}

func (u *unanswered) remove(x *exchange) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.conns, x)
}

// HandBackAll hangs up on the front's requests whose replies have not begun, so that it sends them
// elsewhere. The node calls it whenever it says that it is unready. Replies under way go on.
func (o *Origin) HandBackAll() {
	u := &o.unanswered
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, c := range u.conns {
		_ = c.Close() // a 425 would become a refusal when no node is ready
	}
	clear(u.conns)
}
