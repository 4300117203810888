package ledger

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

func sourced(id media.TitleID, location, fingerprint string) media.Title {
	t := title(id, time.Minute, 1)
	t.Plan.StandIn, t.Plan.Source = nil, &media.Source{Location: location, Fingerprint: fingerprint, Recipe: []byte{1}}
	return t
}

func TestImportAddsAndUpdates(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		version := f.CatalogVersion()
		renamed, clip := *f.filmTitle(), sourced("clip", "/media/clip.mp4", "1")
		renamed.Name, renamed.Popularity = "Фильм", 0.5

		assert.Equal(t, &Result{Added: 1, Updated: 1}, f.run(Command{Titles: []media.Title{renamed, clip}}))
		assert.Equal(t, &renamed, f.filmTitle())
		assert.Equal(t, 2, f.TitleCount())
		assert.InDelta(t, 1.5, f.TotalPopularity(), 1e-9)
		assert.Greater(t, f.CatalogVersion(), version)
		page, err := f.TitlesByPopularity(nil, 10)
		require.NoError(t, err)
		assert.Equal(t, []*media.Title{&clip, &renamed}, page)

		assert.Equal(t, &Result{}, f.run(Command{Titles: []media.Title{renamed, clip}}), "a retry is harmless")
	})
}

func TestImportIsRefusedWhole(t *testing.T) {
	spoilt := func(id media.TitleID, spoil func(*media.Title)) media.Title {
		t := title(id, 40*time.Second, 5)
		spoil(&t)
		return t
	}
	cases := []struct {
		title media.Title
		want  string
	}{
		{title("film", 41*time.Second, 5), `title "film": the import would change its duration from 40.000 s to 41.000 s`},
		{spoilt("film", func(t *media.Title) { t.Plan.StandIn.Burn = 0.5 }), "its encoder settings"},
		{spoilt("film", func(t *media.Title) { t.Plan.Build = "stand-in/2" }), `to "stand-in/2"`},
		{sourced("film", "/a.mp4", "1"), "whether it has a source"},
		{sourced("clip", "/b.mp4", "1"), "the location of its source"},
		{sourced("clip", "/a.mp4", "2"), "the content of its source"},
		{title("added", time.Minute, 1), `title "added": it is listed twice`},
		{title("", time.Minute, 1), "an id has"},
		{title("a\x00b", time.Minute, 1), "an id has"},
		{title("x", time.Minute, math.NaN()), "popularity"},
		{title("x", time.Minute, math.Inf(1)), "popularity"},
		{title("x", time.Minute, -1), "popularity"},
		{spoilt("x", func(t *media.Title) { t.Plan.SegmentFrames = 0 }), "no segment length"},
		{spoilt("x", func(t *media.Title) { t.Plan.PartFrames = 1 }), "more than two parts"},
		{spoilt("x", func(t *media.Title) { t.Plan.StandIn = nil }), "exactly one encoder"},
		{spoilt("x", func(t *media.Title) { t.Plan.Frames = 0 }), "segments"},
		{spoilt("x", func(t *media.Title) { t.Plan.Frames = math.MaxUint32 }), "segments"},
	}
	onBothStores(t, func(t *testing.T, f fixture) {
		f.run(Command{Titles: []media.Title{sourced("clip", "/a.mp4", "1")}})
		before := f.content()
		for _, tc := range cases {
			result := f.run(Command{Titles: []media.Title{title("added", time.Minute, 1), tc.title}})
			assert.Contains(t, result.Refused, tc.want)
			assert.Zero(t, result.Added)
			assert.Equal(t, before, f.content(), tc.want)
		}
	})
}

func TestALargeImportPagesInOrder(t *testing.T) {
	const count = 140_000 // above the CBOR library's default limit on an array
	f := fixture{OpenMemory(), t}
	titles := catalogue(count)
	titles[count-1].Popularity = math.Copysign(0, -1)
	require.Equal(t, count, f.run(Command{Titles: titles}).Added)

	var after *media.Title
	for seen := 0; seen < count; {
		page, err := f.TitlesByPopularity(after, 999)
		require.NoError(t, err)
		require.Len(t, page, min(999, count-seen))
		for _, after = range page {
			if after.ID != titles[seen].ID {
				t.Fatalf("title %d is %s", seen, after.ID)
			}
			seen++
		}
	}
}

func TestThePlanAloneSaysWhichTracksATitleHas(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		const fifthRung = media.R1080 + 1
		odd := title("odd", 8*time.Second, 1)
		odd.Plan.Listed = []media.Track{{Rendition: media.R480}, {Rendition: fifthRung}}
		require.Equal(t, &Result{Added: 1}, f.run(Command{Titles: []media.Title{odd}}))
		listed, unlisted := media.Key{Title: "odd", Rendition: fifthRung}, media.Key{Title: "odd", Rendition: media.R360}
		assert.Equal(t, []Verdict{Accepted, Unknown}, f.claim(claim(listed, "a", 1, 2), claim(unlisted, "b", 1, 2)))
		var keys []media.Key
		require.NoError(t, f.Scan(nil, func(key media.Key, _ Record) bool {
			keys = append(keys, key)
			return true
		}))
		assert.Equal(t, []media.Key{listed}, keys)

		// A plan that lists none has the first release's four, whatever the ladder becomes.
		for r, want := range []Verdict{Accepted, Accepted, Accepted, Accepted, Unknown} {
			assert.Equal(t, []Verdict{want}, f.claim(claim(media.Key{Title: "film", Rendition: media.Rendition(r)}, "c", 1, 2)))
		}

		odd.ID, odd.Plan.Listed = "twice", []media.Track{{Rendition: media.R480}, {Rendition: media.R480}}
		assert.Contains(t, f.run(Command{Titles: []media.Title{odd}}).Refused, "twice")
	})
}
