package inbox

// A new viewer who is refused may retry at any origin. While nothing can be saved, that one would take it for a viewer
// who has been playing unsaved segments. So origins tell of such refusals with their heartbeats, and all hear of them
// in the answers.

import (
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// relayFor spans several heartbeats of every origin.
const relayFor = 4 * wire.DemandEvery

type refusals struct {
	mu     sync.Mutex
	recent []refusal // oldest first
}

type refusal struct {
	wire.RefusedStart
	at time.Time
}

// exchange takes one origin's refusals, and gives the latest of all origins.
func (r *refusals) exchange(now time.Time, news []wire.RefusedStart) (all []wire.RefusedStart) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, start := range news {
		r.recent = append(r.recent, refusal{start, now})
	}
	r.recent = r.recent[max(0, len(r.recent)-wire.MaxRefusedStarts):]
	for len(r.recent) > 0 && now.Sub(r.recent[0].at) > relayFor {
		r.recent = r.recent[1:]
	}
	for _, kept := range r.recent {
		all = append(all, kept.RefusedStart)
	}
	return all
}
