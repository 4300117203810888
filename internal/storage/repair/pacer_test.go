package repair

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASurveysShareOfACore(t *testing.T) {
	for _, tc := range []struct {
		nodes int
		work  time.Duration
		share float64
	}{
		{3, 100 * time.Millisecond, maxShare},
		{200, 20 * time.Millisecond, minShare},
		{200, 5 * time.Minute, maxShare},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPacer(tc.nodes)
			for range tc.work / time.Millisecond {
				time.Sleep(time.Millisecond)
				require.True(t, p.step(t.Context()))
			}
			require.InEpsilon(t, tc.share, float64(tc.work)/float64(time.Since(p.began)), 0.05)
		})
	}
}

func TestLostCopiesAreReplacedSlowlyWhileSlotsAreShort(t *testing.T) {
	short := false
	s := &Service{cfg: Config{SlotsAreShort: func() bool { return short }}}
	batchOf := func(a action) []move { return slices.Repeat([]move{{duty: duty{action: a}}}, pressedMoves/2) }
	require.Equal(t, entryGap, s.turnOf(batchOf(replace), 0))
	short = true
	require.Equal(t, time.Second/2, s.turnOf(batchOf(replace), 0))
	require.Equal(t, entryGap, s.turnOf(batchOf(evict), 0))
}

func TestAnArchiveOfAnySizeIsReadBackInFourWeeks(t *testing.T) {
	const megabyte = 1 << 20
	require.Equal(t, 8*time.Second, checkInterval(readFraction*megabyte, DefaultScrubRate, 1000))
	for objects := uint64(1); objects <= 1e9; objects *= 10 {
		pass := time.Duration(objects) * checkInterval(readFraction*megabyte, DefaultScrubRate, objects)
		require.LessOrEqual(t, pass, 28*24*time.Hour, "%d objects", objects)
	}
}
