package copies

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/storage/room"
)

func TestAShortBurstOfViewersForecastsOnlyTheNearFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := growth{at: time.Now()}
		watch := func(d time.Duration) {
			for range d / time.Second {
				g.add(1 << 20)
				time.Sleep(time.Second)
			}
		}
		lasts := func(free uint64) time.Duration {
			return room.Assess([]room.Node{{ID: 1, Disk: room.Disk{Total: free, Free: free, Growth: g.add(0), Burst: g.isBurst()}}}).Lasts
		}
		const large, small = 30 << 30, 200 << 20
		watch(10 * time.Second)
		require.Zero(t, lasts(large))
		require.Positive(t, lasts(small))
		watch(15 * time.Minute)
		require.InEpsilon(t, large>>20, lasts(large).Seconds(), 0.1)
		require.Positive(t, lasts(100*large))

		time.Sleep(24 * time.Hour)
		watch(10 * time.Second)
		require.Zero(t, lasts(large), "yesterday's viewers are no part of this trend")
	})
}
