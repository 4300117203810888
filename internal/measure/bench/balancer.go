package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// A node with a request this old gets a health check: a cold request may rightly be held for long,
	// so only the check tells a busy node from a silent one.
	suspectAfter     = 250 * time.Millisecond
	checkEvery       = 500 * time.Millisecond
	checkTimeout     = 400 * time.Millisecond
	silencesToBeGone = 3
	balancerTick     = 50 * time.Millisecond
)

// A balancer stands for the load balancer in front of the nodes.
type balancer struct {
	backends []*backend
	front    *backend // a real one, which then takes every viewer
	log      *logbook
}

type backend struct {
	number  uint32
	id, url string
	api     *api.Client
	out     atomic.Bool // of rotation

	mu          sync.Mutex
	flights     map[*flight]struct{}
	suspect     bool
	checking    bool
	checked     time.Time
	heard       time.Time
	silences    int // checks in a row
	unreachable bool
}

// A flight is a request that awaits its answer.
type flight struct {
	sent  time.Time
	abort context.CancelFunc
}

func newBalancer(run record.Run, client *api.Client, log *logbook) *balancer {
	b := &balancer{log: log}
	next := func(id, url string) *backend {
		return &backend{number: uint32(len(b.backends)), id: id, url: url, api: client.At(url), flights: map[*flight]struct{}{}}
	}
	for _, n := range run.Nodes {
		b.backends = append(b.backends, next(n.ID, n.URL))
	}
	if run.Front != "" {
		b.front = next("", run.Front)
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
	for sleep.For(ctx, balancerTick) {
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
	due := n.suspect || n.silences > 0 || n.unreachable || n.out.Load()
	for f := range n.flights {
		due = due || now.Sub(f.sent) >= suspectAfter
		if due {
			break
		}
	}
	if due {
		n.checking, n.checked, n.suspect = true, now, false
	}
	return due
}

// check takes a node out of rotation, or puts it back.
//
// Moving requests adds load, so on a saturated machine a hasty balancer would feed on itself. A node that is merely
// slow therefore stays in, and so does one that is no worse than another.
func (b *balancer) check(ctx context.Context, n *backend) {
	sent := time.Now()
	err := n.ready(ctx)
	unready := api.HasStatus(err, http.StatusServiceUnavailable)
	timedOut := errors.Is(err, context.DeadlineExceeded)
	dead := err != nil && !unready && !timedOut
	silent := timedOut && !n.heardSince(sent.Add(-suspectAfter))
	stillOut := err != nil && n.out.Load()
	out := dead || stillOut
	suspect := unready || silent
	if !out && suspect {
		out = b.other(n).ready(ctx) == nil // only if another node does better
	}
	if ctx.Err() != nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.checking = false
	// A request that chose the node just before it left the rotation is moved by the next check.
	wasOut := n.out.Swap(out)
	nowhereToGo := out && wasOut && b.other(n).out.Load()
	if out && !nowhereToGo {
		for f := range n.flights {
			f.abort()
		}
	}
	n.silences++
	if !silent {
		n.silences = 0
	}
	// The record calls a node unreachable only on firmer evidence.
	stillUnreachable := err != nil && n.unreachable
	unreachable := dead || n.silences >= silencesToBeGone || stillUnreachable
	if unreachable != n.unreachable {
		n.unreachable = unreachable
		b.log.health(n.number, !unreachable)
	}
}

// answered notes a sign of life.
func (n *backend) answered() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.heard = time.Now()
}

func (n *backend) heardSince(t time.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.heard.After(t)
}

func (n *backend) ready(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return n.api.Ready(ctx)
}

// sign asks the node that has just refused a request, since any other may have fallen silent unnoticed, and the wait
// would be charged to the cluster. Behind a front it must guess, and moves on if its node leaves the rotation.
func (r *run) sign(refused *http.Request, title api.SignRequest) (api.Signed, error) {
	b := r.balancer
	n := b.other(nil)
	if i := slices.IndexFunc(b.backends, func(n *backend) bool { return strings.HasSuffix(n.url, "//"+refused.URL.Host) }); i >= 0 {
		n = b.backends[i]
	}
	for ; ; n = b.other(n) {
		ctx, landed := n.track(refused.Context())
		grant, err := n.api.Sign(ctx, title)
		moved := err != nil && ctx.Err() != nil && refused.Context().Err() == nil
		landed()
		if !moved {
			return grant, err
		}
	}
}
