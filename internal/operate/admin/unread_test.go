package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

func TestABanCostsAReplacedTitleNoTrack(t *testing.T) {
	for _, banned := range []string{"/library/a.en.srt", "/library/a.de.wav"} {
		s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/a.en.srt": "text", "/library/a.de.wav": "dub"})
		row, replace := sourceRow("film", "/library/a.mp4"), api.Catalog{Replace: true}
		s.notes = []string{"A file is left out: " + source.Unread}
		s.must(replace, row)
		assert.Equal(t, 1, s.must(replace, row).Unchanged, "the title never had that file")

		delete(s.files, banned)
		s.banned = banned
		for _, master := range []string{"film", "another edit"} {
			s.files["/library/a.mp4"] = master
			_, err := s.try(replace, row)
			requireRefusal(t, err, http.StatusConflict, "would lose")
			assert.ErrorContains(t, err, source.Unread)
		}
		s.notes, s.banned = nil, ""
		assert.Zero(t, s.must(replace, row).Unchanged, "the file is truly gone")
	}
}
