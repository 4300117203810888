package estimate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/estimate"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

func titles(count int, length time.Duration) (rows []catalog.Row) {
	for i := range count {
		rows = append(rows, catalog.Row{ID: media.TitleID(fmt.Sprint("t", i)), Duration: length})
	}
	return rows
}

// A segment of any rung takes 2 s, so a viewer who shares nothing keeps half a core busy.
func costs() *estimate.Costs {
	rung := estimate.Cost{CPU: 2, Bytes: 1e6}
	return &estimate.Costs{Video: [4]estimate.Cost{rung, rung, rung, rung}, Cheapest: estimate.Cost{CPU: 1}, SourceBytes: 4e6, Length: 600}
}

func TestViewersWhoShareNothingEachNeedTheirOwnEncodes(t *testing.T) {
	audience := estimate.Evening()
	audience.Viewers, audience.Zipf, audience.Resume, audience.Deep, audience.Buffer = 1000, 0, 1, 0, 0
	e, err := estimate.For(audience, titles(10_000, 10*time.Hour), costs(), 10)
	require.NoError(t, err)
	assert.InEpsilon(t, 742, e.FullQuality.BusyCores, 0.05)
	assert.InEpsilon(t, 275, e.NoRefusal.BusyCores, 0.05)
	assert.InDelta(t, 89, e.FullQuality.Nodes, 3)
	assert.InEpsilon(t, 8e9, e.SourceBits, 0.05)
	assert.InEpsilon(t, 2e9, e.ViewerBits, 0.001)
	assert.InEpsilon(t, 200_000, e.AllCoreHours, 0.001)
	assert.InEpsilon(t, 720e12, e.AllDisk, 0.001)
}

// All of it is saved long before the audience is at its largest.
func TestASmallCatalogueIsSizedForItsBusiestMinutes(t *testing.T) {
	audience := estimate.Evening()
	audience.Viewers = 5000
	e, err := estimate.For(audience, titles(5, 0), costs(), 10)
	require.NoError(t, err)
	assert.Greater(t, e.FullQuality.BusyCores, 20.0)
	assert.InDelta(t, e.AllDisk, e.DiskAnHour, 1)
}

func TestOnlyTitlesWithASourceAreSampled(t *testing.T) {
	rows := titles(10, time.Hour)
	_, err := estimate.Measure(t.Context(), estimate.Sample(rows, 5), nil, nil)
	require.ErrorContains(t, err, "no title has a source")
	rows[3].Source = "/a.mp4"
	assert.Equal(t, rows[3:4], estimate.Sample(rows, 5))
}
