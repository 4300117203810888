// Package present notices when a node's process was paused or cut off, since requests may be old then.
package present

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// tick is how often a node notes that it runs.
	tick = 250 * time.Millisecond
	// longPause outlasts the patience of clients, who may since have made their change elsewhere, and undone it.
	longPause = 2 * time.Second
	// backlog is how long a node that wakes takes to read the requests that lay in its sockets.
	backlog = 250 * time.Millisecond
	// resending is how long a kernel goes on sending what was written to a connection that has been closed.
	resending = 2 * time.Minute
)

// Watch follows one node. Its Beat must run for as long as the node does.
type Watch struct {
	isCutOff func() bool
	beatAt   atomic.Pointer[time.Time]
	wokeAt   atomic.Pointer[time.Time] // from the last long pause
	cutOffAt atomic.Pointer[time.Time]
}

// New returns the watch of a node that has just started.
func New(isCutOff func() bool) *Watch {
	w := &Watch{isCutOff: isCutOff}
	w.beatAt.Store(new(time.Now()))
	w.wokeAt.Store(new(time.Time))
	w.cutOffAt.Store(new(time.Time))
	return w
}

// Beat notes that the process runs, and when it has not.
func (w *Watch) Beat(ctx context.Context) {
	for sleep.For(ctx, tick) {
		now := time.Now()
		if w.stoodStill(now) > longPause {
			w.wokeAt.Store(&now)
		}
		if w.isCutOff() {
			w.cutOffAt.Store(&now)
		}
		w.beatAt.Store(&now) // last, so that the pause always shows in one or the other
	}
}

// stoodStill asks the wall clock too, since the other stops while a machine is suspended.
func (w *Watch) stoodStill(now time.Time) time.Duration {
	last := *w.beatAt.Load()
	return max(now.Sub(last), now.Round(0).Sub(last))
}

// Overslept reports whether a request that was read at a time may have waited through a long pause, before or since.
func (w *Watch) Overslept(read time.Time) bool {
	return w.stoodStill(time.Now()) > longPause || read.Before(w.wokeAt.Load().Add(backlog))
}

// WasCutOff reports whether requests may still arrive that were sent while the node was out of reach.
func (w *Watch) WasCutOff() bool { return time.Since(*w.cutOffAt.Load()) < resending }
