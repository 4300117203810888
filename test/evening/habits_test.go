package evening_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/evening"
)

const mixes = 200

// mostStalls is the share of their time for which viewers who were let in may stall.
const mostStalls = 0.001

var (
	ordinary = evening.Habit{Wants: media.R720, Least: 30 * time.Second, Most: 30 * time.Second, Lanes: 1, Speed: 1}
	resting  = evening.Habit{Wants: media.R720, Least: 15 * time.Second, Most: 50 * time.Second, Lanes: 1, Speed: 1}
	download = evening.Habit{Wants: media.R1080, Lanes: 5, Downloads: true}
	preload  = evening.Habit{Preloads: true}
)

// among is an evening of some groups alone, on a cluster that prewarms nothing.
func among(slots float64, length time.Duration, groups ...evening.Group) evening.Config {
	c := small()
	c.Slots, c.Viewers, c.NoPrewarm, c.Rise, c.Duration, c.Groups = slots, 0, true, 0, length, groups
	return c
}

func outcomes(t *testing.T, c evening.Config) (evening.Minute, []evening.Outcome) {
	minutes, got, err := evening.RunGroups(c)
	require.NoError(t, err)
	for i, o := range got {
		t.Logf("%+v: arrivals %v, stalled %.0f of %.0f s, fetched %.0f s, waited up to %v, %d late, %d refused starts, %d other errors",
			c.Groups[i], o.Arrivals, o.Stalled, o.Played, o.Fetched, o.LongestWait.Round(time.Second/10), o.Late, o.Dropped, o.Shed)
	}
	return evening.Sum(minutes), got
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func drawHabit(r *rand.Rand) evening.Habit {
	h := evening.Habit{
		Wants: oneOf(r, media.R480, media.R720, media.R1080, media.R1080),
		Most:  oneOf[time.Duration](r, 16, 30, 30, 50, 60, 120) * time.Second,
		Lanes: oneOf(r, 1, 1, 1, 2, 3), Speed: oneOf(r, 1, 1, 1, 1, 1.5, 2),
		Seeks: oneOf(r, 0, 0.5, 0.5, 3), Pauses: oneOf(r, 0, 0, 0.5),
		Ticketless: r.IntN(5) == 0, CMCD: r.IntN(4) == 0, Balanced: r.IntN(2) == 0,
	}
	h.Least = oneOf(r, h.Most, max(12*time.Second, h.Most/3), max(12*time.Second, h.Most-10*time.Second))
	if r.IntN(5) == 0 {
		h.Downloads, h.Lanes, h.Seeks, h.Pauses = true, oneOf(r, 1, 3, 5, 5, 16), 0, 0
	}
	return h
}

// drawMix gives ordinary viewers, and up to three other kinds of client. Together they may want several times the slots.
func drawMix(seed uint64) evening.Config {
	r := rand.New(rand.NewPCG(seed, 0))
	c := among(oneOf[float64](r, 12, 12, 24, 48), 5*time.Minute)
	c.Seed, c.CDN, c.Opened = seed, r.IntN(3) == 0, oneOf[uint32](r, 0, 0, 2, 16)
	c.Groups = []evening.Group{{Habit: ordinary, Count: int(c.Slots), Over: time.Minute, Titles: 100, Resume: 1.0 / 3}}
	for i := range 1 + r.IntN(3) {
		g := evening.Group{
			Habit: drawHabit(r), Count: int(c.Slots * oneOf(r, 0.5, 2, 4, 8)),
			From: oneOf[time.Duration](r, 0, 20, 90) * time.Second, Over: oneOf[time.Duration](r, 30, 60, 180) * time.Second,
			FirstTitle: oneOf(r, 0, 400*(i+1)), Titles: oneOf(r, 1, 10, 400, 400), Resume: oneOf(r, 0, 1.0/3, 1),
			Session: oneOf(r, 0, 2*time.Minute, 5*time.Minute),
		}
		if g.Downloads {
			g.Count, g.Resume = max(1, g.Count/6), 0
		}
		c.Groups = append(c.Groups, g)
		if r.IntN(4) == 0 {
			g.Habit, g.Count = preload, int(g.Over.Seconds())*oneOf(r, 5, 40)
			c.Groups = append(c.Groups, g)
		}
	}
	return c
}

// stallsOfAMix is the share of their time for which a mix's viewers at ordinary speed stall.
func stallsOfAMix(t *testing.T, seed uint64) float64 {
	c := drawMix(seed)
	t.Logf("%.0f slots, CDN %t, %d segments saved", c.Slots, c.CDN, c.Opened)
	_, got := outcomes(t, c)
	var watched []evening.Minute
	for i, g := range c.Groups {
		if g.Speed == 1 && !g.Downloads {
			watched = append(watched, got[i].Minute)
		}
	}
	return evening.Sum(watched).Stalls()
}

// To see one mix, add its number to the name: -run 'NoMixOfPlayers/mixes/^48$' -v.
func TestNoMixOfPlayersStallsAViewerAtOrdinarySpeed(t *testing.T) {
	t.Parallel()
	stalls := make([]float64, mixes)
	t.Run("mixes", func(t *testing.T) {
		for seed := range stalls {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				stalls[seed] = stallsOfAMix(t, uint64(seed))
			})
		}
	})
	var over []string
	for seed, share := range stalls {
		if share >= mostStalls {
			over = append(over, fmt.Sprintf("%d:%.2f%%", seed, 100*share))
		}
	}
	t.Logf("the mixes that stall: %v", over)
	known.Excess(t, len(over), 0, 31)
}

