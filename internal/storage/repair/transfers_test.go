package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

func TestABatchOfTransfersWaitsForNoStraggler(t *testing.T) {
	const quick, slow = 100 * time.Millisecond, 4 * time.Second
	for name, c := range map[string]struct {
		quick, slow, stragglers int
		took                    time.Duration
	}{
		"one of many is slow": {19, 1, 1, quick + leastStraggling},
		"half are slow":       {10, 10, 0, slow},
		"the only one is":     {0, 1, 0, slow},
		"none is":             {2 * evictions, 0, 0, 2 * quick},
		"there are none":      {},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var names []disk.Copy
				for i := range c.slow + c.quick {
					names = append(names, disk.Copy{Key: media.Key{Index: uint32(i)}})
				}
				var pool transferPool
				began, finished := time.Now(), 0
				stragglers := pool.run(t.Context(), names, func(disk.Copy) uint32 { return 1000 }, func(name disk.Copy) func() {
					time.Sleep(map[bool]time.Duration{true: slow, false: quick}[int(name.Key.Index) < c.slow])
					return func() { finished++ }
				})
				took := time.Since(began)
				pool.running.Wait()
				require.Equal(t, c.took, took)
				require.ElementsMatch(t, names[:c.stragglers], stragglers)
				require.Equal(t, len(names)-c.stragglers, finished, "a straggler's result is dropped")
			})
		})
	}
}
