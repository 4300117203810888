package prewarm_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

const openingKeys = prewarm.Opening * media.Tiers

func TestOpeningsComeFirstByPopularity(t *testing.T) {
	l := newLibrary(t, 1300, 100)
	keys := l.warm(1300*openingKeys, false)
	require.Len(t, keys, 1300*openingKeys)
	for i, key := range keys {
		require.Equal(t, id(1+i/openingKeys), key.Title)
		require.Less(t, key.Index, uint32(prewarm.Opening))
	}
	require.Equal(t, media.Key{Title: "t1", Rendition: media.R1080, Index: prewarm.Opening}, l.warm(1, false)[0])
}

func TestOpeningsKeepAShareWhileViewersCome(t *testing.T) {
	l := newLibrary(t, 1000, 1000)
	for range 100 {
		l.watch("t1", 4, 0, 0)
	}
	keys := l.warm(8000, false)
	assert.InDelta(t, 0.14, share(keys, func(k media.Key) bool { return k.Index < prewarm.Opening }), 0.03)
}

func TestOneViewerHardlyDelaysTheOpenings(t *testing.T) {
	l := newLibrary(t, 3000, 1000)
	l.watch("t1", 4, 0, 0)
	var keys []media.Key
	for range 800 {
		keys = append(keys, l.warm(30, false)...)
	}
	assert.Greater(t, share(keys, func(k media.Key) bool { return k.Index < prewarm.Opening }), 0.85)
}

func TestTheFirstMinutesOfManyTitlesComeBeforeTheEndOfAny(t *testing.T) {
	l := newLibrary(t, 50, 1350)
	l.warm(50*openingKeys+2000, false)
	assert.True(t, l.saved[media.Key{Title: "t8", Rendition: media.R1080, Index: 10}])
	assert.False(t, l.saved[media.Key{Title: "t1", Rendition: media.R1080, Index: 1000}])
	assert.False(t, l.saved[media.Key{Title: "t8", Rendition: media.R360, Index: 10}])
}

func TestEverySegmentIsOfferedOnceWhateverHappens(t *testing.T) {
	l := newLibrary(t, 30, 70, func(row *media.Title) {
		if row.ID == "t7" {
			row.Popularity, row.Plan = 0, standIn(1)
		}
	})
	for step := range 1000 {
		if step%50 == 49 {
			l.elect()
		}
		l.watch(id(8+l.random.IntN(20)), 1+l.random.IntN(4), uint32(l.random.IntN(68)), 2, media.R360)
		for _, key := range l.offered(l.random.IntN(30), false) {
			require.False(t, l.saved[key], key)
			l.saved[key] = true
		}
	}
	assert.Len(t, l.saved, (29*70+1)*len(media.Ladder))
}

func TestTrendingTitleCutsIn(t *testing.T) {
	l := newLibrary(t, 300, 100)
	for range 3000 { // long experience says that the catalogue is right
		l.Arrived(l.now, id(zipf(l, 300)), 4)
	}
	l.wait(30 * time.Minute)
	l.warm(300*openingKeys*8, false)
	l.Arrived(l.now, "t299", 4)
	for range 20 {
		l.Arrived(l.now, "t300", 4)
	}
	left := 0
	for _, r := range media.Ladder {
		saved, _ := l.Saved(media.Key{Title: "t300", Rendition: r}, 100)
		left += len(slices.DeleteFunc(saved, func(is bool) bool { return is }))
	}
	require.Greater(t, left, 350)
	assert.EqualValues(t, 1, share(l.warm(left, false), of("t300")))
	assert.Zero(t, share(l.warm(400, false), of("t299")), "one viewer is luck")
}

func TestPinIsDoneOnlyWhenSavedAndDroppedWorkIsOfferedAgain(t *testing.T) {
	l := newLibrary(t, 3, 100)
	require.Empty(t, l.warm(10, true))
	pins, dropped := pinsOf("t3"), media.Key{Title: "t3", Rendition: media.R720, Index: 42}
	l.Pin(pins)
	require.Len(t, l.warm(1000, true), 400)
	delete(l.saved, dropped)
	require.Empty(t, l.Pin(pins))
	l.wait(3 * time.Second)
	require.Equal(t, []media.Key{dropped}, l.warm(1000, true))
	l.wait(3 * time.Second)
	require.Empty(t, l.warm(1000, true))
	require.Equal(t, pins, l.Pin(pins))
}

func TestDroppedWorkIsOfferedAgainButCannotStarveTheRest(t *testing.T) {
	l := newLibrary(t, 20, 100)
	passes := 0
	for range 1000 {
		l.wait(time.Second)
		for _, key := range l.offered(10, false) {
			if key == (media.Key{Title: "t1"}) {
				passes++
			}
			l.saved[key] = key.Title != "t1"
		}
	}
	assert.InDelta(t, 5, passes, 1)
	assert.True(t, l.saved[media.Key{Title: "t20", Index: 99}])
}

