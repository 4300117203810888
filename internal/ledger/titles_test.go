package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

// interrupted is a store in which something happens just before one of the reads.
type interrupted struct {
	store
	readsBefore int
	happen      func()
}

func (s *interrupted) get(key []byte) ([]byte, bool, error) {
	s.readsBefore--
	if s.readsBefore == -1 {
		s.happen()
	}
	return s.store.get(key)
}

func TestATitleStaysOnAirWhicheverReadAChangeInterrupts(t *testing.T) {
	live, staged, again := title("a", time.Minute, 1), title("a~2", time.Hour, 1), title("a~3", time.Minute, 1)
	live.Plan.Named, staged.Plan.Named, again.Plan.Named = true, true, true
	liftHold := func(id media.TitleID) []Edit { return []Edit{{ID: "a", Media: id, Held: new(media.TitleID)}} }
	for name, change := range map[string]Command{
		"promotion": {Edits: liftHold(staged.ID)},
		"discard":   {Edits: liftHold(again.ID), Titles: []media.Title{again}, Delete: []Deletion{{ID: staged.ID}}},
	} {
		for reads, happened := 0, true; happened; reads++ {
			f := fixture{OpenMemory(), t}
			f.must(Command{Titles: []media.Title{live}})
			f.must(Command{Titles: []media.Title{staged}, Edits: []Edit{{ID: "a", Media: staged.ID, Held: new(live.Content())}}})
			happened = false
			f.db = &interrupted{f.db, reads, func() { happened = true; f.must(change) }}

			onAir, found, err := f.Live("a")
			require.NoError(t, err)
			require.True(t, found, "%s after %d reads", name, reads)
			require.False(t, onAir.Staged, "%s after %d reads", name, reads)
		}
	}
}
