package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

var began = time.Unix(1e9, 0)

// unsaved is a feature film of which the given number of each rung's first segments is saved.
func unsaved(saved ...int) wire.Unsaved {
	var u wire.Unsaved
	for r, count := range saved {
		u[r] = audience.Assumed().Unsaved(append(slices.Repeat([]bool{true}, count), make([]bool, film-count)...))
	}
	return u
}

const film = 1350

// ample is room for any viewer.
const ample = time.Hour

var listed = [Whole]time.Duration{media.R360.Price(), media.R480.Price(), media.R720.Price(), media.R1080.Price()}

// costAfter is that of a viewer who comes with so many others.
func costAfter(others int, u wire.Unsaved, prices [Whole]time.Duration) cost {
	c, a := New(), &Arrival{Arrival: wire.Arrival{Title: "t", Unsaved: u}, Prices: prices}
	for range others + 1 {
		c.Arrive(began, a)
	}
	c.budget.dearness = 1 // the other viewers' titles have the standard prices
	return c.costOf(began, a)
}

func TestLadderGoesByWhatTheViewerWouldAdd(t *testing.T) {
	for name, c := range map[string]struct {
		unsaved                wire.Unsaved
		others, rationed, full int
	}{
		"cold":                  {unsaved(0, 0, 0, 0), 0, 1, 0},
		"only its opening":      {unsaved(2, 2, 2, 2), 0, 1, 0},
		"saved":                 {unsaved(film, film, film, film), 0, 4, 4},
		"saved up to 720p":      {unsaved(film, film, film, 0), 0, 3, 3},
		"saved in 360p":         {unsaved(film, 0, 0, 0), 0, 1, 1},
		"its first 17 minutes":  {unsaved(256, 256, 256, 256), 0, 4, 0},
		"cold, and asked twice": {unsaved(0, 0, 0, 0), 1, 1, 0},
		"cold, with a few":      {unsaved(0, 0, 0, 0), 8, 4, 0},
		"cold, with a crowd":    {unsaved(0, 0, 0, 0), 100, 4, 4},
	} {
		cost := costAfter(c.others, c.unsaved, listed)
		assert.Equal(t, Whole, cost.rungs(1, ample), name)
		assert.Equal(t, c.rationed, cost.rungs(0.6, ample), "%s, rationed", name)
		assert.Equal(t, c.full, cost.rungs(0, 0), "%s, full", name)
	}
}

func TestLaddersRankByATitlesOwnPrices(t *testing.T) {
	const ms = time.Millisecond
	for prices, want := range map[[Whole]time.Duration]int{
		listed: 1,
		{2400 * ms, 2500 * ms, 2700 * ms, 4000 * ms}: 3, // every rung pays for the decode
		{100 * ms, 140 * ms, 240 * ms, 400 * ms}:     4,
	} {
		assert.Equal(t, want, costAfter(0, unsaved(0, 0, 0, 0), prices).rungs(0.6, ample), prices)
	}
}

func TestHigherLimitNeverShortensALadder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		u := wire.Unsaved{random.Float64(), random.Float64(), random.Float64(), random.Float64()}
		c, last := costAfter(random.IntN(3), u, listed), 1
		for limit := 0.0; limit < 1.05; limit += 0.05 {
			require.GreaterOrEqual(t, c.rungs(limit, ample), last, "%+v at %g", u, limit)
			last = c.rungs(limit, ample)
		}
		require.Equal(t, Whole, last)
	}
}

// A rush is arrivals, one every gap, who each start in the best rung that they get.
type rush struct {
	titles []media.TitleID
	gap    time.Duration
	waits  bool          // nothing of the titles is saved
	lost   float64       // the share of the slots' time that goes to work which the controller does not foresee
	way    time.Duration // that a viewer takes to come, and again from its verdict to its segment
}

func burstOf(viewers int) (r rush) {
	for i := range viewers {
		r.titles = append(r.titles, media.TitleID(fmt.Sprint("t", i)))
	}
	r.gap = 100 * time.Microsecond
	return r
}