func TestAFloodOfManifestsLetsNobodyInWhoDoesNotFit(t *testing.T) {
	top := ordinary
	top.Wants = media.R1080
	_, got := outcomes(t, among(12, 110*time.Second,
		evening.Group{Habit: ordinary, Count: 8, Over: 8 * time.Second, Titles: 8, Resume: 1},
		evening.Group{Habit: top, Count: 90, From: 20 * time.Second, Over: time.Minute, FirstTitle: 10, Titles: 1, Resume: 1},
		evening.Group{Habit: preload, Count: 2800, From: 10 * time.Second, Over: 70 * time.Second, FirstTitle: 10, Titles: 1}))
	assert.Zero(t, got[0].Stalled)
	assert.Less(t, got[1].Stalls(), mostStalls)
}

// With a saved opening, the flood can't be told from a premiere behind a CDN, so all who resume are let in.
func TestACrowdThatScattersIsHeldBackAtItsFirstSegments(t *testing.T) {
	top := ordinary
	top.Wants = media.R1080
	c := among(12, 3*time.Minute,
		evening.Group{Habit: ordinary, Count: 8, Over: 8 * time.Second, Titles: 8, Resume: 1},
		evening.Group{Habit: top, Count: 90, From: 20 * time.Second, Over: time.Minute, FirstTitle: 10, Titles: 1, Resume: 1, Session: 5 * time.Minute},
		evening.Group{Habit: preload, Count: 2800, From: 10 * time.Second, Over: 70 * time.Second, FirstTitle: 10, Titles: 1})
	c.Opened = 2
	c.Catalogue[10].Duration *= 8 // or most would land on saved segments, from which they may play on
	_, got := outcomes(t, c)
	assert.Positive(t, got[1].Dropped, "refused starts")
	assert.Zero(t, got[0].Shed+got[1].Shed, "errors to those who are playing")
	assert.Less(t, got[0].Stalls(), 0.02, "every slot is booked first, but with no bound they stall for 40%")
}

func TestPlayersThatRestBetweenFillsStayBooked(t *testing.T) {
	for _, near := range []bool{false, true} {
		resting := resting
		resting.Near = near
		c := among(12, 160*time.Second, evening.Group{Habit: resting, Count: 110, Over: 55 * time.Second, Titles: 110})
		c.Opened = 16
		_, got := outcomes(t, c)
		assert.Less(t, got[0].Stalls(), mostStalls)
	}
}

func TestADownloadInLanesStallsNobody(t *testing.T) {
	_, got := outcomes(t, among(12, 2*time.Minute,
		evening.Group{Habit: ordinary, Count: 6, Over: 3 * time.Second, FirstTitle: 1, Titles: 6},
		evening.Group{Habit: download, Count: 1, From: 15 * time.Second, Titles: 1}))
	assert.Zero(t, got[0].Stalled)
	assert.Less(t, got[0].LongestWait, 2*time.Second)
	assert.Greater(t, got[1].Fetched, 10*105.0, "the idle slots make over ten seconds of it in each")
}

// Shaka gives a request up after 10 s without a byte, and the download after its second error.
func TestNoLaneOfADownloadStarves(t *testing.T) {
	_, got := outcomes(t, among(3, 2*time.Minute, evening.Group{Habit: download, Count: 1, Titles: 1}))
	assert.Less(t, got[0].LongestWait, 10*time.Second)
	assert.Zero(t, got[0].Shed+got[0].Dropped, "errors")
}

