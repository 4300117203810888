package evening_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/media"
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
	assert.Less(t, all.Stalls(), 0.001)
}

func TestACrawlerCostsASmallClustersViewersNothing(t *testing.T) {
	c := offering(t, rigid(12), 0.7)
	alone, err := evening.Run(c)
	require.NoError(t, err)
	require.InDelta(t, 1, evening.Sum(alone).Share(admission.Whole), 0)
	c.Crawlers = 4
	all := evening.Sum(play(t, c))
	assert.InDelta(t, 1, all.Share(admission.Whole), 0)
	assert.Zero(t, all.Stalled)
}

// On these evenings, some viewers get short ladders even without a crawler.
func TestACrawlerShortensNoMoreLaddersWhileSlotsAreShort(t *testing.T) {
	c := offering(t, rigid(12), 0.7)
	wholeLadders := func(crawlers int) float64 {
		c.Crawlers = crawlers
		minutes, err := evening.Run(c)
		require.NoError(t, err)
		return evening.Sum(minutes).Share(admission.Whole)
	}
	const evenings = 8
	var lost float64
	for c.Seed = 2; c.Seed < 2+evenings; c.Seed++ {
		lost += (wholeLadders(0) - wholeLadders(4)) / evenings
	}
	t.Logf("the crawlers cost %.1f%% of viewers their whole ladder", 100*lost)
	assert.LessOrEqual(t, lost, 0.0)
}

func TestTheLossOfTwoNodesOfFiveStallsNobody(t *testing.T) {
	c := rigid(50)
	c.FaultAt, c.Lost = 2*time.Minute, 0.4
	all := evening.Sum(run(t, offering(t, c, 0.9)))
	assert.Zero(t, all.Stalled)
}

func TestTheLossOfOneHostOfThreeStallsNobody(t *testing.T) {
	c := rigid(24)
	c.FaultAt, c.Lost = 2*time.Minute, 0.33
	c = offering(t, c, 3)
	unsteered, err := evening.Run(c)
	require.NoError(t, err)
	c.Steered = 1
	assert.Less(t, evening.Sum(play(t, c)).Stalls(), 0.001)
	assert.Less(t, evening.Sum(unsteered).Stalls(), 0.001)
}

func TestTheLossOfOneHostOfThreeStallsNobodyOnAnyEvening(t *testing.T) {
	c := rigid(24)
	c.FaultAt, c.Lost = 2*time.Minute, 0.33
	known.Excess(t, evenings(t, offering(t, c, 3), 6).Stalls(), 0.001, 0.004)
}

// evenings sums up several that differ only in their seeds.
func evenings(t *testing.T, c evening.Config, count uint64) evening.Minute {
	var minutes []evening.Minute
	for c.Seed = 1; c.Seed <= count; c.Seed++ {
		more, err := evening.Run(c)
		require.NoError(t, err)
		minutes = append(minutes, more...)
	}
	return evening.Sum(minutes)
}

func TestViewersWhoComeFromACDNsOpeningsAndStayStallNobody(t *testing.T) {
	c := rigid(24)
	c.CDN, c.Opened, c.Resume, c.Viewers, c.Session = true, 16, 0, 310, 2*time.Hour
	c.Rise, c.Ramp, c.Duration = 0, 40*time.Second, 280*time.Second
	assert.Less(t, evenings(t, c, 2).Stalls(), 0.001)
}

func TestAFullClusterOfRealVideoKeepsNobodyWaiting(t *testing.T) {
	c := realVideo(t, 100, bench.Fixed)
	c.Slots, c.Steered = 24, 0
	all := evenings(t, c, 3)
	assert.Less(t, all.Stalls(), 0.0002)
	known.Excess(t, float64(all.Slow)/float64(all.Requests), 0, 0.3)
}

// These are about the mean prices of a catalogue of which a fifth is 4K or ProRes.
func TestAFullClusterOfCostlyMastersStallsNobody(t *testing.T) {
	prices, err := media.ParsePriceList("360p=3.6,480p=3.9,720p=4.5,1080p=5.6,audio=0.05,lite=2.4,lead-in=2,scatter=0.6")
	require.NoError(t, err)
	c := realVideo(t, 123, bench.Mixed)
	c.Slots, c.Prices, c.Ramp, c.Duration = 128, prices, 45*time.Second, 75*time.Second
	known.Excess(t, evenings(t, c, 3).Stalls(), 0.001, 0.01)
}

// They ask for no segment in their first minute, just as a crawler of playlists never does.
func TestViewersWhoseOpeningsACDNHoldsAreAdmittedOnlyAsFarAsTheyFit(t *testing.T) {
	c := rigid(24)
	c.CDN, c.Opened, c.Resume, c.Viewers = true, 16, 0, 310
	c.Rise, c.Ramp, c.Duration = 0, 20*time.Second, 280*time.Second
	all := evening.Sum(run(t, c))
	assert.Less(t, all.Stalls(), 0.001)
	c.Nameless = 1
	nameless, err := evening.Run(c)
	require.NoError(t, err)
	known.Excess(t, evening.Sum(nameless).Stalls(), 0.001, 0.4)
}

func TestATenfoldFloodOfASmallClusterStallsNobody(t *testing.T) {
	c := rigid(8)
	c.Viewers, c.Deep, c.Rise, c.Ramp, c.Duration = 240, 0.25, 0, 30*time.Second, 270*time.Second
	assert.Less(t, evenings(t, c, 4).Stalls(), 0.001)
}

func TestAFloodOfRealVideoOnNodesOfOneSlotHarmsNobodyWhoIsLetIn(t *testing.T) {
	c := realVideo(t, 30, bench.Fixed)
	c.Slots, c.Steered, c.Ramp, c.Duration = 3, 0, 30*time.Second, 90*time.Second
	all := evenings(t, c, 30)
	known.Excess(t, all.Late+all.Dropped, 0, 30) // first segments that were late or refused
	known.Excess(t, all.Stalls(), 0.001, 0.03)
}

// The loss takes both copies of a quarter of what was saved, and the survivors must make that too.
func TestTheLossOfHalfOfAFullClusterStallsNobody(t *testing.T) {
	c := small()
	c.Slots, c.Viewers, c.Steered, c.Rise, c.Duration = 40, 330, 1, 8*time.Minute, 12*time.Minute
	c.FaultAt, c.Lost = 9*time.Minute, 0.5
	after := evening.Sum(play(t, c)[9:])
	assert.Zero(t, after.Shed, "refused watchers")
	known.Excess(t, after.Stalls(), 0.001, 0.045)
}