// play counts the viewers by their rungs, and says when the last segment is made, from when its viewer set out.
func (r rush) play(t *testing.T, c *Controller) (counts [Whole + 1]int, slowest time.Duration) {
	made, within := map[media.TitleID]bool{}, Patience(r.waits)+gatherFor
	asks := map[time.Time][]Decision{}
	for now, next, decided := began, 0, 0; decided < len(r.titles) || len(asks) > 0; now = now.Add(time.Millisecond) {
		waited := func(d Decision) time.Duration { return now.Sub(began) - time.Duration(d.Verdict.Number-1)*r.gap }
		for ; next < len(r.titles) && now.Sub(began) >= time.Duration(next)*r.gap; next++ {
			a := wire.Arrival{Title: r.titles[next], Number: uint64(next + 1), Unsaved: unsaved(0, 0, 0, 0), Cold: r.waits, Waits: r.waits}
			c.Arrive(now, &Arrival{Arrival: a, Origin: 1, At: now, Prices: listed})
		}
		c.Load.Starting = max(0, c.Load.Starting-time.Duration((1-r.lost)*c.Load.Slots*float64(time.Millisecond)))
		for _, d := range c.Decide(now) {
			require.Less(t, waited(d), within)
			decided++
			counts[d.Verdict.Rungs]++
			if d.Verdict.Rungs > 0 {
				asks[now.Add(r.way)] = append(asks[now.Add(r.way)], d)
			}
		}
		for _, d := range asks[now] {
			c.Admitted(now, 1, media.Key{Title: d.Title}, 1, false, false)
			if !made[d.Title] {
				c.Load.Starting, made[d.Title] = c.Load.Starting+media.Ladder[d.Verdict.Rungs-1].Price(), true
			}
			slowest = max(slowest, r.way+waited(d)+time.Duration(float64(c.spread(c.Load.Starting))/(1-r.lost)))
		}
		delete(asks, now)
	}
	return counts, slowest
}

func withSlots(slots float64) *Controller {
	c := New()
	c.Load.Slots = slots
	return c
}

func TestBurstLosesQualityBeforeViewers(t *testing.T) {
	for _, waits := range []bool{false, true} {
		burst := func(viewers int) [Whole + 1]int {
			r := burstOf(viewers)
			r.waits = waits
			counts, slowest := r.play(t, withSlots(35))
			assert.LessOrEqual(t, slowest, wire.AnswerWithin)
			return counts
		}
		assert.Equal(t, 35, burst(35)[Whole])
		assert.Zero(t, burst(120)[0])
		assert.Greater(t, 400-burst(400)[0], 4*35, "a slot makes five first segments of 360p in time, and the first few viewers take more")
	}
}

func TestBurstIsInTimeWhenTheForecastIsWrong(t *testing.T) {
	for _, viewers := range []int{40, 120, 400} {
		for _, wrong := range []rush{{lost: 0.3}, {way: 300 * time.Millisecond}, {lost: 0.2, way: 500 * time.Millisecond}} {
			r := burstOf(viewers)
			r.waits, r.lost, r.way = true, wrong.lost, wrong.way
			counts, slowest := r.play(t, withSlots(35))
			t.Log(viewers, wrong, counts, slowest)
			assert.Less(t, slowest, 2900*time.Millisecond, "%d viewers, %+v", viewers, wrong)
			assert.GreaterOrEqual(t, viewers-counts[0], 25, "%d viewers, %+v", viewers, wrong)
		}
	}
}

func TestEvenTheFirstOfACrowdGetsTheWholeLadder(t *testing.T) {
	c := withSlots(2000)
	c.budget.limit = 0.4
	counts, slowest := rush{titles: append(slices.Repeat([]media.TitleID{"premiere"}, 300), "other"), gap: 3 * time.Millisecond}.play(t, c)
	assert.LessOrEqual(t, slowest, wire.AnswerWithin)
	assert.Equal(t, [Whole + 1]int{1: 1, Whole: 300}, counts)
}

func TestQueueThatLagsLetsNobodyIn(t *testing.T) {
	for _, waits := range []bool{false, true} {
		c, r, view := withSlots(2000), burstOf(10), wire.View{}
		c.Load.Lag, r.waits = 1500*time.Millisecond, waits
		counts, _ := r.play(t, c)
		assert.Equal(t, 10, counts[0])
		c.Describe(&view)
		assert.Zero(t, view.Credit)
	}
}

func TestCrawlerOfPlaylistsKeepsNobodyOut(t *testing.T) {
	c := withSlots(24)
	for i := range 500 { // for 5 s, and none asks for a segment
		now := began.Add(time.Duration(i) * 10 * time.Millisecond)
		a := wire.Arrival{Title: media.TitleID(fmt.Sprint("t", i)), Number: uint64(i + 1), Unsaved: unsaved(0, 0, 0, 0), Cold: true, Waits: true}
		c.Arrive(now, &Arrival{Arrival: a, At: now, Prices: listed})
		if decided := c.Decide(now); i > 400 {
			require.Equal(t, []Decision{{Title: a.Title, Verdict: wire.Verdict{Number: a.Number, Rungs: Whole}}}, decided)
		}
	}
}

