package source_test

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/source"
)

func TestAPanicFailsOnlyItsRead(t *testing.T) {
	eachPlace(t, func(t *testing.T, newPlace func(testing.TB) place) {
		location := newPlace(t).location()
		record := examine(t, location)
		l := libraryWith(t, source.Config{OpenFile: func(string) (source.File, error) { panic("trapped") }})
		l.Transport().Proxy = func(*http.Request) (*url.URL, error) { panic("trapped") }
		_, err := readAll(open(t, l, record))
		require.ErrorIs(t, err, contain.ErrPanic)
		_, err = l.Version(t.Context(), &record)
		require.ErrorIs(t, err, contain.ErrPanic)
		_, err = l.Examine(t.Context(), location)
		require.ErrorIs(t, err, contain.ErrPanic)
	})
}
