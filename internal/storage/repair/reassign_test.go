package repair_test

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/storage/disk/disktest"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

func TestADrainEndsWhicheverDisksAreLostAndNoHashIs(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := newCluster(t, "a", "b", "c", "d", "e")
			for _, i := range random.Perm(5)[:2+random.IntN(4)] {
				c.Restart(member.ID(i+1), disktest.NewDisk())
			}
			c.noEncoder = true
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
