package admin

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAFoldersImportRepeatsAMoveThatTheLedgerRefused(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	s.must(api.Catalog{}, s.scan("/library/"))
	s.erase(s.copyAll("a.mp4", "b.mp4"))
	renewed := *s.filesOf("a").Live.Plan.Source
	renewed.Mark++
	s.onCommit.Store(new(func() {
		_, err := s.Commit(t.Context(), ledger.Command{Relocate: []ledger.Relocation{{ID: "a", To: renewed}}})
		assert.NoError(t, err)
	}))
	s.must(api.Catalog{}, s.scan("/library/"))
	require.Equal(t, "/library/b.mp4", s.filesOf("a").Live.Plan.Source.Location)
}
