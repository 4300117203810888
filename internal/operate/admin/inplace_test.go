package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAnImportCallsNoTitleUnchangedWhoseSidecarOrDubHasChanged(t *testing.T) {
	for _, file := range []string{"/library/a.en.srt", "/library/a.de.wav", "/library/a.it.srt"} {
		for _, isDeleted := range []bool{false, true} {
			s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/a.en.srt": "text", "/library/a.de.wav": "dub"})
			row := sourceRow("a", "/library/a.mp4")
			s.must(api.Catalog{}, row)
			s.files["/library/a.it.srt"] = "late"
			s.must(api.Catalog{Replace: true}, row)
			require.Equal(t, 1, s.must(api.Catalog{}, row).Unchanged)

			s.files[file] = "corrected"
			if isDeleted {
				delete(s.files, file)
			}
			for _, rows := range []string{row, s.scan("/library/")} {
				_, err := s.try(api.Catalog{}, rows)
				requireRefusal(t, err, http.StatusConflict, "make a new revision with --replace")
			}
			require.Equal(t, 1, s.must(api.Catalog{Defaults: true}, row).Unchanged, "a machine still starts")
			require.Equal(t, 1, s.must(api.Catalog{Replace: true}, row).Replaced)
			require.Equal(t, 1, s.must(api.Catalog{}, row).Unchanged)
		}
	}
}
