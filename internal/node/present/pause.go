package present

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/raft"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// pause is how long a process must have stood still for its ledger to be in doubt.
	pause = time.Second
	// longPause outlasts the patience of clients, who may since have made their change elsewhere, and undone it.
	longPause = 2 * time.Second
	// backlog is how long a node that wakes takes to read the requests that lay in its sockets.
	backlog = 250 * time.Millisecond
	// resending is how long a kernel goes on sending what was written to a connection that has been closed.
	resending = 2 * time.Minute
)

// Beat notes that the process runs, and when it has not.
func (w *Watch) Beat(ctx context.Context) {
	for sleep.For(ctx, tick) {
		now := time.Now()
		stood := w.stoodStill(now)
		if stood > longPause {
			w.longWokeAt.Store(&now)
		}
		if w.Consensus.Standing() == raft.Current && w.Consensus.Lag() > MaxLag {
			w.cutOffAt.Store(&now)
		}
		if stood > pause {
			w.wokeAt.Store(&now)
			select {
			case w.woke <- struct{}{}:
			default:
			}
		}
		w.beatAt.Store(&now) // last, so that the pause always shows in one or the other
	}
}

// stoodStill asks the wall clock too, since the other stops while a machine is suspended.
func (w *Watch) stoodStill(now time.Time) time.Duration {
	last := *w.beatAt.Load()
	return max(now.Sub(last), now.Round(0).Sub(last))
}

// Unconfirmed reports whether the node has been paused since a majority last confirmed its ledger.
func (w *Watch) Unconfirmed() bool {
	return w.stoodStill(time.Now()) > pause || w.confirmedAt.Load().Before(*w.wokeAt.Load())
}

func (w *Watch) wokeWithin(d time.Duration) bool {
	return w.stoodStill(time.Now()) > pause || time.Since(*w.wokeAt.Load()) < d
}

// Overslept reports whether a request that was read at a time may have waited through a long pause, before or since.
func (w *Watch) Overslept(read time.Time) bool {
	return w.stoodStill(time.Now()) > longPause || read.Before(w.longWokeAt.Load().Add(backlog))
}

// WasCutOff reports whether requests may still arrive that were sent while the node was out of reach.
func (w *Watch) WasCutOff() bool { return time.Since(*w.cutOffAt.Load()) < resending }
