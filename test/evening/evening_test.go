// These run on one goroutine each, where the race detector would only make them ten times as slow.
package evening_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/evening"
)

// small is the first evening at a twenty-fifth of the size, with viewers who offer about 170%.
func small() evening.Config {
	c := evening.Config{Config: bench.Standard(), Slots: 80}
	c.Seed, c.Viewers, c.Players, c.Ramp, c.Rise, c.Duration = 1, 650, bench.Mixed, 0, 20*time.Minute, 35*time.Minute
	for rank := 1; rank <= 1600; rank++ {
		c.Catalogue = append(c.Catalogue, api.Title{ID: fmt.Sprint("t", rank), Duration: 5400, Segments: 1350, Popularity: 1 / float64(rank)})
	}
	return c
}

// run plays an evening, in which every start and seek must be in time, and nobody who is in may be refused.
func run(t *testing.T, c evening.Config) []evening.Minute {
	minutes := play(t, c)
	all := evening.Sum(minutes)
	assert.Zero(t, all.Late, "late starts")
	assert.Zero(t, all.LateSeeks, "late seeks")
	assert.Zero(t, all.LateRefusals, "late refusals")
	assert.Zero(t, all.Dropped, "refused starts and seeks")
	assert.Zero(t, all.Shed, "refused watchers")
	assert.Less(t, all.Stalls(), 0.005)
	return minutes
}

func play(t *testing.T, c evening.Config) []evening.Minute {
	need.FullRun(t, "a whole evening takes up to a minute of CPU")
	t.Parallel()
	minutes, err := evening.Run(c)
	require.NoError(t, err)
	return minutes
}

func TestOverloadCostsQualityAndNoViewer(t *testing.T) {
	for name, change := range map[string]func(*evening.Config){
		"standard":          func(*evening.Config) {},
		"flat":              func(c *evening.Config) { c.Zipf, c.Viewers = 0.6, 400 },
		"short sessions":    func(c *evening.Config) { c.Session, c.Viewers = time.Minute, 400 },
		"all want 1080p":    func(c *evening.Config) { c.Mix, c.Players = [4]float64{3: 1}, bench.Fixed },
		"wrong popularity":  func(c *evening.Config) { c.Misranked = 1 },
		"a new coordinator": func(c *evening.Config) { c.FaultAt = 25 * time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			c := small()
			change(&c)
			minutes := run(t, c)
			all, peak := evening.Sum(minutes), evening.Sum(minutes[20:])
			assert.Zero(t, all.Arrivals[0], "refusals")
			assert.Less(t, all.Stalls(), 0.001)
			assert.Greater(t, peak.Busy/peak.Slots, 0.97, "slots idle while ladders are short")
			assert.Greater(t, peak.Share(admission.Whole), 0.25)
			best := 0.0 // at a steady peak ever more is saved, so quality should only rise
			for i, m := range minutes[22:] {
				best = max(best, m.Bitrate())
				assert.Less(t, best-m.Bitrate(), 0.15, "quality swings in minute %d", 22+i)
			}
		})
	}
}

// Those who came early keep every rung, and hardly anybody leaves. Their players make the room.
func TestLongSessionsCostNoViewer(t *testing.T) {
	c := small()
	c.Session, c.Viewers = 40*time.Minute, 800
	all := evening.Sum(run(t, c))
	assert.Zero(t, all.Arrivals[0], "refusals")
	assert.Less(t, all.Stalls(), 0.001)
}

// Some players always step down, which must not excuse an overload that lasts.
func TestLastingOverloadOfPlayersThatAdaptStallsNobody(t *testing.T) {
	c := small()
	c.Viewers = 1400
	all := evening.Sum(run(t, c))
	assert.Positive(t, all.Arrivals[0], "refusals")
	assert.Less(t, all.Stalls(), 0.001)
}

// offering sets the audience to one that is steady, and offers a load.
func offering(t *testing.T, c evening.Config, load float64) evening.Config {
	c.Rise, c.Ramp, c.Duration = 0, 90*time.Second, 210*time.Second
	for range 5 {
		asked, err := bench.Asked(c.Config, c.Catalogue)
		require.NoError(t, err)
		price := 0.0
		for _, p := range asked {
			price += p
		}
		c.Viewers *= load * c.Slots * c.Duration.Seconds() / price
	}
	return c
}

func TestEverybodyGetsTheWholeLadderWhileThereIsRoom(t *testing.T) {
	for slots, load := range map[float64]float64{24: 0.8, 80: 0.85, 500: 0.89} {
		t.Run(fmt.Sprint(slots), func(t *testing.T) {
			c := small()
			c.Slots = slots
			assert.InDelta(t, 1, evening.Sum(run(t, offering(t, c, load))).Share(admission.Whole), 0)
		})
	}
}

func TestLosingAQuarterOfTheSlotsCostsNoViewer(t *testing.T) {
	c := small()
	c.Slots, c.FaultAt, c.Lost = 300, 2*time.Minute, 0.25
	all := evening.Sum(run(t, offering(t, c, 0.8)))
	assert.Zero(t, all.Arrivals[0], "refusals")
}

