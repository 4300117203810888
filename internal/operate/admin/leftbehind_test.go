package admin

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// places gives where each living revision of a title has its files, with the newest first.
func (s *shelf) places(id string) (all [][]string) {
	for _, revision := range s.filesOf(id).Revisions {
		var own []string
		for _, file := range revision.Plan.Sources() {
			own = append(own, file.Location)
		}
		all = append(all, own)
	}
	return all
}

func TestAReplacedRevisionKeepsItsSubtitles(t *testing.T) {
	s := newShelf(t, map[string]string{"/films/a.mp4": "film", "/films/a.de.srt": "wrong", "/new/a.mp4": "film", "/new/a.de.srt": "right"})
	s.must(api.Catalog{}, sourceRow("a", "/films/a.mp4"))
	s.must(api.Catalog{Replace: true}, sourceRow("a", "/new/a.mp4"))
	require.Empty(t, s.lostTracks("a"))
}

func TestEachRevisionsDubFollowsARenamedLibrary(t *testing.T) {
	for _, order := range [][]string{{"films", "new"}, {"new", "films"}} {
		s := newShelf(t, map[string]string{"/lib/films/a.mp4": "film", "/lib/films/a.fr.wav": "wrong", "/lib/new/a.mp4": "film", "/lib/new/a.fr.wav": "right"})
		s.must(api.Catalog{}, sourceRow("a", "/lib/films/a.mp4"))
		s.must(api.Catalog{Replace: true, Stage: true}, sourceRow("a", "/lib/new/a.mp4"))
		s.rename("/lib/", "/renamed/")
		for _, folder := range order {
			s.must(api.Catalog{}, sourceRow("a", "/renamed/"+folder+"/a.mp4"))
		}
		places := s.places("a")
		assert.Contains(t, places[0], "/renamed/new/a.fr.wav", order)
		assert.Contains(t, places[1], "/renamed/films/a.fr.wav", order)
	}
}
