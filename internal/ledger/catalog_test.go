package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func (f fixture) must(c Command) *Result {
	result := f.run(c)
	require.Empty(f.t, result.Refused)
	return result
}

func (f fixture) current(id media.TitleID) *media.Title {
	t, _, err := f.Newest(id)
	require.NoError(f.t, err)
	return t
}

func (f fixture) ranked() (ids []media.TitleID) {
	page, err := f.TitlesByPopularity(nil, 100)
	require.NoError(f.t, err)
	for _, t := range page {
		ids = append(ids, t.ID)
	}
	require.Len(f.t, ids, f.TitleCount())
	return ids
}

func (f fixture) next(id media.TitleID) media.TitleID {
	titleStates, err := f.TitleStates([]media.TitleID{id})
	require.NoError(f.t, err)
	return titleStates[0].Next
}

// copied checks that a snapshot carries all of the ledger's state.
func (f fixture) copied() fixture {
	twin := fixture{OpenMemory(), f.t}
	_, err := twin.Restore(bytes.NewReader(f.snapshot()))
	require.NoError(f.t, err)
	require.Equal(f.t, durable(f.state.Load()), durable(twin.state.Load()))
	return twin
}

func TestARepeatedCommandDoesNotUndoALaterOne(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		pause := Command{Nonce: []byte("1"), Settings: []Setting{Switch(PrewarmPaused, true)}, Titles: []media.Title{title("new", time.Minute, 1)}}
		first := f.run(pause)
		f.run(Command{Nonce: []byte("2"), Settings: []Setting{Switch(PrewarmPaused, false)}})
		for _, l := range []fixture{f.copied(), f} {
			assert.Equal(t, first, l.run(pause))
			assert.Empty(t, l.Settings(PrewarmPaused))
		}
	})
}

func TestOldNoncesAreForgotten(t *testing.T) {
	f := fixture{OpenMemory(), t}
	for i := range remembered + 10 {
		f.run(Command{Nonce: []byte(numbered(i))})
	}
	assert.Len(t, f.content(), 3+2*remembered)
}

func TestAnEditHoldsForEveryRevision(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		require.True(t, f.filmTitle().Plays(time.Now()))
		require.Equal(t, media.TitleID("film~2"), f.next("film"))
		from := media.Date(5000)
		f.must(Command{Titles: []media.Title{title("film~2", time.Minute, 5)}, Edits: []Edit{{ID: "film", From: &from, Popularity: new(9.0)}}})
		f.must(Command{Edits: []Edit{{ID: "film", Withdrawn: new(true), Name: new("")}}})

		want := media.Availability{Withdrawn: true, From: from}
		assert.Equal(t, want, f.filmTitle().Availability)
		assert.True(t, f.filmTitle().Replaced)
		assert.Equal(t, &media.Title{ID: "film~2", Popularity: 9, Plan: title("", time.Minute, 0).Plan, Availability: want}, f.current("film"))
		assert.Equal(t, []media.TitleID{"film~2"}, f.ranked())
		assert.InDelta(t, 9, f.TotalPopularity(), 1e-9)

		f.must(Command{Edits: []Edit{{ID: "film", Withdrawn: new(false), From: new(media.Date(0))}}})
		assert.Zero(t, f.filmTitle().Availability)
	})
}

func TestAChangeOfTheCatalogueIsRefusedWhole(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		f.must(Command{})
		before := f.content()
		for want, c := range map[string]Command{
			"no such title":         {Edits: []Edit{{ID: "film", Withdrawn: new(true)}, {ID: "nothing"}}},
			"popularity":            {Edits: []Edit{{ID: "film", Popularity: new(-1.0)}}},
			"has not been replaced": {Delete: []Deletion{{ID: "added", Whole: true}, {ID: "film"}}},
			"a number from 2":       {Delete: []Deletion{{ID: "film~1"}}},
		} {
			c.Titles = []media.Title{title("added", time.Minute, 1)}
			assert.Contains(t, f.run(c).Refused, want)
			assert.Equal(t, before, f.content(), want)
			assert.Empty(t, f.Erasing())
			assert.Equal(t, []Verdict{Unknown}, f.claim(claim(media.Key{Title: "added"}, "a", 1, 2)))
		}
	})
}

