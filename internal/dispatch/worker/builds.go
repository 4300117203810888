package worker

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	testEvery   = 30 * time.Second
	retestAfter = 3 * time.Second // while no encoder works
	testWithin  = 20 * time.Second
	// testUnusedEvery is for a node that makes only stand-in segments. A test takes most of a CPU second,
	// and hundreds of such nodes may share a machine.
	testUnusedEvery = 10 * time.Minute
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
		w.awaitNextTest(next)
	}
}

// workload says which kinds of title a node has encoded since it started.
type workload struct{ standIn, realVideo bool }

func (l *workload) add(plan *media.Plan) {
	if plan.Build == media.StandInBuild {
		l.standIn = true
	} else {
		l.realVideo = true
	}
}

func (b builds) nextTestAfter(l workload) time.Duration {
	hasRealEncoder := slices.ContainsFunc(b.names, func(name string) bool { return !strings.HasPrefix(name, media.StandInBuild) })
	onlyStandIns := l.standIn && !l.realVideo
	switch {
	case len(b.names) == 0:
		return retestAfter
	case onlyStandIns && hasRealEncoder && b.problem == "":
		return testUnusedEvery
	}
	return testEvery
}

// awaitNextTest looks at the workload now and then, since real video shortens the wait.
func (w *Worker) awaitNextTest(last builds) {
	began := time.Now()
	for sleep.For(w.ctx, retestAfter) {
		w.mu.Lock()
		wait := last.nextTestAfter(w.workload)
		w.mu.Unlock()
		if time.Since(began) >= wait {
			return
		}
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
