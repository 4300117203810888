package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestARestrictionOfARenamedFileIsNotDroppedWhileItsTitleIsOffAir(t *testing.T) {
	for _, staged := range []bool{false, true} {
		s := newShelf(t, map[string]string{"/library/new/a.mp4": "film"})
		s.must(api.Catalog{Stage: staged}, s.scan("/library/"))
		if !staged {
			restrictions["withdrawn"](s, "new-a", "")
		}
		s.rename("/new/", "/films/")
		dated := "id,scanned_as,source,available_from\nfilms-a,films-a,/library/films/a.mp4,2999-01-01\n"
		_, err := s.try(api.Catalog{}, dated)
		requireRefusal(t, err, http.StatusConflict, "title new-a")
		_, err = s.try(api.Catalog{Protect: &firstKey}, s.scan("/library/"))
		requireRefusal(t, err, http.StatusConflict, "title new-a")

		restrictions["embargoed"](s, "new-a", "/library/films/a.mp4")
		restrictions["protected"](s, "new-a", "/library/films/a.mp4")
		s.must(api.Catalog{Protect: &firstKey}, dated)
	}
}

// newReplacedShelf has the title a, whose master "first" was replaced by "second".
func newReplacedShelf(t *testing.T) *shelf {
	s := newShelf(t, map[string]string{"/library/a.mp4": "first", "/incoming/b.mp4": "second"})
	s.must(api.Catalog{}, s.scan("/library/"))
	s.must(api.Catalog{Replace: true}, sourceRow("a", "/incoming/b.mp4"))
	return s
}

func TestARowWithAnEarlierMasterDropsNoDate(t *testing.T) {
	_, err := newReplacedShelf(t).try(api.Catalog{}, "id,scanned_as,source,available_from\na,a,/library/a.mp4,2999-01-01\n")
	requireRefusal(t, err, http.StatusConflict, "its present source")
}

func TestAnOperatorsRowBringsBackAnEarlierMaster(t *testing.T) {
	for _, row := range []string{"a,library/a.mp4,a", "a,/library/a.mp4,The Film"} {
		s := newReplacedShelf(t)
		s.must(api.Catalog{Replace: true, Base: "/"}, "id,source,name\n"+row+"\n")
		assert.Equal(t, map[string]string{"a": "first"}, s.onAir(), row)

		s = newReplacedShelf(t)
		require.NoError(t, s.client.Delete(t.Context(), []string{"a~1"}))
		_, err := s.try(api.Catalog{Replace: true, Base: "/"}, "id,source,name,scanned_as\n"+row+",a\n")
		requireRefusal(t, err, http.StatusConflict, `import the row "a,/library/a.mp4"`)
		assert.Equal(t, 1, s.must(api.Catalog{Replace: true}, sourceRow("a", "/library/a.mp4")).Replaced)
	}
}

func TestANamedRowForAnotherTitlesFileIsNotDropped(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	s.must(api.Catalog{}, sourceRow("teaser", "/library/a.mp4"))
	named := "id,source,name,scanned_as\na,/library/a.mp4,The Film,a\n"
	_, err := s.try(api.Catalog{}, named)
	requireRefusal(t, err, http.StatusConflict, `empty the row's "scanned_as"`)
	s.must(api.Catalog{}, sourceRow("a", "/library/a.mp4"))
	s.must(api.Catalog{}, named)
	assert.Equal(t, "The Film", s.mustTitle(t, "a").Name)
}

func TestAReplacementAfterARenameIsNotDropped(t *testing.T) {
	for _, changed := range []string{"a.mp4", "a.en.srt", "a.de.wav"} {
		s := newShelf(t, map[string]string{"/library/new/a.mp4": "film"})
		s.must(api.Catalog{}, s.scan("/library/"))
		s.rename("/new/", "/films/")
		assert.Equal(t, 1, s.must(api.Catalog{Replace: true}, s.scan("/library/")).Updated)
		s.files["/library/films/"+changed] = "corrected"
		for _, how := range []api.Catalog{{Replace: true}, {Stage: true}} {
			_, err := s.try(how, s.scan("/library/"))
			requireRefusal(t, err, http.StatusConflict, "title new-a")
		}
		assert.Equal(t, 1, s.must(api.Catalog{Replace: true}, sourceRow("new-a", "/library/films/a.mp4")).Replaced)
		assert.Equal(t, 1, s.must(api.Catalog{Replace: true}, s.scan("/library/")).Unchanged)
		_, err := s.try(api.Catalog{Replace: true, Reencode: true}, s.scan("/library/"))
		requireRefusal(t, err, http.StatusConflict, "title new-a")
	}
}

func TestACorrectionThatComesWithARenameIsNotDropped(t *testing.T) {
	for _, keepsOld := range []bool{false, true} {
		s := newShelf(t, map[string]string{"/old/a.mp4": "film", "/old/a.en.srt": "wrong"})
		s.must(api.Catalog{}, sourceRow("cms", "/old/a.mp4"))
		if old := s.copyAll("/old/", "/new/"); !keepsOld {
			s.erase(old)
		}
		s.files["/new/a.en.srt"] = "right"
		_, err := s.try(api.Catalog{Replace: true}, s.scan("/new/"))
		requireRefusal(t, err, http.StatusConflict, `import the row "cms,/new/a.mp4"`)
	}
}