func TestViewersWhoResumeOneTitleAtPlacesOfTheirOwnAreNoCrowd(t *testing.T) {
	for apart, want := range map[uint32]int{0: 300, 4: 0} {
		c, late := withSlots(12), 0
		for i := range uint32(320) {
			now := began.Add(time.Duration(i) * 100 * time.Millisecond)
			c.budget.full = i >= 20
			c.Arrive(now, &Arrival{Arrival: wire.Arrival{Title: "t", Number: 1, Unsaved: unsaved(0, 0, 0, 0), Cold: true}, At: now, Prices: listed})
			if c.Decide(now.Add(gatherFor))[0].Verdict.Rungs == 0 {
				continue
			}
			key := media.Key{Title: "t", Index: 1 + i*apart}
			c.Admitted(now, 0, key, 1, false, false)
			c.Watch(now, Stream{Key: key.At(key.Index + 1), Price: listed[0]})
			if c.budget.full {
				late++
			}
		}
		assert.Equal(t, want, late, "viewers whom a full cluster let in, %d segments apart", apart)
	}
}

// crowdSlots can carry crowdFits viewers who share nothing.
const crowdSlots, crowdFits = 12, 96

// admittedOfACrowd counts how many get in of 300 viewers who come to one unsaved title at once. Each asks for its
// first segment some way after its verdict, so many segments after the last one's.
func admittedOfACrowd(apart uint32, way time.Duration, waits bool) (admitted int) {
	const step = 10 * time.Millisecond
	c := withSlots(crowdSlots)
	for i := range uint64(300) {
		a := wire.Arrival{Title: "t", Number: i + 1, Viewer: wire.ViewerID(i + 1), Unsaved: unsaved(0, 0, 0, 0), Cold: true, Waits: waits}
		c.Arrive(began, &Arrival{Arrival: a, At: began, Prices: listed})
	}
	asks := map[time.Time][]wire.ViewerID{}
	for now := began; now.Sub(began) <= wire.AnswerWithin; now = now.Add(step) {
		for _, viewer := range asks[now] {
			key := media.Key{Title: "t", Index: uint32(viewer) * apart}
			c.Begins(now, viewer, key, false)
			c.Watch(now, Stream{Key: key.At(key.Index + 1), Price: listed[0]})
			if apart > 0 {
				c.Load.Starting += listed[0]
			}
		}
		c.Load.Starting = max(0, c.Load.Starting-crowdSlots*step)
		c.Review(now)
		for _, d := range c.Decide(now) {
			if d.Verdict.Rungs > 0 {
				admitted++
				asks[now.Add(way)] = append(asks[now.Add(way)], wire.ViewerID(d.Verdict.Number))
			}
		}
	}
	return admitted
}

func TestViewersWhoAllComeBeforeAnyHasResumedAreNoCrowd(t *testing.T) {
	for _, way := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
		for _, waits := range []bool{false, true} {
			assert.LessOrEqual(t, admittedOfACrowd(4, way, waits), crowdFits, "%s, %t", way, waits)
		}
	}
}

func TestSlowViewersWhoAllComeBeforeAnyHasResumedAreNoCrowd(t *testing.T) {
	known.Excess(t, admittedOfACrowd(4, 600*time.Millisecond, true), crowdFits, 250)
}

func TestAllOfAPremiereGetInThoughNoneIsSeenToBegin(t *testing.T) {
	for _, way := range []time.Duration{20 * time.Millisecond, 600 * time.Millisecond, time.Hour} {
		for _, waits := range []bool{false, true} {
			assert.Equal(t, 300, admittedOfACrowd(0, way, waits), "%s, %t", way, waits)
		}
	}
}

func TestAPremiereWhoseOpeningACDNHoldsBooksOnlyWhatItShares(t *testing.T) {
	c := withSlots(24)
	for viewer := wire.ViewerID(1); viewer <= 300; viewer++ {
		c.Arrive(began, &Arrival{Arrival: wire.Arrival{Title: "t", Viewer: viewer}, At: began, Prices: listed})
	}
	for viewer := wire.ViewerID(1); viewer <= 300; viewer++ {
		c.Opens(began, Stream{Key: media.Key{Title: "t", Index: 16}, In: 15, Viewer: viewer, Price: listed[3]})
	}
	assert.Less(t, c.Need(), 0.1)
}

func TestOnlyRefusalsThatGoOnEndOverbooking(t *testing.T) {
	for span, isBurst := range map[time.Duration]bool{2 * time.Second: true, 10 * time.Second: false} {
		c := withSlots(35)
		c.budget.need, c.budget.full = 1.2, true
		for _, now := range []time.Time{began, began.Add(span)} {
			c.Arrive(now, &Arrival{Arrival: wire.Arrival{Title: "t", Number: 1, Unsaved: unsaved(0, 0, 0, 0), Cold: true}, At: now, Prices: listed})
			require.Equal(t, wire.NoSlots, c.Decide(now.Add(gatherFor))[0].Verdict.Refusal)
		}
		c.Review(began.Add(span + time.Second))
		assert.Equal(t, isBurst, c.refuseAt() > 1, span)
	}
}
