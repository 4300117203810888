package evening_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/test/evening"
)

// rigid is an audience that shares no encodes, and whose players never step down.
func rigid(slots float64) evening.Config {
	c := small()
	c.Slots, c.Zipf, c.Players = slots, 0, bench.Fixed
	return c
}

func TestAFloodOfATinyClusterStallsNobody(t *testing.T) {
	c := rigid(3)
	c.Viewers, c.NoPrewarm, c.Rise, c.Ramp, c.Duration = 30, true, 0, 30*time.Second, 150*time.Second
	all := evening.Sum(play(t, c))
	known.Bug(t, func(t require.TestingT) { assert.Less(t, all.Stalls(), 0.005) })
}

func TestACrawlerCostsASmallClustersViewersNothing(t *testing.T) {
	c := offering(t, rigid(12), 0.7)
	alone, err := evening.Run(c)
	require.NoError(t, err)
	require.InDelta(t, 1, evening.Sum(alone).Share(admission.Whole), 0)
	c.Crawlers = 4
	all := evening.Sum(play(t, c))
	known.Bug(t, func(t require.TestingT) { assert.InDelta(t, 1, all.Share(admission.Whole), 0) })
	known.Bug(t, func(t require.TestingT) { assert.Zero(t, all.Stalled) })
}

func TestTheLossOfTwoNodesOfFiveStallsNobody(t *testing.T) {
	c := rigid(50)
	c.FaultAt, c.Lost = 2*time.Minute, 0.4
	all := evening.Sum(run(t, offering(t, c, 0.9)))
	known.Bug(t, func(t require.TestingT) { assert.Zero(t, all.Stalled) })
}
