package transfer

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

func TestBackgroundWaitsForAGapButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewTraffic()
		wait := func() time.Duration {
			start := time.Now()
			p.Begin(t.Context(), true)()
			return time.Since(start)
		}
		require.Zero(t, wait())
		end := p.Begin(t.Context(), false)
		require.Equal(t, maxYield, wait())
		time.AfterFunc(2*yieldPoll-1, end)
		require.Equal(t, 2*yieldPoll, wait())
	})
}

func TestBackgroundLeavesMostOfASlowDiskToPlayback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow, writes = 100 * time.Millisecond, 10
		p, start := NewTraffic(), time.Now()
		write := func() error { time.Sleep(slow); return nil }
		var background sync.WaitGroup
		for range writes {
			background.Go(func() { assert.NoError(t, p.Write(t.Context(), media.Restore, 0, write)) })
		}
		synctest.Wait()
		require.NoError(t, p.Write(t.Context(), media.Start, 0, write))
		require.Equal(t, slow, time.Since(start), "playback did not queue")
		background.Wait()
		require.Equal(t, (writes+(writes-1)*restFactor)*slow, time.Since(start))
	})
}

func TestRepairWritesSideBySideOnlyOnACalmDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewTraffic()
		turns := func(priority media.Priority, writes int) int {
			start := time.Now()
			var writers sync.WaitGroup
			for range writes {
				writers.Go(func() {
					assert.NoError(t, p.Write(t.Context(), priority, 0, func() error { time.Sleep(briskWrite); return nil }))
				})
			}
			writers.Wait()
			return int(time.Since(start) / briskWrite)
		}
		require.Equal(t, foregroundWrites, turns(media.Restore, foregroundWrites), "the disk's pace is not known yet")
		require.Equal(t, 1, turns(media.Restore, foregroundWrites))
		require.Equal(t, foregroundWrites, turns(media.Prewarm, foregroundWrites))
		turns(media.Start, 1)
		require.Equal(t, foregroundWrites, turns(media.Restore, foregroundWrites))
		time.Sleep(calmAfter)
		require.Equal(t, 1, turns(media.Restore, foregroundWrites))
	})
}

func TestABacklogOfSavesStopsPrewarmUntilItClears(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewTraffic()
		ctx, giveUp := context.WithCancel(t.Context())
		for range 2*backgroundSaves + 1 {
			require.False(t, p.Behind())
			go func() { _, _ = p.BeginSave(ctx, true) }()
			synctest.Wait()
		}
		require.True(t, p.Behind())
		giveUp()
		synctest.Wait()
		require.False(t, p.Behind())
	})
}
