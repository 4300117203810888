package evening_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/evening"
)

// realVideo is an empty cluster of 96 slots whose titles cost what 1080p masters do, and whose viewers share nothing.
func realVideo(t *testing.T, viewers float64, players bench.Players) evening.Config {
	prices, err := media.ParsePriceList("360p=1.3,480p=1.45,720p=1.75,1080p=2.35,audio=0.03,lite=0.85,lead-in=1.2,scatter=0.3")
	require.NoError(t, err)
	c := small()
	c.Slots, c.NoPrewarm, c.Prices, c.Sparse = 96, true, prices, 0.15
	c.Threading = 0.15
	c.Viewers, c.Players, c.Zipf = viewers, players, 0
	c.Deep, c.Steered, c.Nameless, c.MidSegment = 0.25, 1, 0.1, true
	c.Rise, c.Ramp, c.Duration = 0, 2*time.Minute, 3*time.Minute
	return c
}

// atTheFloors plays an evening that must keep the floors of quality after its ramp, and gives that part.
func atTheFloors(t *testing.T, c evening.Config) evening.Minute {
	window := evening.Sum(run(t, c)[2:])
	t.Logf("%.2f viewers a slot, %.3f of the bitrate, %.2f fetched over watched", window.Played/window.Slots, window.Bitrate(), window.Fetched/window.Played)
	assert.Zero(t, window.Arrivals[0], "refusals")
	assert.Zero(t, window.Lite, "seconds in the lite rung")
	assert.Less(t, window.Stalls(), 0.001)
	assert.Greater(t, window.Bitrate(), 0.7)
	return window
}

func TestBuffersGiveWayBeforeQualityThatSavesLittle(t *testing.T) {
	window := atTheFloors(t, realVideo(t, 170, bench.Fixed))
	assert.Greater(t, window.Played/window.Slots, 1.8)
}

func TestPlayersThatAdaptKeepTheirRungsOnABusyCluster(t *testing.T) {
	window := atTheFloors(t, realVideo(t, 152, bench.Mixed))
	assert.Greater(t, window.Played/window.Slots, 1.65)
}

func TestPlayersThatTakeTheSourceStayOnItWhileEncodesQueue(t *testing.T) {
	c := realVideo(t, 215, bench.Mixed)
	c.Standby = []media.Track{{Rendition: media.RSource, Price: 60 * time.Millisecond, Copied: true, Standby: true}}
	window := atTheFloors(t, c)
	assert.Greater(t, window.Source/window.Played, 0.25, "four in ten have the screen for it")
}

// These are three nodes of one slot, as "wick up" makes of four cores, and masters of 4K.
func TestALoneViewerGetsTheLadderThatAnIdleClusterCanCarry(t *testing.T) {
	for list, rungs := range map[string]int{
		"360p=3.6,480p=3.9,720p=4.5,1080p=5.6,lead-in=2": 4,
		"360p=4.6,480p=5,720p=6,1080p=8,lead-in=2":       3,
		"360p=6,480p=8,720p=10,1080p=14,lead-in=2":       1,
	} {
		prices, err := media.ParsePriceList(list)
		require.NoError(t, err)
		top := ordinary
		top.Wants = media.R1080
		c := among(3, 3*time.Minute, evening.Group{Habit: top, Count: 1, From: 2 * time.Second, Titles: 1})
		c.Prices = prices
		_, got := outcomes(t, c)
		assert.Equal(t, 1, got[0].Arrivals[rungs], list)
		assert.Less(t, got[0].Stalls(), 0.01, list)
		assert.Zero(t, got[0].Late, "%s: starts with neither a segment nor a refusal in time", list)
	}
}
