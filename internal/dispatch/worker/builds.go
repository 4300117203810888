package worker

import (
	"context"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	testEvery   = 30 * time.Second
	retestAfter = 3 * time.Second // while no encoder works
	testWithin  = 20 * time.Second
)

// builds is the outcome of the encoders' last test of themselves.
type builds struct {
	tested  bool
	names   []string
	problem string
}

// testEncoder keeps a node whose encoder has gone wrong from being given work.
func (w *Worker) testEncoder() {
	for w.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(w.ctx, testWithin)
		names, err := w.Encoder.Builds(ctx)
		cancel()
		next := builds{tested: true, names: names}
		if err != nil {
			next.problem = err.Error()
		}
		w.event(func(now time.Time) {
			if next.problem != w.builds.problem {
				w.Log.Warn("the encoders' test changed its result", "working", names, "problem", next.problem)
			}
			w.builds = next
			w.tell(now, nil, true, false)
		})
		wait := testEvery
		if len(names) == 0 {
			wait = retestAfter
		}
		sleep.For(w.ctx, wait)
	}
}

func (w *Worker) lacksNeededBuilds() bool {
	if w.Needed == nil {
		return false
	}
	needed := w.Needed()
	has := func(build string) bool { return slices.Contains(w.builds.names, build) }
	return len(needed) > 0 && !slices.ContainsFunc(needed, has)
}
