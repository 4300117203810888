package prewarm_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// zipf draws a rank.
func zipf(l *library, titles int) int { return int(math.Pow(float64(titles+1), l.random.Float64())) }

// learnt has a new coordinator take over, and gives what it is left.
func (l *library) learnt() *audience.Habits {
	l.wait(10 * time.Minute)
	l.elect()
	l.wait(20 * time.Second)
	return audience.ReadHabits(l)
}

func TestHabitsAreLearntFromMissesAloneAndSurviveAnElection(t *testing.T) {
	l := newLibrary(t, 400, 300)
	l.warm(400*openingKeys+20_000, false) // mostly 1080p and 720p, whose requests a CDN then hides
	mix := []media.Rendition{media.R360, media.R360, media.R360, media.R1080}
	for viewer := range 600 {
		l.watch(id(zipf(l, 400)), 4, 0, 192, mix[viewer%len(mix)])
	}
	h := l.learnt()
	assert.InDeltaSlice(t, []float64{0.75, 0, 0, 0.25}, h.Mix[:], 0.07)
	watched, _ := audience.Band(150)
	skipped, _ := audience.Band(250)
	assert.InDelta(t, 1, h.Profile(300)[watched], 0.2)
	assert.InDelta(t, 0, h.Profile(300)[skipped], 0.05)

	keys := l.warm(10_000, false)
	assert.Greater(t, share(keys, in(media.R360)), 0.6)
	assert.Zero(t, share(keys, func(k media.Key) bool { return k.Rendition == media.R720 && k.Index > 2 }))
}

func TestPrewarmFollowsShortLaddersAndDoesNotTakeThemForWishes(t *testing.T) {
	l := newLibrary(t, 200, 100)
	l.warm(200*openingKeys, false)
	mix := []media.Rendition{media.R360, media.R480, media.R720, media.R720, media.R1080, media.R1080}
	for viewer := range 1500 {
		rank, rungs := zipf(l, 200), 2
		if viewer%300 < 30 && viewer < 1000 {
			rungs = 4
		}
		l.watch(id(rank), rungs, uint32(l.random.IntN(90)), 10, min(mix[viewer%len(mix)], media.Rendition(rungs-1)))
	}
	h := l.learnt()
	assert.Greater(t, h.Mix[media.R720]+h.Mix[media.R1080], 0.55)
	assert.Greater(t, share(l.warm(3000, false), in(media.R480)), 0.6)
}

func TestAWrongCatalogueIsCorrectedAndStaysSoAfterAnElection(t *testing.T) {
	const titles = 500
	l := newLibrary(t, titles, 100)
	l.warm(titles*openingKeys, false)
	for viewer := range 3000 {
		l.Arrived(l.now, id(titles+1-zipf(l, titles)), 4)
		if viewer%10 == 0 {
			l.wait(time.Second)
		}
	}
	l.wait(20 * time.Minute)
	l.learnt()
	var top []media.TitleID
	for rank := range 40 {
		top = append(top, id(titles-rank))
	}
	assert.Greater(t, share(l.warm(3000, false), func(k media.Key) bool { return slices.Contains(top, k.Title) }), 0.9)
}

func TestANewTitleIsNotJudgedByTheViewersBeforeIt(t *testing.T) {
	l := newLibrary(t, 100, 100)
	l.apply(ledger.Command{
		Titles: []media.Title{{ID: "embargoed", Popularity: 5, Plan: standIn(100)}},
		Edits:  []ledger.Edit{{ID: "embargoed", From: new(media.DateOf(l.now.Add(time.Hour)))}},
	})
	for range 1000 {
		l.watch(id(zipf(l, 99)), 4, 0, 0)
	}
	l.apply(ledger.Command{
		Titles: []media.Title{{ID: "new", Popularity: 5, Plan: standIn(100)}},
		Edits:  []ledger.Edit{{ID: "t100", Popularity: new(5.0)}},
	})
	l.wait(2 * time.Second)
	keys := l.warm(600, false)
	for _, title := range []media.TitleID{"embargoed", "new", "t100"} {
		assert.Greater(t, share(keys, of(title)), 0.15, title)
	}
}

func TestSoundAndSubtitlesAreWarmedByTheirDemand(t *testing.T) {
	english, welsh, subtitles := media.Audio.Track(0), media.Audio.Track(1), media.Subtitles.Track(0)
	l := newLibrary(t, 300, 100, sourced, func(row *media.Title) {
		row.Plan.Listed = append(slices.Clone(row.Plan.Tracks()),
			media.Track{Rendition: english, Price: time.Millisecond, Language: "en", Default: true},
			media.Track{Rendition: welsh, Price: time.Millisecond, Language: "cy"},
			media.Track{Rendition: subtitles, Price: time.Millisecond, Language: "en"})
	})
	l.warm(300*7*2, false)
	keys := l.warm(2000, false)
	assert.Greater(t, share(keys, in(english)), 5*share(keys, in(welsh)))

	for range 400 {
		l.watch(id(zipf(l, 300)), 4, 0, 50, media.R720, welsh)
	}
	l.learnt()
	keys = l.warm(4000, false)
	assert.Greater(t, share(keys, in(welsh)), 0.3)
	assert.Less(t, share(keys, in(english))+share(keys, in(subtitles)), 0.05)
}

func TestRequestsThatCameByNoPlaylistTeachNothing(t *testing.T) {
	l := newLibrary(t, 100, 100)
	l.watch("t1", 4, 0, 0)
	for rank := 2; rank <= 100; rank++ {
		for i := range uint32(100) {
			l.Missed(media.Key{Title: id(rank), Index: i})
		}
	}
	assert.InDelta(t, media.R360.Share(), l.learnt().Mix[media.R360], 0.01)
}

func TestWhatIsKeptIsWrittenInSmallPiecesAndOnlyWhileViewersCome(t *testing.T) {
	l := newLibrary(t, 20_000, 10)
	written := func(d time.Duration) (bytes int) {
		for end := l.now.Add(d); l.now.Before(end); l.now = l.now.Add(5 * time.Second) {
			_, err := l.Next(l.now, 0)
			require.NoError(t, err)
			size := len(ledger.Command{Settings: l.Keep(l.now)}.Encode()) - len(ledger.Command{}.Encode())
			require.Less(t, size, 12<<10)
			bytes += size
		}
		return bytes
	}
	assert.Zero(t, written(5*time.Minute))
	for range 100 {
		l.Arrived(l.now, id(zipf(l, 20_000)), 4)
	}
	assert.Greater(t, written(15*time.Minute), 20_000*6)
	assert.Zero(t, written(5*time.Minute))
}
