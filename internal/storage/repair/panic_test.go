package repair_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

// trapped panics whenever one segment is to be encoded again.
type trapped struct {
	repair.Coordinator
	key media.Key
}

func (c trapped) Restore(ctx context.Context, title *media.Title, key media.Key) error {
	if key == c.key {
		panic("trapped")
	}
	return c.Coordinator.Restore(ctx, title, key)
}

func TestRepairGoesOnBesideASegmentThatMakesItPanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b")
		trap := c.segments[0].Key
		c.tune = func(cfg *repair.Config) { cfg.Demand = trapped{cfg.Demand, trap} }
		for _, s := range c.segments {
			require.NoError(t, c.Node(1).Store.Remove(s.Copy))
			require.NoError(t, c.Node(2).Store.Remove(s.Copy))
		}
		c.startAll()
		for _, s := range c.segments[1:] {
			require.Eventually(t, func() bool {
				_, err := c.Node(1).Store.Get(s.Copy)
				return err == nil
			}, patience, poll)
		}
		require.Eventually(t, func() bool { return c.reported() == 1 }, patience, poll)
	})
}

// unsteady panics the first time that it is asked who is up.
type unsteady struct {
	repair.Coordinator
	asked *atomic.Bool
}

func (c unsteady) UpNodes() member.Set {
	if !c.asked.Swap(true) {
		panic("trapped")
	}
	return c.Coordinator.UpNodes()
}

func TestAJobOfRepairBeginsAgainAfterAPanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b")
		c.tune = func(cfg *repair.Config) { cfg.Demand = unsteady{cfg.Demand, new(atomic.Bool)} }
		require.NoError(t, c.Node(1).Store.Remove(c.segments[0].Copy))
		c.startAll()
		c.awaitHealth()
	})
}
