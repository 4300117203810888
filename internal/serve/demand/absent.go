package demand

// When a bare majority falls silent, one of its nodes may only have stalled. But this node may as well be cut off, while
// the nodes that were absent have returned and helped to elect another coordinator. Silence can't tell the two apart.
// A machine that refuses a connection can: it is in reach, and its node is not running.

import (
	"context"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

// watchAbsent dials the absent nodes whenever a request may depend on their being stopped, until ctx ends.
func (c *Client) watchAbsent(ctx context.Context) {
	for sleep.For(ctx, slowMajority/2) {
		var inDoubt bool
		c.locked(func(now time.Time) { inDoubt = c.table.epochIsInDoubt(now) })
		if inDoubt {
			asked := time.Now()
			stopped := c.findStopped(ctx)
			c.locked(func(time.Time) { c.table.noteStopped(asked, stopped) })
		}
	}
}

// findStopped dials the coordinator too, since its view goes stale behind a cut.
func (c *Client) findStopped(ctx context.Context) (stopped member.Set) {
	ctx, cancel := context.WithTimeout(ctx, slowMajority/2)
	defer cancel()
	var dials sync.WaitGroup
	var mu sync.Mutex
	view := c.view.Load()
	for _, m := range c.Net.Members() {
		if view.Up.Has(m.ID) && m.ID != view.Coordinator {
			continue
		}
		dials.Go(func() {
			if c.Net.Refuses(ctx, m.ID) {
				mu.Lock()
				defer mu.Unlock()
				stopped.Add(m.ID)
			}
		})
	}
	dials.Wait()
	return stopped
}
