package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARowThatMakesAnImportPanicFailsOnlyThat(t *testing.T) {
	f := newFollower(t)
	f.onProbe.Store(new(func() { panic("an odd file") }))
	_, err := f.importCSV(t, oneFilm)
	require.ErrorContains(t, err, "an odd file")
	f.mustImport(t, oneFilm)
}
