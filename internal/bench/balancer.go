package bench

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/api"
	"github.com/wick-cluster/wick/internal/record"
)

const (
	// A node with a request this old gets a health check: a cold request may rightly be held for long,
	// so only the check tells a busy node from a silent one.
	suspectAfter = 250 * time.Millisecond
	checkEvery   = 500 * time.Millisecond
	checkTimeout = 400 * time.Millisecond
	balancerTick = 50 * time.Millisecond
)

// A balancer stands for the load balancer in front of the nodes.
type balancer struct {
	backends []*backend
	log      *logbook
}

type backend struct {
	number uint32
	url    string
	api    *api.Client
	out    atomic.Bool // of rotation

	mu          sync.Mutex
	flights     map[*flight]struct{}
	suspect     bool
	checking    bool
	checked     time.Time
	unreachable bool
}

// A flight is a request that awaits its answer.
type flight struct {
	sent  time.Time
	abort context.CancelFunc
}

func newBalancer(nodes []record.Node, client *api.Client, log *logbook) *balancer {
	b := &balancer{log: log}
	for i, n := range nodes {
		b.backends = append(b.backends, &backend{number: uint32(i), url: n.URL, api: client.At(n.URL), flights: map[*flight]struct{}{}})
	}
	return b
}

// other picks a node in rotation other than the given one, or any node if there is none.
func (b *balancer) other(than *backend) *backend {
	for range 20 {
		if n := b.backends[rand.IntN(len(b.backends))]; n != than && !n.out.Load() {
			return n
		}
	}
	for _, n := range b.backends {
		if n != than && !n.out.Load() {
			return n
		}
	}
	return b.backends[rand.IntN(len(b.backends))]
}

// track returns a context that ends if the node leaves the rotation. Call landed once the request is over.
func (n *backend) track(ctx context.Context) (_ context.Context, landed func()) {
	ctx, cancel := context.WithCancel(ctx)
	f := &flight{time.Now(), cancel}
	n.mu.Lock()
	n.flights[f] = struct{}{}
	n.mu.Unlock()
	return ctx, func() {
		n.mu.Lock()
		delete(n.flights, f)
		n.mu.Unlock()
		cancel()
	}
}

// doubt asks for a health check.
func (n *backend) doubt() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.suspect = true
}

func (b *balancer) run(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	for pause(ctx, balancerTick) {
		now := time.Now()
		for _, n := range b.backends {
			if n.due(now) {
				checks.Go(func() { b.check(ctx, n) })
			}
		}
	}
}

// due reports whether the node is to be checked now.
func (n *backend) due(now time.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.checking || now.Sub(n.checked) < checkEvery {
		return false
	}
	due := n.suspect || n.unreachable || n.out.Load()
	for f := range n.flights {
		if due = due || now.Sub(f.sent) >= suspectAfter; due {
			break
		}
	}
	if due {
		n.checking, n.checked, n.suspect = true, now, false
	}
	return due
}

func (b *balancer) check(ctx context.Context, n *backend) {
	err := n.ready(ctx)
	unready := api.HasStatus(err, http.StatusServiceUnavailable)
	// When no node is ready, there is nowhere better to go.
	out := err != nil && (!unready || n.out.Load() || b.other(n).ready(ctx) == nil)
	if ctx.Err() != nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.checking = false
	if was := n.out.Swap(out); out && (!was || !unready) {
		for f := range n.flights {
			f.abort()
		}
	}
	if unreachable := err != nil && (!unready || n.unreachable); unreachable != n.unreachable {
		n.unreachable = unreachable
		b.log.health(n.number, !unreachable)
	}
}

func (n *backend) ready(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return n.api.Ready(ctx)
}

// pause waits, and reports whether the context is still live.
func pause(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
