// Package heard keeps, for each connection to a server, the time before which its next request can't have been sent.
// A kernel resends a request for as long as a link is down, and nothing in the request shows its age.
package heard

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

type key struct{}

// Track gives the context of a connection that has just been accepted.
func Track(ctx context.Context) context.Context {
	last := new(atomic.Pointer[time.Time])
	last.Store(new(time.Now()))
	return context.WithValue(ctx, key{}, last)
}

// Answered says that a request's answer is on its way, which the client awaits before it sends another.
func Answered(r *http.Request) {
	if last, ok := r.Context().Value(key{}).(*atomic.Pointer[time.Time]); ok {
		last.Store(new(time.Now()))
	}
}

// SentAfter is the earliest that a request can have left its client. It is zero for one that names a proxy,
// whose connection says nothing about the client's. A request on no tracked connection is taken for new.
func SentAfter(r *http.Request) time.Time {
	for _, header := range []string{"X-Forwarded-For", "Forwarded", "Via"} {
		if r.Header.Get(header) != "" {
			return time.Time{}
		}
	}
	if last, ok := r.Context().Value(key{}).(*atomic.Pointer[time.Time]); ok {
		return *last.Load()
	}
	return time.Now()
}
