package ledger

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/seeded"
)

func TestChangedSinceNamesOnlyWhatChanged(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		before := f.CatalogVersion()
		f.run(Command{Titles: []media.Title{title("b", time.Minute, 1), title("a", time.Minute, 1)}})
		f.run(Command{Edits: []Edit{{ID: "b", Name: new("B")}}})
		ids, now, ok := f.ChangedSince(before)
		require.True(t, ok)
		require.Equal(t, []media.TitleID{"a", "b"}, ids)
		ids, _, ok = f.ChangedSince(now)
		require.True(t, ok)
		require.Empty(t, ids)

		_, err := f.Restore(bytes.NewReader(f.snapshot()))
		require.NoError(t, err)
		_, _, ok = f.ChangedSince(before)
		require.False(t, ok, "a snapshot does not say what it changed")
	})
}

func TestAReaderWhoIsTooFarBehindIsTold(t *testing.T) {
	l := OpenMemory()
	l.changes.add(1, []media.TitleID{"a", "b"})
	l.changes.add(2, make([]media.TitleID, rememberedChanges-1))
	_, _, ok := l.ChangedSince(0)
	require.False(t, ok, "half of the first change is forgotten")
	_, _, ok = l.ChangedSince(1)
	require.True(t, ok)
}

func TestAFollowerEndsWithTheCatalogueWhateverChangesMeanwhile(t *testing.T) {
	seeded.Check(t, func(r *rapid.T) {
		f, follower, copied := fixture{OpenMemory(), t}, Follower{}, map[media.TitleID]*media.Title{}
		step := func() bool {
			news, err := follower.Next(f, 2)
			require.NoError(r, err)
			if news.WalkBegan {
				clear(copied)
			}
			for _, title := range news.Titles {
				copied[title.ID.Base()] = title
			}
			for _, id := range news.Gone {
				delete(copied, id)
			}
			return !news.UpToDate
		}
		for range 60 {
			id, popularity := media.TitleID(fmt.Sprint("t", rapid.IntRange(0, 7).Draw(r, "id"))), rapid.Float64Range(0, 9).Draw(r, "popularity")
			switch rapid.IntRange(0, 9).Draw(r, "deed") {
			case 0, 1, 2:
				f.run(Command{Titles: []media.Title{title(f.next(id), time.Minute, popularity)}})
			case 3, 4:
				f.run(Command{Edits: []Edit{{ID: id, Popularity: &popularity}}})
			case 5:
				f.run(Command{Delete: []Deletion{{ID: id, Whole: true}}})
			case 6:
				must(f.Restore(bytes.NewReader(f.snapshot())))
			default:
				step()
			}
		}
		for step() {
		}
		want := map[media.TitleID]*media.Title{}
		for _, title := range must(f.TitlesByPopularity(nil, 100)) {
			want[title.ID.Base()] = title
		}
		require.Equal(r, want, copied)
	})
}
