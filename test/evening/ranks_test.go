package evening_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/test/evening"
)

// ranked plays an evening that keeps every promise, and gives the part after its first three minutes.
func ranked(t *testing.T, c evening.Config) evening.Minute {
	c.Duration = 5 * time.Minute
	window := evening.Sum(run(t, c)[3:])
	for rank, m := range window.Ranks {
		t.Logf("rank %d: arrivals %v, %.2f of the bitrate, %.2f held down", rank, m.Arrivals, m.Bitrate(), m.HeldDown/m.Played)
	}
	t.Logf("%.4f stalled", window.Stalls())
	assert.Greater(t, window.Busy/window.Slots, 0.95)
	return window
}

func TestLowPriorityGivesUpQualityFirst(t *testing.T) {
	c := realVideo(t, 220, bench.Mixed)
	c.WithLowPriority = 0.5
	ranks := ranked(t, c).Ranks
	assert.Greater(t, ranks[evening.Ordinary].Bitrate(), 1.4*ranks[evening.LowPriority].Bitrate())
	assert.Zero(t, ranks[evening.Ordinary].Refused())
}

func TestLowPriorityIsRefusedFirst(t *testing.T) {
	c := realVideo(t, 450, bench.Mixed)
	c.WithLowPriority = 0.5
	ranks := ranked(t, c).Ranks
	assert.Greater(t, ranks[evening.LowPriority].Refused(), 0.3)
	assert.Less(t, ranks[evening.Ordinary].Refused(), 0.02)
}

func TestLowPriorityGoesLastInABurst(t *testing.T) {
	c := small()
	c.Viewers, c.Rise, c.Duration, c.Burst, c.BurstAt, c.WithLowPriority = 50, 0, 2*time.Minute, 450, time.Minute, 0.5
	ranks := run(t, c)[1].Ranks
	t.Log(ranks[evening.Ordinary].Arrivals, ranks[evening.LowPriority].Arrivals)
	assert.Greater(t, ranks[evening.LowPriority].Refused(), 0.5)
	assert.Less(t, ranks[evening.Ordinary].Refused(), ranks[evening.LowPriority].Refused()/2)
}

func TestAnAudienceThatIsAllOfLowPriorityLosesNothing(t *testing.T) {
	c := realVideo(t, 260, bench.Mixed)
	ordinary := evening.Sum(play(t, c))
	c.WithLowPriority = 1
	minutes, err := evening.Run(c)
	require.NoError(t, err)
	assert.InDelta(t, ordinary.Bitrate(), evening.Sum(minutes).Bitrate(), 0.03)
	assert.InDelta(t, ordinary.Share(0), evening.Sum(minutes).Share(0), 0.03)
}

func TestAViewerWithAFloorGetsItOrIsRefused(t *testing.T) {
	c := realVideo(t, 400, bench.Mixed)
	c.WithFloor = 0.3
	ranks := ranked(t, c).Ranks
	floored, ordinary := ranks[evening.Floored], ranks[evening.Ordinary]
	for rungs := 1; rungs <= evening.Floor.Tier(); rungs++ {
		assert.Zero(t, floored.Arrivals[rungs], "ladders of %d rungs", rungs)
	}
	assert.Positive(t, floored.Refused())
	assert.Less(t, floored.Refused(), 0.6)
	assert.Less(t, floored.HeldDown/floored.Played, 0.1)
	assert.Greater(t, ordinary.HeldDown/ordinary.Played, 0.5)
}

func TestAFloorGivesWayBeforeAStall(t *testing.T) {
	c := small()
	c.Zipf, c.Viewers, c.Players, c.Steered, c.Rise, c.Ramp = 0, 400, bench.Fixed, 1, 0, 2*time.Minute
	c.WithFloor, c.FaultAt, c.Lost = 1, 4*time.Minute, 0.5
	floored := ranked(t, c).Ranks[evening.Floored]
	assert.Greater(t, floored.HeldDown/floored.Played, 0.05)
}