func TestARelocationKeepsTheRecipe(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		clip := sourced("clip", "/a.mp4", "1")
		f.must(Command{Titles: []media.Title{clip}})
		require.Equal(t, clip.Plan, f.current("clip").Plan)
		to := media.Source{Location: "/b.mp4", Fingerprint: "2", Digest: []byte{7}, Recipe: []byte("other")}
		move := Relocation{ID: "clip", From: clip.Plan.Source, To: to}
		result := f.must(Command{Relocate: []Relocation{move, move, {ID: "film", To: to}, {ID: "nothing", To: to}}})
		assert.Equal(t, []Verdict{Accepted, Moved, Unknown, Unknown}, result.Relocated)
		to.Recipe = clip.Plan.Source.Recipe
		assert.Equal(t, &to, f.current("clip").Plan.Source)
	})
}

func TestADeletedTitleNeverComesBack(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		const segments = eraseStep + 100
		long := title("long", segments*media.SegmentLength, 1)
		f.must(Command{Titles: []media.Title{long}})
		claims := []Claim{claim(film(0), "kept", 1, 2)}
		for i := range uint32(segments) {
			claims = append(claims, claim(media.Key{Title: "long", Index: i}, "gone", 2, 3))
		}
		f.claim(claims...)
		gone := claims[1]
		record := f.record(gone.Key)

		result := f.must(Command{
			Delete: []Deletion{{ID: "long", Whole: true}}, Erase: []media.TitleID{"long", "film"},
			Claims: []Claim{claim(media.Key{Title: "long", Rendition: media.R720}, "late", 1, 2)},
			Moves:  []Move{{Key: gone.Key, Digest: gone.Digest, From: record.Holders, Add: receipts(4, 5)}},
		})
		assert.Equal(t, &Result{Claims: []Verdict{Unknown}, Moves: []Verdict{Unknown}}, result)
		for steps := 0; ; steps++ {
			l := f.copied()
			assert.Nil(t, l.current("long"))
			assert.Equal(t, []media.TitleID{"film"}, l.ranked())
			_, saved, _ := l.Record(gone.Key)
			assert.False(t, saved)
			require.NoError(t, l.Scan(nil, func(key media.Key, _ Record) bool { return assert.Equal(t, film(0), key) }))
			assert.Equal(t, []Verdict{Unknown}, l.run(Command{Adopt: []Adoption{{Key: gone.Key, Record: record}}}).Adopted)
			assert.Contains(t, l.run(Command{Titles: []media.Title{long}}).Refused, "deleted")
			if len(f.Erasing()) == 0 {
				require.Equal(t, 2, steps)
				break
			}
			f.must(Command{Erase: f.Erasing()})
		}
		assert.Equal(t, []uint64{1, 1, 1, 0}, []uint64{f.Records(), f.Held(1), f.Held(2), f.Held(3)})

		long.ID = f.next("long")
		f.must(Command{Titles: []media.Title{long}})
		assert.Equal(t, media.TitleID("long~2"), f.current("long").ID)
	})
}

func TestAnOldRevisionIsDeletedAlone(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		f.must(Command{Titles: []media.Title{title("film~2", time.Minute, 5)}})
		f.must(Command{Delete: []Deletion{{ID: "film"}}})
		assert.Nil(t, f.filmTitle())
		assert.Equal(t, media.TitleID("film~2"), f.current("film").ID)
		assert.Equal(t, []media.TitleID{"film~2"}, f.ranked())
		assert.EqualValues(t, 1, f.Deletions())
	})
}

func TestARecordKeepsItsFacts(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		record := Record{Digest: media.Sum(nil), Size: 3, Epoch: 2, Holders: []member.ID{1, 2}}
		record.Facts = Facts{Checksum: 99, Archived: true}
		f.must(Command{Adopt: []Adoption{{Key: film(0), Record: record}}})
		f.must(Command{Moves: []Move{{Key: film(0), Digest: record.Digest, From: record.Holders, Add: receipts(3, 4)}}})
		record.Holders = []member.ID{3, 4}
		assert.Equal(t, record, f.copied().record(film(0)))
	})
}
