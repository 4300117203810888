package evening_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/evening"
)

// withAndWithout plays one evening twice, after the same evening before and the same idle hours.
func withAndWithout(t *testing.T, viewers float64, hours time.Duration, change func(*evening.Config)) (with, without []evening.Minute) {
	need.FullRun(t, "a whole evening takes up to a minute of CPU")
	t.Parallel()
	c := small()
	c.Slots, c.Catalogue = c.Slots/2, c.Catalogue[:len(c.Catalogue)/2]
	c.Viewers, c.Idle, c.Steered = viewers, hours*time.Hour, 0.5
	before := c.Config
	before.Seed++
	c.Before = &before
	change(&c)
	without, err := evening.Run(c)
	require.NoError(t, err)
	c.Prepares = true
	with, err = evening.Run(c)
	require.NoError(t, err)
	return with, without
}

func TestPreparingLaddersRefusesNobodyMore(t *testing.T) {
	for name, c := range map[string]struct {
		viewers       float64
		hours         time.Duration
		leastPrepared float64
	}{
		"an hour before a quiet evening": {60, 1, 0.1},
		"an hour before too many":        {1000, 1, 0},
		"twelve hours":                   {325, 12, 0.25},
		"a week":                         {325, 168, 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			minutes, others := withAndWithout(t, c.viewers, c.hours, func(c *evening.Config) { c.Archive = true }) // with which it prepares soonest
			with, without := evening.Sum(minutes), evening.Sum(others)
			t.Logf("%.0f%% of the viewing was prepared. %d were refused, against %d", 100*with.Prepared/with.Played, with.Arrivals[0], without.Arrivals[0])
			assert.LessOrEqual(t, with.Arrivals[0], without.Arrivals[0])
			assert.InDelta(t, without.Share(admission.Whole), with.Share(admission.Whole), 0.005)
			assert.LessOrEqual(t, with.Stalls(), without.Stalls()+0.0001)
			assert.LessOrEqual(t, with.Late, without.Late)
			assert.GreaterOrEqual(t, with.Prepared/with.Played, c.leastPrepared)
		})
	}
}

// A busier evening than these is prepared only once every quick segment is saved.
func TestTheLossOfHalfOfTheNodesStallsNoViewerOfAPreparedLadder(t *testing.T) {
	for name, c := range map[string]struct {
		viewers       float64
		hours         time.Duration
		leastPrepared float64
	}{
		"the rest can carry them":     {80, 12, 0.4},
		"too busy to prepare so soon": {160, 12, 0},
		"the rest can't carry them":   {325, 168, 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			minutes, others := withAndWithout(t, c.viewers, c.hours, func(c *evening.Config) {
				c.FaultAt, c.Lost, c.Duration = 25*time.Minute, 0.495, 28*time.Minute
			})
			before, with, without := evening.Sum(minutes[:25]), evening.Sum(minutes[25:]), evening.Sum(others[25:])
			assert.GreaterOrEqual(t, before.Prepared/before.Played, c.leastPrepared)
			assert.Zero(t, evening.Sum(minutes).Shed)
			assert.Less(t, without.Stalls(), 0.005)
			assert.Less(t, with.Stalls(), 0.005)
			assert.LessOrEqual(t, with.Share(0), without.Share(0)+0.03, "refusals")
		})
	}
}
