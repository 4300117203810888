package starts

import (
	"context"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

const callTimeout = 1500 * time.Millisecond

// shared is a result that lets any number of open pages cost the cluster one round of calls.
type shared[T any] struct {
	mu     sync.Mutex
	result T
	made   time.Time
}

func (s *shared[T]) get(ctx context.Context, reuseFor time.Duration, gather func(context.Context) T) T {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.made) >= reuseFor {
		// One caller's leaving must not cut it short for the others.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
		defer cancel()
		s.result, s.made = gather(ctx), time.Now()
	}
	return s.result
}

// askAll joins this node's list to every other's, and names the nodes that it can't reach.
func askAll[T any](ctx context.Context, h *History, path string, own []T) (all []T, missing []member.ID) {
	members := h.net.Members()
	lists, answered := make([][]T, len(members)), make([]bool, len(members))
	alone := !h.up(h.net.Self()) // so what it last heard of the others may be out of date
	var calls sync.WaitGroup
	for i, m := range members {
		if m.ID == h.net.Self() {
			lists[i], answered[i] = own, true
		} else if h.up(m.ID) || alone {
			calls.Go(func() {
				answered[i] = h.net.Call(ctx, m.ID, path, struct{}{}, &lists[i]) == nil
			})
		}
	}
	calls.Wait()
	for i, list := range lists {
		if answered[i] {
			all = append(all, list...)
		} else {
			missing = append(missing, members[i].ID)
		}
	}
	return all, missing
}
