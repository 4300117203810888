package worker

import (
	"context"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// localRest is the time between a failed encode of a segment and the next local one. The failure may pass, as a crash does.
const localRest = time.Second

// localWait is the viewers of this node who wait for it to make one segment.
type localWait struct {
	waiters []chan<- []byte
	// persistWith is the segment's plan, if the encode is to begin again whenever it ends without bytes.
	persistWith *media.Plan
	restsUntil  time.Time
	failed      chan struct{} // closed when an encode first fails
}

// MakeLocally encodes a segment on this node, without a coordinator. That is for a start that can reach no
// holder, and for a viewer who is watching while the cluster can't save. The channel gives the bytes, unchecked,
// if they are made before ctx ends. For a viewer who is watching, another member makes what this node can not.
func (w *Worker) MakeLocally(ctx context.Context, plan *media.Plan, key media.Key, priority media.Priority) <-chan []byte {
	made := make(chan []byte, 1)
	failed, able := w.beginLocal(ctx, plan, key, priority, made)
	if priority == media.Start {
		return made
	}
	go func() {
		if able {
			select {
			case <-failed:
			case <-ctx.Done():
				return
			}
		}
		w.borrow(ctx, makeRequest{key, *plan}, made)
	}()
	return made
}

// beginLocal reports whether this node can make a segment. If so, made gets the bytes, unless ctx ends first.
func (w *Worker) beginLocal(ctx context.Context, plan *media.Plan, key media.Key, priority media.Priority, made chan<- []byte) (failed <-chan struct{}, able bool) {
	w.event(func(now time.Time) {
		able = slices.Contains(w.builds.names, plan.BuildFor(key.Rendition)) && w.Audit.Erred() == ""
		if !able {
			return
		}
		if w.local[key] == nil {
			w.local[key] = &localWait{failed: make(chan struct{})}
		}
		wait := w.local[key]
		wait.waiters, failed = append(wait.waiters, made), wait.failed
		if priority != media.Start {
			wait.persistWith = plan
		}
		w.gate.MakeLocally(now, key, plan, priority)
	})
	context.AfterFunc(ctx, func() {
		w.event(func(now time.Time) { w.leaveLocal(now, key, made) })
	})
	return failed, able
}

func (w *Worker) leaveLocal(now time.Time, key media.Key, made chan<- []byte) {
	wait := w.local[key]
	if wait != nil {
		wait.waiters = slices.DeleteFunc(wait.waiters, func(other chan<- []byte) bool { return other == made })
	}
	if wait == nil || len(wait.waiters) == 0 {
		delete(w.local, key)
		w.gate.Forgo(now, key)
	}
}

// resumeLocal makes sure that the local encodes are still under way.
func (w *Worker) resumeLocal(now time.Time) {
	for key, wait := range w.local {
		if wait.persistWith != nil && !now.Before(wait.restsUntil) {
			w.gate.MakeLocally(now, key, wait.persistWith, media.Playback)
		}
	}
}

// restLocal keeps an encode that has failed from being tried again at once.
func (w *Worker) restLocal(now time.Time, key media.Key) {
	wait := w.local[key]
	if wait == nil {
		return
	}
	if wait.restsUntil.IsZero() {
		close(wait.failed)
	}
	wait.restsUntil = now.Add(localRest)
}

// giveOnce drops a body if the waiter has one already, since this node and another may both make it.
func giveOnce(made chan<- []byte, body []byte) {
	select {
	case made <- body:
	default:
	}
}

// handOver gives a segment that was just made, under a lease or not, to those who wait in MakeLocally.
func (w *Worker) handOver(key media.Key, body []byte, helped bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	wait := w.local[key]
	if wait == nil {
		return
	}
	if helped && wait.persistWith != nil { // no hash will check these bytes, and the helper may be no member
		return
	}
	for _, made := range wait.waiters {
		giveOnce(made, body)
	}
	delete(w.local, key)
}