func TestARestingTitleWaits(t *testing.T) {
	l := newLibrary(t, 2, 10)
	l.Rest("t1", l.now.Add(5*time.Second))
	l.Pin(pinsOf("t1"))
	assert.Empty(t, l.warm(100, true))
	assert.Zero(t, share(l.warm(100, false), of("t1")))
	l.Pin(nil)
	l.wait(6 * time.Second)
	assert.Len(t, l.warm(100, false), 40)
}

func TestTitlesThatWakeTogetherKeepOneOrder(t *testing.T) {
	woken := func() []media.Key {
		l := newLibrary(t, 30, 10)
		for rank := 1; rank <= 30; rank++ {
			l.Rest(id(rank), l.now.Add(2*time.Second))
		}
		l.wait(3 * time.Second)
		return l.warm(30*openingKeys, false)
	}
	require.Equal(t, woken(), woken())
}

func TestOnlyWhatMayYetBePlayedIsWarmed(t *testing.T) {
	for _, pinned := range []bool{false, true} {
		l := newLibrary(t, 5, 10)
		l.wait(time.Second)
		l.apply(ledger.Command{
			Titles: []media.Title{{ID: "t4~2", Popularity: 1, Plan: standIn(5)}},
			Edits: []ledger.Edit{
				{ID: "t1", Withdrawn: new(true)},
				{ID: "t2", Until: new(media.DateOf(l.now))},
				{ID: "t5", From: new(media.DateOf(l.now.Add(time.Hour)))},
			},
			Delete: []ledger.Deletion{{ID: "t3", Whole: true}},
		})
		pins := pinsOf("t1", "t2", "t3", "t4", "t5")
		if pinned {
			l.Pin(pins)
		}
		warmed := map[media.TitleID]int{}
		for _, key := range l.warm(1000, pinned) {
			warmed[key.Title]++
		}
		assert.Equal(t, map[media.TitleID]int{"t4~2": 20, "t5": 40}, warmed)

		l.apply(ledger.Command{Edits: []ledger.Edit{{ID: "t1", Withdrawn: new(false)}}})
		l.wait(3 * time.Second)
		assert.Len(t, l.warm(1000, pinned), 40, "a title that is released again")
		if pinned {
			assert.Equal(t, pinsOf("t3", "t4", "t5"), l.Pin(pins))
		}
	}
}

func sourced(row *media.Title) {
	row.Plan.StandIn, row.Plan.Build, row.Plan.Source = nil, "test/1", &media.Source{Location: "/" + string(row.ID), Fingerprint: "1", Digest: []byte{1}, Recipe: []byte{1}}
}

func TestASourcesRungsAreOfferedTogether(t *testing.T) {
	l := newLibrary(t, 10, 300, sourced)
	for range 2000 {
		keys := l.warm(3, false)
		require.Len(t, keys, len(media.Ladder))
		for r, key := range keys {
			require.Equal(t, media.Key{Title: keys[0].Title, Rendition: media.Ladder[r], Index: keys[0].Index}, key)
		}
	}
}

// BenchmarkRanking is the pass over all titles, which comes every 20 s at most in a catalogue of this size.
func TestAChangeOfTheCatalogueCostsOnlyItsTitles(t *testing.T) {
	l := newLibrary(t, 2000, 10)
	l.wait(time.Minute)
	other := standIn(10)
	other.Build = "other/1"
	l.read = 0
	l.apply(ledger.Command{Titles: []media.Title{{ID: "new", Popularity: 9, Plan: other}}, Delete: []ledger.Deletion{{ID: id(1), Whole: true}}})
	l.wait(time.Minute)
	require.Equal(t, 2, l.read)
	require.Equal(t, []prewarm.Need{
		{Build: "other/1", Titles: 1, Example: "new"}, {Build: media.StandInBuild, Titles: 1999, Example: id(2)},
	}, l.Needs())
	openings := l.warm(2000*openingKeys, false)
	require.Positive(t, share(openings, of("new")))
	require.Zero(t, share(openings, of(id(1))))
}

func BenchmarkRanking(b *testing.B) {
	const titles = 200_000
	l := newLibrary(b, titles, 1350)
	l.wait(10 * time.Second)
	for range 500 {
		l.offered(0, false)
	}
	for range 1_000_000 {
		l.Arrived(l.now, id(zipf(l, titles)), 4)
	}
	for b.Loop() {
		l.now = l.now.Add(time.Minute)
		l.offered(0, false)
	}
}

func TestADearLowestRungRunsAheadOfTheOthersAsAFloor(t *testing.T) {
	l := newLibrary(t, 200, 50, sourced, func(row *media.Title) {
		for _, r := range media.Ladder {
			row.Plan.Listed = append(row.Plan.Listed, media.Track{Rendition: r, Price: 2*time.Second + r.Price()})
		}
	})
	l.warm(200*openingKeys, false)
	keys := l.warm(4000, false)
	assert.Greater(t, share(keys, in(media.R360)), 3*share(keys, in(media.R1080)))
	assert.True(t, l.saved[media.Key{Title: "t1", Rendition: media.R1080, Index: 49}], "popular titles get every rung meanwhile")
	assert.InDelta(t, share(keys, in(media.R480)), share(keys, in(media.R1080)), 0, "the upper rungs still share a decode")
}
