package repair_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/disk/disktest"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

// slowLog holds each entry of moves for up to so long, in its first 5 s. It counts the moves that a sweep overtook.
type slowLog struct {
	*cluster
	holdsUpTo time.Duration
	began     time.Time
	overtaken *atomic.Int64
}

func (l slowLog) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if len(cmd.Moves) > 0 && time.Since(l.began) < 5*time.Second {
		sleep.For(ctx, rand.N(l.holdsUpTo+1))
	}
	result, err := l.cluster.Commit(ctx, cmd)
	if err == nil && slices.Contains(result.Moves, ledger.BadCopies) {
		l.overtaken.Add(1)
	}
	return result, err
}

func TestADrainEndsWhicheverDisksAreLostAndNoHashIs(t *testing.T) {
	require.Zero(t, drainAfterLosses(t, 0), "entries whose new copies were swept first")
}

func TestADrainEndsThoughSweepsOvertakeItsMoves(t *testing.T) {
	require.Positive(t, drainAfterLosses(t, 5*sweepAfter), "entries whose new copies were swept first")
}

func drainAfterLosses(t *testing.T, holdUp time.Duration) (overtaken int64) {
	var count atomic.Int64
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := newCluster(t, "a", "b", "c", "d", "e")
			for _, i := range random.Perm(5)[:2+random.IntN(4)] {
				c.Restart(member.ID(i+1), disktest.NewDisk())
			}
			c.noEncoder = true
			c.tune = func(cfg *repair.Config) { cfg.Commit = slowLog{c, holdUp, time.Now(), &count} }
			c.startAll()
			leaving := random.Perm(5)[:1+random.IntN(3)]
			for _, i := range leaving {
				c.Drain(member.ID(i + 1))
			}
			for _, i := range leaving {
				require.Eventually(t, func() bool { return c.Ledger.Held(member.ID(i+1)) == 0 }, patience, poll, "seed %d", seed)
			}
			for _, s := range c.segments {
				require.Equal(t, s.Digest, c.Record(s).Digest)
				require.Len(t, c.Record(s).Holders, 2)
			}
			require.Eventually(t, func() bool { return c.reported() > 0 }, patience, poll, "the loss still shows")

			for _, stop := range c.stops {
				stop()
			}
			c.noEncoder = false
			c.tune = withoutMetrics
			c.startAll()
			c.awaitHealth()
		})
	}
	return count.Load()
}

func TestADrainWaitsForALastCopyThatCannotBeReadForNow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		c.Restart(2, disktest.NewDisk())
		c.Node(1).Disk.FailReads(syscall.EIO)
		c.noEncoder = true
		c.startAll()
		c.Drain(1)
		never(t, func() bool { return c.Ledger.Held(1) == 0 }, 400*poll)
	})
}

func withoutMetrics(cfg *repair.Config) { cfg.Metrics = nil }
