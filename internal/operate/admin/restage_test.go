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

func TestNoStagedDeliveryBecomesTheLiveRevisionsFile(t *testing.T) {
	stage := func(s *shelf, location string) {
		s.must(api.Catalog{Replace: true, Stage: true}, sourceRow("a", location))
	}
	for name, deliver := range map[string]func(*shelf){
		"staged twice": func(s *shelf) {
			stage(s, "/in/a.mp4")
			stage(s, "/in/a.mp4")
		},
		"staged, then imported": func(s *shelf) {
			stage(s, "/in/a.mp4")
			s.must(api.Catalog{}, sourceRow("a", "/in/a.mp4"))
		},
		"after one that was erased": func(s *shelf) {
			stage(s, "/in/a.mp4")
			s.rename("/in/", "/again/")
			s.files["/again/a.de.srt"] = "corrected"
			stage(s, "/again/a.mp4")
		},
		"with nothing new": func(s *shelf) {
			delete(s.files, "/in/a.de.srt")
			stage(s, "/in/a.mp4")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShelf(t, map[string]string{"/live/a.mp4": "film", "/live/a.fr.wav": "dub", "/in/a.de.srt": "words"})
			s.copyAll("/live/", "/in/")
			s.must(api.Catalog{}, sourceRow("a", "/live/a.mp4"))
			deliver(s)
			require.Equal(t, name != "with nothing new", len(s.filesOf("a").Revisions) > 1, "something is staged")
			for _, file := range s.filesOf("a").Live.Plan.Sources() {
				require.Contains(t, file.Location, "/live/")
			}
		})
	}
}

func TestTheLiveMasterMovesThoughAStagedOneHasTheSameVideo(t *testing.T) {
	s := newShelf(t, map[string]string{"/live/a.mp4": "film", "/in/a.mp4": "film", "/in/a.de.srt": "words"})
	s.must(api.Catalog{}, sourceRow("a", "/live/a.mp4"))
	s.must(api.Catalog{Replace: true, Stage: true}, sourceRow("a", "/in/a.mp4"))
	require.Equal(t, api.ImportResult{Unchanged: 1}, s.must(api.Catalog{}, sourceRow("a", "/live/a.mp4")))
	s.rename("/live/", "/moved/")
	s.must(api.Catalog{}, sourceRow("a", "/moved/a.mp4"))
	s.rename("/in/", "/review/")
	s.must(api.Catalog{}, sourceRow("a", "/review/a.mp4"))
	files := s.filesOf("a")
	require.Equal(t, []string{"/moved/a.mp4", "/review/a.mp4"}, []string{files.Live.Plan.Source.Location, files.Revisions[0].Plan.Source.Location})
}

func TestAStagedCopyThatMovesLeavesTheLiveRevisionItsOwnFiles(t *testing.T) {
	for name, move := range map[string]func(*shelf) (live string){
		"moved, and listed": func(s *shelf) string {
			s.rename("/old/in/", "/new/in/")
			s.must(api.Catalog{}, s.scan("/new/"))
			return "/old/live/"
		},
		"copied, and named in a row": func(s *shelf) string {
			s.copyAll("/old/in/", "/new/in/")
			s.must(api.Catalog{}, sourceRow("a", "/new/in/a.mp4"))
			return "/old/live/"
		},
		"moved with the library, and listed": func(s *shelf) string {
			s.rename("/old/", "/new/")
			s.must(api.Catalog{}, s.scan("/new/"))
			return "/new/live/"
		},
		"moved with the library, and named in a row": func(s *shelf) string {
			s.rename("/old/", "/new/")
			s.must(api.Catalog{}, sourceRow("a", "/new/in/a.mp4"))
			return "/new/live/"
		},
	} {
		for _, sidecar := range []string{"/old/in/a.de.srt", "/elsewhere.srt"} {
			t.Run(name, func(t *testing.T) {
				s := newShelf(t, map[string]string{"/old/live/a.mp4": "film", "/old/in/a.mp4": "film", sidecar: "words"})
				s.must(api.Catalog{}, sourceRow("a", "/old/live/a.mp4"))
				s.must(api.Catalog{Stage: true}, sourceRow("a", "/old/in/a.mp4"))
				live := move(s)
				isStaged := sidecar == "/old/in/a.de.srt" // an unchanged copy only adds its location
				require.Equal(t, isStaged, len(s.filesOf("a").Revisions) > 1)
				if isStaged {
					require.Equal(t, live+"a.mp4", s.locationsOf("a")[0])
				}
				require.True(t, s.filesOf("a").Revisions[0].Plan.Source.LiesAt("/new/in/a.mp4"))
				require.Empty(t, s.lostTracks("a"))
			})
		}
	}
}
