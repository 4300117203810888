package estimate_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/estimate"
	"github.com/wick-cluster/wick/internal/media"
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
	slow := e.Prepared[0]
	assert.InEpsilonSlice(t, []float64{16, 17.64e9, 5.04e9}, []float64{slow.CoreHours, slow.Disk, slow.DiskWithArchive}, 0.001)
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

func TestALaterEveningEncodesOnlyWhatIsUnsaved(t *testing.T) {
	audience := estimate.Evening()
	audience.Viewers, audience.Zipf, audience.Resume, audience.Deep, audience.Buffer = 1000, 0, 1, 0, 0
	at := func(saved float64) *estimate.Estimate {
		e, err := estimate.Later(audience, titles(2000, 10*time.Hour), costs(), 10, saved)
		require.NoError(t, err)
		return e
	}
	first, later, whole := at(0), at(0.75), at(1)
	assert.Equal(t, 1500, later.SavedTitles)
	assert.InEpsilon(t, 0.75*first.AllDisk, later.SavedDisk, 1e-9)
	assert.InEpsilon(t, first.FullQuality.BusyCores/4, later.FullQuality.BusyCores, 0.1, "all titles are as popular")
	assert.InEpsilon(t, first.SourceBits/4, later.SourceBits, 0.1)
	assert.InDelta(t, first.ViewerBits, later.ViewerBits, 0)
	assert.Equal(t, estimate.Fleet{Nodes: 3}, whole.FullQuality)
	assert.Zero(t, whole.DiskAnHour)
}

func TestTelevisionsTakeTheTopRung(t *testing.T) {
	audience, topHeavy := estimate.Evening(), costs()
	audience.Viewers, audience.Zipf, audience.Resume, audience.Deep, audience.Buffer, audience.Televisions = 1000, 0, 1, 0, 0, 1
	topHeavy.Video[3] = estimate.Cost{CPU: 4, Bytes: 3e6}
	e, err := estimate.For(audience, titles(2000, 10*time.Hour), topHeavy, 10)
	require.NoError(t, err)
	assert.InEpsilon(t, 6e9, e.ViewerBits, 0.001)
	assert.InEpsilon(t, 2*742, e.FullQuality.BusyCores, 0.1)
}

func TestMeasurementsAreKeptForTheSameSampleAlone(t *testing.T) {
	path, measured := filepath.Join(t.TempDir(), "costs.json"), 0
	ask := func(source string, fault error) (*estimate.Costs, error) {
		return estimate.Kept(path, []catalog.Row{{Source: source}}, nil, func(string) {}, func() (*estimate.Costs, error) {
			measured++
			return costs(), fault
		})
	}
	_, err := ask("/a.mp4", context.Canceled)
	require.ErrorIs(t, err, context.Canceled)
	for range 2 {
		kept, err := ask("/a.mp4", nil)
		require.NoError(t, err)
		require.Equal(t, costs(), kept)
	}
	_, err = ask("/b.mp4", nil)
	require.ErrorContains(t, err, "delete it")
	require.Equal(t, 2, measured)
}
