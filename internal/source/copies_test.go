package source_test

import (
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// lyingAt gives the record of a file that lies at several places.
func lyingAt(t *testing.T, all ...place) media.Source {
	record := examine(t, all[0].location())
	for _, p := range all[1:] {
		record = record.WithAllOf(new(examine(t, p.location())))
	}
	return record
}

func answerAll(s *server, status int) (asked *atomic.Int64) {
	asked = new(atomic.Int64)
	s.intercept(func(w http.ResponseWriter, _ *http.Request) bool {
		asked.Add(1)
		w.WriteHeader(status)
		return true
	})
	return asked
}

func TestAFileIsReadFromWhicheverLocationHasIt(t *testing.T) {
	eachPlace(t, func(t *testing.T, newPlace func(testing.TB) place) {
		erased, expired, changed, whole := newPath(t), newServer(t), newPlace(t), newPlace(t)
		record := lyingAt(t, erased, changed, expired, whole)
		require.NoError(t, os.Remove(erased.name))
		answerAll(expired, http.StatusForbidden)
		changed.put(edited(unsampled))

		l := newLibrary(t)
		requireContent(t, open(t, l, record))
		now, err := l.Reread(t.Context(), &record)
		require.NoError(t, err)
		assert.Equal(t, record, now)
	})
}

func TestANodeRemembersWhichLocationWorked(t *testing.T) {
	gone, l := newServer(t), newLibrary(t)
	record := lyingAt(t, gone, newPath(t))
	asked := answerAll(gone, http.StatusNotFound)
	first := open(t, l, record)
	_, err := first.ReadAt(make([]byte, 1), 0)
	require.NoError(t, err)
	assert.Equal(t, []int{1, 0}, open(t, l, record).Copies())
	assert.Positive(t, asked.Load())
}

func TestAFileIsBrokenOnlyIfAllItsLocationsAre(t *testing.T) {
	changed, other := newPath(t), newServer(t)
	record := lyingAt(t, changed, other)
	changed.put(edited(unsampled))
	for status, want := range map[int]error{http.StatusForbidden: encode.ErrSourceUnavailable, http.StatusNotFound: source.ErrChanged} {
		answerAll(other, status)
		_, err := readAll(open(t, newLibrary(t), record))
		require.ErrorIs(t, err, want, status)
	}
}

func TestAKnownCopyIsRecognizedWithoutBeingReadAgain(t *testing.T) {
	second := newServer(t)
	record := lyingAt(t, newPath(t), second)
	second.sent.Store(0)
	found, err := newLibrary(t).Recognize(t.Context(), &record, second.location(), false)
	require.NoError(t, err)
	assert.Equal(t, record.Locations()[1], found.Record)
	assert.Less(t, second.sent.Load(), int64(mib))
}
