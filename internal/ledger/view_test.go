package ledger

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// countingStore counts the keys that its cursors walk over.
type countingStore struct {
	store
	walked int
}

func (s *countingStore) open(lo, hi []byte) (cursor, error) {
	c, err := s.store.open(lo, hi)
	return countingCursor{c, s}, err
}

type countingCursor struct {
	cursor
	store *countingStore
}

func (c countingCursor) next() (key, value []byte, ok bool) {
	c.store.walked++
	return c.cursor.next()
}

// Every takedown has every member read the credentials, so that must not grow with the takedowns before it.
func TestWithdrawnTitlesAddNothingToAReadOfTheCredentials(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		removed := []string{TokenPrefix + "a", WebhookPrefix + "b"} // their keys lie on either side of the pins'
		for _, name := range removed {
			f.must(Command{Settings: []Setting{{Name: name, Value: []byte("x")}}})
			f.must(Command{Settings: []Setting{{Name: name}}})
		}
		titles := catalogue(200)
		f.must(Command{Titles: titles})
		var withdrawals []Edit
		for _, title := range titles {
			withdrawals = append(withdrawals, Edit{ID: title.ID, Withdrawn: new(true)})
		}
		f.must(Command{Edits: withdrawals})

		counting := &countingStore{store: f.db}
		f.db = counting
		credentials, err := f.Credentials()
		f.db = counting.store
		require.NoError(t, err)
		require.Equal(t, removed, slices.Sorted(maps.Keys(credentials)))
		require.Less(t, counting.walked, 20)
	})
}
