package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// Commands name places at random in the past. A model that remembers when each value was written says what must stand.
func TestNoValueThatWasDecidedAfterACommandsPlaceIsWritten(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		want := *f.filmTitle()
		var nameAt, withdrawnAt member.LogIndex
		for range 500 {
			index := f.Applied() + 1
			place := index - 1 - member.LogIndex(random.IntN(min(4, int(index)-1)))
			edit, loses := Edit{ID: "film"}, false
			if name := string(rune('a' + random.IntN(3))); random.IntN(2) == 0 {
				edit.Name = &name
				if nameAt <= place {
					want.Name, nameAt = name, index
				}
				loses = want.Name != name
			}
			if withdrawn := random.IntN(2) == 0; random.IntN(2) == 0 {
				edit.Withdrawn = &withdrawn
				if withdrawnAt <= place {
					want.Withdrawn, withdrawnAt = withdrawn, index
				}
				loses = loses || want.Withdrawn != withdrawn
			}
			result := f.run(Command{Since: place, Edits: []Edit{edit}})
			require.Equal(t, &want, f.filmTitle())
			require.Equal(t, loses, len(result.Lost) > 0)
		}
	})
}

func TestADeletionDecidesEveryValueAndYieldsToAny(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		deletion := []Deletion{{ID: "film", Whole: true}}
		early := f.Applied()
		f.run(Command{Edits: []Edit{{ID: "film", Until: new(media.Date(1))}}})
		require.Equal(t, []media.TitleID{"film"}, f.run(Command{Since: early, Delete: deletion}).Unmade())
		require.Equal(t, 1, f.TitleCount())

		seen := f.Applied()
		require.Empty(t, f.run(Command{Since: seen, Delete: deletion}).Unmade())
		require.Empty(t, f.run(Command{Since: seen, Delete: deletion}).Unmade(), "a repeat agrees")
		again := title("film~2", time.Minute, 1)
		f.run(Command{Titles: []media.Title{again}})
		f.run(Command{Since: seen, Edits: []Edit{{
			ID: "film", Name: new("Late"), Popularity: new(9.0), Withdrawn: new(true), From: new(media.Date(1)), Until: new(media.Date(2)),
		}}})
		current, _, err := f.Newest("film")
		require.NoError(t, err)
		require.Equal(t, &again, current)
	})
}
