package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

// trappedStore has cursors that panic, and counts those that are open.
type trappedStore struct {
	store
	cursors int
}

func (s *trappedStore) open(lo, hi []byte) (cursor, error) {
	c, err := s.store.open(lo, hi)
	s.cursors++
	return trappedCursor{c, s}, err
}

type trappedCursor struct {
	cursor
	store *trappedStore
}

func (trappedCursor) next() (key, value []byte, ok bool) { panic("trapped") }

func (c trappedCursor) close() error {
	c.store.cursors--
	return c.cursor.close()
}

// Handlers and the coordinator go on after such a panic. A lock that it kept would stop the log, and a cursor the ledger's close.
func TestAReadThatPanicsKeepsNoLockAndNoCursor(t *testing.T) {
	l := OpenMemory()
	film := media.Title{ID: "film", Plan: media.StandInPlan(time.Minute, media.StandIn{Burn: 1, BytesScale: 1})}
	_, err := l.Apply(1, 1, Command{}.Encode()) // which sets the version
	require.NoError(t, err)
	_, err = l.Apply(2, 1, Command{Titles: []media.Title{film}}.Encode())
	require.NoError(t, err)

	trapped := &trappedStore{store: l.db}
	l.db = trapped
	l.coverage.clear()
	require.PanicsWithValue(t, "trapped", func() { _, _ = l.Saved(media.Key{Title: "film"}, 1) })
	require.Zero(t, trapped.cursors)
	require.True(t, l.writing.TryLock())
}
