package worker

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

const (
	// finishWithin is how long a worker that leaves goes on with the leases that it holds.
	finishWithin = 2 * time.Second
	// lastWord lets its last report go out before its connections close.
	lastWord = 100 * time.Millisecond
)

// Leave hands a worker's leases over, while Run still runs. The worker takes no more, and finishes those that
// it soon can, so that little work is lost. It then has the coordinator move the rest, and forget it.
func (w *Worker) Leave() {
	w.announce(wire.Leaving)
	for began := time.Now(); time.Since(began) < finishWithin; {
		time.Sleep(wire.ReportEvery) // before the first look too, since a grant may be on its way
		if w.idle() {
			break
		}
	}
	w.announce(wire.Gone)
	time.Sleep(lastWord)
}

func (w *Worker) announce(p wire.Presence) {
	w.event(func(time.Time) { w.presence = p })
	w.Report()
}

func (w *Worker) idle() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.tasks) == 0 && w.gate.Idle()
}
