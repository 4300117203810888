package source

import (
	"context"
	"strings"
	"sync"
	"time"
)

// StoreOf names the server, bucket or mount of a location. Its files tend to fall silent together.
func (l *Library) StoreOf(location string) string {
	if IsURL(location) {
		scheme, rest, _ := strings.Cut(Redact(location), "://")
		host, _, _ := strings.Cut(rest, "/")
		return scheme + "://" + host
	}
	l.mounts.mu.Lock()
	defer l.mounts.mu.Unlock()
	return l.mounts.rootOf(location) + "/"
}

// reach is whether a store on the network gives this node its files.
type reach struct {
	mu    sync.Mutex
	asked time.Time     // since when it has owed bytes and sent none, or zero
	lag   time.Duration // how long its last reply took to begin
}

func (l *Library) reachOf(k *knownSource) *reach {
	r, _ := l.reaches.LoadOrStore(l.StoreOf(k.record.Location), &reach{})
	return r.(*reach)
}

type reachKey struct{}

// follow gives a context whose requests count towards the reach.
func (r *reach) follow(ctx context.Context) context.Context {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asked.IsZero() {
		r.asked = time.Now()
	}
	return context.WithValue(ctx, reachKey{}, r)
}

// noteBytes says that a store has sent more of a reply, which began after some lag.
func noteBytes(ctx context.Context, lag time.Duration) {
	if r, followed := ctx.Value(reachKey{}).(*reach); followed {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.asked, r.lag = time.Now(), lag
	}
}

// noteWholeReply says that a store has sent all of a reply.
func noteWholeReply(ctx context.Context) {
	if r, followed := ctx.Value(reachKey{}).(*reach); followed {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.asked = time.Time{}
	}
}

// lost reports whether the store has given nothing for at least some time, and for longer than is usual.
func (r *reach) lost(least time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.asked.IsZero() && time.Since(r.asked) > max(least, 2*r.lag)
}