func TestViewersAreRefusedWhenTheLowestRungDoesNotFit(t *testing.T) {
	c := small()
	c.Zipf, c.Viewers = 0, 1000
	minutes := run(t, c)
	peak := evening.Sum(minutes[20:])
	assert.Positive(t, peak.Arrivals[0], "refusals")
	assert.Greater(t, peak.Played/peak.Slots, 8.0, "a slot carries 8 viewers of 360p, and more who share")
}

// namelessShares are the two audiences of a flood. Admission must judge both, and does so by different means.
var namelessShares = map[string]float64{"with tickets": 0, "without tickets": 1}

func TestFloodIsNotLetInBeforeItsNeedShows(t *testing.T) {
	for name, nameless := range namelessShares {
		t.Run(name, func(t *testing.T) {
			c := small()
			c.Nameless = nameless
			c.Zipf, c.Viewers, c.Players, c.Rise, c.Ramp, c.Duration = 0, 1500, bench.Fixed, 0, time.Minute, 2*time.Minute
			minutes := run(t, c)
			all := evening.Sum(minutes)
			assert.Less(t, minutes[0].Stalls(), 0.03, "in the minute in which they offer six times the slots")
			assert.Less(t, minutes[2].Stalls(), 0.005)
			assert.Greater(t, all.Busy/all.Slots, 0.95)
		})
	}
}

// Prewarm has saved the openings, so the cost of these viewers shows only once they are all in.
func TestFloodIsJudgedByWhatItWillCost(t *testing.T) {
	for name, nameless := range namelessShares {
		for _, opened := range []uint32{2, 16, 30} {
			t.Run(fmt.Sprint(opened, " ", name), func(t *testing.T) {
				c := small()
				c.Nameless = nameless
				c.Slots, c.Opened, c.Zipf, c.Viewers, c.Players = 24, opened, 0, 210, bench.Fixed
				c.Rise, c.Ramp, c.Duration = 0, 20*time.Second, 280*time.Second
				all := evening.Sum(run(t, c))
				assert.Less(t, all.Stalls(), 0.001)
				assert.Greater(t, all.Busy/all.Slots, 0.8)
			})
		}
	}
}

// peak is a fifth of the fleet, full from its fourth minute on, with a burst as its sixth begins.
func peak() evening.Config {
	c := small()
	c.Slots, c.Viewers, c.Rise, c.Duration, c.Burst, c.BurstAt = 400, 2800, 3*time.Minute, 8*time.Minute, 1371, 5*time.Minute
	for rank := len(c.Catalogue) + 1; rank <= 8000; rank++ {
		c.Catalogue = append(c.Catalogue, api.Title{ID: fmt.Sprint("t", rank), Duration: 5400, Segments: 1350, Popularity: 1 / float64(rank)})
	}
	return c
}

func TestBurstDoesNotOverrunACoordinatorThatIsNearlyFull(t *testing.T) {
	c := peak()
	c.SlowAt, c.Toil = 4*time.Minute, 290*time.Microsecond
	minutes := run(t, c)
	all, before := evening.Sum(minutes), minutes[4]
	require.Greater(t, before.Toiled, 0.88*60, "the coordinator's load")
	assert.Greater(t, minutes[5].Saved, before.Saved*9/10)
	assert.Zero(t, evening.Sum(minutes[6:]).Arrivals[0], "refusals after the burst")
	assert.Less(t, all.Stalls(), 0.001)
}

func TestCoordinatorWithThriceTooMuchWorkKeepsItsPaceAndRefusesTheRestInTime(t *testing.T) {
	c := peak()
	c.SlowAt, c.Toil = 4*time.Minute, 3*290*time.Microsecond
	minutes := play(t, c)
	all := evening.Sum(minutes)
	assert.Zero(t, all.Late+all.LateRefusals+all.Shed, "broken promises")
	for _, m := range minutes[4:] {
		assert.Greater(t, m.Saved, minutes[3].Saved*3/10)
	}
	known.Excess(t, all.Stalls(), 0.005, 0.15)
	if all.LateSeeks > 0 { // they go from none to four with any change of the scheduler
		known.Excess(t, all.LateSeeks, 0, 4)
	}
}

func TestBurstAndTheLossOfHalfTheNodesRefuseNobodyWhoIsWatching(t *testing.T) {
	c := peak()
	c.FaultAt, c.Lost = c.BurstAt+20*time.Second, 0.475
	after := evening.Sum(run(t, c)[5:])
	assert.Greater(t, after.Busy/after.Slots, 0.95)
}

func TestCrawlersCostViewersLittleLadderAndNoSpeed(t *testing.T) {
	c := small()
	c.Slots, c.Crawlers = 400, 16
	all := evening.Sum(run(t, offering(t, c, 0.8)))
	assert.Greater(t, all.Share(admission.Whole), 0.9, "they add a tenth to the load")
	assert.Less(t, all.ColdAt(0.99), 500*time.Millisecond)
	assert.Zero(t, all.Stalled)
}

func TestACoordinatorThatIsShortOfCPULetsInOnlyThoseWhomItCanServe(t *testing.T) {
	c := peak()
	c.Burst, c.Toil = 0, 3*290*time.Microsecond
	all := evening.Sum(play(t, c))
	assert.Positive(t, all.Arrivals[0], "refusals")
	assert.Zero(t, all.Late+all.LateRefusals+all.Shed, "broken promises")
	assert.Less(t, all.Stalls(), 0.001)
}
