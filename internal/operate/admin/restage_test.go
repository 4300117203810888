package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestStagingTheLiveMasterOverridesAWrongOne(t *testing.T) {
	for _, how := range []api.Catalog{{Replace: true, Stage: true}, {Replace: true}} {
		s := newShelf(t, map[string]string{"/library/right.mp4": "right", "/library/wrong.mp4": "wrong"})
		s.must(api.Catalog{}, sourceRow("a", "/library/right.mp4"))
		s.must(api.Catalog{Replace: true, Stage: true}, sourceRow("a", "/library/wrong.mp4"))
		require.Equal(t, 1, s.must(how, sourceRow("a", "/library/right.mp4")).Replaced)
	}
}

func TestAStagedCopyOfTheMasterMovesTheLiveRevisionOnlyIfItsFileIsGone(t *testing.T) {
	for _, want := range []string{"/live/a.mp4", "/incoming/a.mp4"} {
		s := newShelf(t, map[string]string{"/live/a.mp4": "film", "/incoming/a.mp4": "film"})
		s.must(api.Catalog{}, sourceRow("a", "/live/a.mp4"))
		if want != "/live/a.mp4" {
			delete(s.files, "/live/a.mp4")
		}
		s.must(api.Catalog{Replace: true, Reencode: true, Stage: true}, sourceRow("a", "/incoming/a.mp4"))
		files, err := s.leader.FilesOf("a")
		require.NoError(t, err)
		require.Equal(t, want, files.Live.Plan.Source.Location)
	}
}