func TestAViewerAtTwiceTheSpeedPlaysOnABusyCluster(t *testing.T) {
	for name, cmcd := range map[string]bool{"it states its buffer": true, "it states nothing": false} {
		t.Run(name, func(t *testing.T) {
			fast := ordinary
			fast.Speed, fast.CMCD = 2, cmcd
			_, got := outcomes(t, among(24, 5*time.Minute,
				evening.Group{Habit: fast, Count: 6, Over: 10 * time.Second, Titles: 6},
				evening.Group{Habit: ordinary, Count: 300, From: 30 * time.Second, Over: 4 * time.Minute, FirstTitle: 6, Titles: 300, Session: 5 * time.Minute}))
			require.Positive(t, got[1].Arrivals[0], "refusals")
			assert.Less(t, got[0].Stalls(), 5*mostStalls, "at twice the speed")
			assert.Less(t, got[1].Stalls(), mostStalls, "at the usual speed")
		})
	}
}

func TestViewersOfNearlySavedTitlesBookOnlyTheHoles(t *testing.T) {
	c := among(24, 4*time.Minute, evening.Group{Habit: ordinary, Count: 400, Over: time.Minute, Titles: 400, Resume: 1})
	c.Catalogue, c.Holes = c.Catalogue[:400], 0.02
	all, got := outcomes(t, c)
	t.Logf("%.0f slot seconds were booked, and %.0f used", all.Booked, all.Busy)
	assert.Less(t, all.Booked, 1.5*all.Busy)
	assert.Zero(t, got[0].Stalled)
}

// The nodes see one request for each segment, and so nothing of nearly all of these viewers.
func TestAPremiereBehindACDNIsLetIntoAFullCluster(t *testing.T) {
	c := among(48, 3*time.Minute,
		evening.Group{Habit: ordinary, Count: 900, Over: 3 * time.Minute, FirstTitle: 1, Titles: 900, Session: 5 * time.Minute},
		evening.Group{Habit: ordinary, Count: 3000, From: 90 * time.Second, Over: 10 * time.Second, Titles: 1, Resume: 0.001})
	c.CDN = true
	_, got := outcomes(t, c)
	require.Positive(t, got[0].Arrivals[0], "refusals of the others")
	assert.Greater(t, got[1].Share(admission.Whole), 0.97)
	assert.Less(t, got[1].Stalls(), mostStalls)
}

// A viewer whose last segments a CDN has served asks for just the same, so such a seek can't be refused.
func TestASeekJustPastTheBufferIsServedInTime(t *testing.T) {
	for _, cdn := range []bool{false, true} {
		skipping := ordinary
		skipping.Seeks, skipping.Skips, skipping.Balanced = 1, 1, true
		c := among(24, 5*time.Minute, evening.Group{Habit: skipping, Count: 300, Over: 5 * time.Minute, Titles: 300, Session: 5 * time.Minute})
		c.CDN = cdn
		_, got := outcomes(t, c)
		require.Positive(t, got[0].Arrivals[0], "refusals")
		assert.Zero(t, got[0].Dropped+got[0].Shed, "errors")
		seeks, mayBeLate := skipping.Seeks*got[0].Played/60, 0.0
		if cdn { // it keeps each request open, so a quick second seek looks like another lane
			mayBeLate = 0.01
		}
		assert.LessOrEqual(t, float64(got[0].Late)/seeks, mayBeLate, "with a CDN: %t", cdn)
	}
}

// onAFullCluster is what a few clients get who come just before others have filled the slots.
func onAFullCluster(t *testing.T, h evening.Habit) evening.Outcome {
	_, got := outcomes(t, among(24, 4*time.Minute,
		evening.Group{Habit: h, Count: 3, From: 25 * time.Second, Titles: 3},
		evening.Group{Habit: ordinary, Count: 400, Over: 4 * time.Minute, FirstTitle: 3, Titles: 400, Session: 5 * time.Minute}))
	require.Zero(t, got[0].Arrivals[0], "refusals")
	assert.Less(t, got[1].Stalls(), mostStalls, "the others")
	return got[0]
}

func TestAFastViewerWhoComesToAFullClusterPlaysOn(t *testing.T) {
	fast := ordinary
	fast.Speed = 2
	known.Excess(t, onAFullCluster(t, fast).Stalls(), 5*mostStalls, 0.4)
}

func TestADownloadsLanesAreAnsweredInTimeOnAFullCluster(t *testing.T) {
	known.Excess(t, onAFullCluster(t, download).LongestWait, 10*time.Second, 30*time.Second)
}
