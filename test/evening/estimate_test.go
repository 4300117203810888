package evening_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/estimate"
	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/evening"
)

// estimated gives a first evening of real video, and what "wick estimate" says that it needs.
func estimated(t *testing.T) (evening.Config, *estimate.Estimate) {
	c := realVideo(t, 0, bench.Mixed)
	c.Config = estimate.Evening()
	c.Seed, c.Viewers, c.Players = 1, 300, bench.Mixed

	var costs estimate.Costs
	costs.Cheapest.CPU, costs.Audio.CPU = c.Prices.Lite.Seconds(), c.Prices.Audio.Seconds()
	for tier, price := range c.Prices.Video {
		costs.Video[tier].CPU = price.Seconds()
	}
	var rows []catalog.Row
	for _, title := range c.Catalogue {
		length := time.Duration(title.Duration) * time.Second
		rows = append(rows, catalog.Row{ID: media.TitleID(title.ID), Duration: length, Popularity: title.Popularity})
	}
	needs, err := estimate.For(c.Config, rows, &costs, 10)
	require.NoError(t, err)
	return c, needs
}

func TestTheEstimatedSlotsForNoRefusalsRefuseNobody(t *testing.T) {
	c, needs := estimated(t)
	c.Slots = float64(needs.NoRefusal.Slots)
	all := evening.Sum(run(t, c))
	t.Logf("%.0f slots, arrivals by their rungs %v, %.3f of the bitrate", c.Slots, all.Arrivals, all.Bitrate())
	assert.Zero(t, all.Arrivals[0], "refusals")
}

func TestTheEstimatedSlotsForFullQualityShortenNoLadder(t *testing.T) {
	c, needs := estimated(t)
	c.Slots = float64(needs.FullQuality.Slots)
	minutes := run(t, c)
	peak := evening.Sum(minutes[len(minutes)-2:])
	t.Logf("%.0f of %.0f slots were busy at the peak, and %.0f were estimated", c.Slots*peak.Busy/peak.Slots, c.Slots, needs.FullQuality.BusyCores)
	assert.InDelta(t, 1, evening.Sum(minutes).Share(admission.Whole), 0)
}
