package roster

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A node counts as up once it reports to the coordinator, and it first tests its encoders. On a busy machine that
// can end seconds after it is ready. A change that needs such a node waits for its report, in place of a refusal.

const (
	runsPath = "/v9/roster/runs"
	// answersWithin is how long a node that is not up gets to show that it runs.
	answersWithin = 2 * time.Second
	// reportsWithin is how long one that runs then gets to report.
	reportsWithin = 20 * time.Second
)

func serveRuns(context.Context, member.ID, struct{}) (struct{}, error) { return struct{}{}, nil }

// awaitReports holds a drain or a removal that would be refused only because nodes that run have yet to report.
func (r *Roster) awaitReports(ctx context.Context, c change) error {
	s, err := r.currentState(ctx)
	if err != nil {
		return err
	}
	id := c.Member.ID
	isRefusedWith := func(up member.Set) bool {
		s.up = up
		if c.Action == drain {
			return s.mayDrain(id) != ""
		}
		return s.mayRemove(id, r.Ledger.Held(id), c.Action == forceRemove) != ""
	}
	up := s.up
	if !isRefusedWith(up) || isRefusedWith(r.withThoseThatRun(ctx, up, id)) {
		return nil
	}
	for end := time.Now().Add(reportsWithin); time.Now().Before(end) && isRefusedWith(r.View().Up); {
		if !sleep.For(ctx, wire.ReportEvery) {
			return ctx.Err()
		}
	}
	return nil
}

// withThoseThatRun adds to the nodes that are up those that answer a call, except for one.
func (r *Roster) withThoseThatRun(ctx context.Context, up member.Set, except member.ID) member.Set {
	ctx, cancel := context.WithTimeout(ctx, answersWithin)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	running := slices.Clone(up)
	for _, m := range r.Consensus.Members() {
		if up.Has(m.ID) || m.ID == except {
			continue
		}
		asking.Go(func() {
			if m.ID == r.Net.Self() || r.Net.Call(ctx, m.ID, runsPath, struct{}{}, nil) == nil {
				mu.Lock()
				defer mu.Unlock()
				running.Add(m.ID)
			}
		})
	}
	asking.Wait()
	return running
}
