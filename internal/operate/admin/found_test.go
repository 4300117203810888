package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAFoldersImportReportsNoMoveThatTheLedgerRefused(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	s.must(api.Catalog{}, s.scan("/library/"))
	s.erase(s.copyAll("a.mp4", "b.mp4"))
	renewed := *s.filesOf("a").Live.Plan.Source
	renewed.Mark++
	s.onCommit.Store(new(func() {
		_, err := s.Commit(t.Context(), ledger.Command{Relocate: []ledger.Relocation{{ID: "a", To: renewed}}})
		assert.NoError(t, err)
	}))
	_, err := s.try(api.Catalog{}, s.scan("/library/"))
	requireRefusal(t, err, http.StatusConflict, "import it again")

	s.must(api.Catalog{}, s.scan("/library/"))
	require.Equal(t, "/library/b.mp4", s.filesOf("a").Live.Plan.Source.Location)
}

func TestAnAddedTrackThatAnEarlierReleaseRemovedStaysOut(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	s.must(api.Catalog{}, sourceRow("a", "/library/a.mp4"))
	// Revision 2 added this dub, and revision 3 removed it with no note. The old revisions are deleted.
	s.files["/library/a.de.wav"] = "dub"
	third := media.Title{ID: "a~3", Plan: s.filesOf("a").Live.Plan}
	third.Plan.Salt = "third"
	s.mustCommit(t, ledger.Command{Titles: []media.Title{third}, Delete: []ledger.Deletion{{ID: "a"}, {ID: "a~2"}}})

	result := s.must(api.Catalog{Replace: true}, sourceRow("a", "/library/a.mp4"))
	known.Bug(t, "the dub is back", func(t require.TestingT) { require.Zero(t, result.Replaced, "the dub is back") })
}

func TestOldRevisionsShowWhichAddedTrackAnEarlierReleaseRemoved(t *testing.T) {
	for _, file := range []string{"/library/a.de.wav", "/library/a.de.srt"} {
		s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
		s.must(api.Catalog{}, sourceRow("a", "/library/a.mp4"))
		third := media.Title{ID: "a~3", Plan: s.filesOf("a").Live.Plan} // which has no note of the removal
		third.Plan.Salt, s.files[file] = "third", "words"
		_, err := s.client.AddTrack(t.Context(), "a", api.NewTrack{Source: file, TrackLabels: api.TrackLabels{Language: new("de")}})
		require.NoError(t, err)
		s.mustCommit(t, ledger.Command{Titles: []media.Title{third}})
		require.Zero(t, s.must(api.Catalog{Replace: true}, sourceRow("a", "/library/a.mp4")).Replaced, file)

		s.files["/library/a.mp4"] = "regraded"
		s.must(api.Catalog{Replace: true}, sourceRow("a", "/library/a.mp4"))
		require.NoError(t, s.client.Delete(t.Context(), []string{"a~2"}))
		s.must(api.Catalog{Replace: true}, sourceRow("a", "/library/a.mp4"))
		require.Len(t, s.filesOf("a").Live.Plan.Listed, 1, file)
	}
}
