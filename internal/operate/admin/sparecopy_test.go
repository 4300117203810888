package admin

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestARenamedLibrarysTitleHasBothItsOwnFileAndASpareCopy(t *testing.T) {
	for _, id := range []string{"films-a", "cms"} {
		for _, spare := range []string{"backup/a.mp4", "upload/a.mp4", "films/a-copy.mp4", "backup/films/a.mp4"} {
			for _, hasSubtitles := range []bool{true, false} {
				s := newShelf(t, map[string]string{"/old/films/a.mp4": "film"})
				if hasSubtitles {
					s.files["/old/films/a.de.srt"] = "words"
				}
				s.must(api.Catalog{}, sourceRow(id, "/old/films/a.mp4"))
				s.files["/old/"+spare] = "film"
				s.rename("/old/", "/new/")
				assert.Zero(t, s.must(api.Catalog{}, s.scan("/new/")).Added, "%s beside %s", id, spare)
				assert.ElementsMatch(t, []string{"/new/films/a.mp4", "/new/" + spare}, s.locationsOf(id), "%s beside %s", id, spare)
				delete(s.files, "/new/"+spare)
				assert.Empty(t, s.lostTracks(id), "%s beside %s", id, spare)
			}
		}
	}
}

func TestALostTitleIsFoundThoughAnotherHasAPathLikeItsOldOne(t *testing.T) {
	for _, likelier := range []string{"another film", "film"} {
		s := newShelf(t, map[string]string{"/old/films/a.mp4": "film", "/new/films/a.mp4": likelier})
		s.must(api.Catalog{}, sourceRow("cms", "/old/films/a.mp4")+"other,/new/films/a.mp4\n")
		s.rename("/old/films/", "/new/moved/")
		s.must(api.Catalog{}, s.scan("/new/"))
		assert.Contains(t, s.locationsOf("cms"), "/new/moved/a.mp4", likelier)
	}
}

func TestASpareCopyRefusesNoImportThoughItsPathIsAsLikely(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/films/a.mp4": "film", "/library/films/a.de.srt": "words"})
	s.must(api.Catalog{}, s.scan("/library/"))
	s.files["/library/backup/a.mp4"] = "film"
	s.rename("/films/", "/cinema/")
	_, err := s.try(api.Catalog{DryRun: true}, s.scan("/library/")) // in which neither row is committed first
	require.NoError(t, err)
}

func TestATitleFollowsItsSubtitlesThoughABareCopysPathIsLikelier(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/films/a.mp4": "film", "/library/films/a.de.srt": "words"})
	s.must(api.Catalog{}, s.scan("/library/"))
	s.files["/library/backup/a.mp4"] = "film"
	s.rename("/films/", "/films/drama/")
	s.must(api.Catalog{SkipBad: true}, s.scan("/library/"))
	assert.Equal(t, "/library/films/drama/a.mp4", s.filesOf("films-a").Live.Plan.Source.Location)
}

func TestAFilmWithNoSubtitlesIsFollowedIntoASubfolderThoughItHasACopy(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/films/a.mp4": "film"})
	s.must(api.Catalog{}, s.scan("/library/"))
	s.files["/library/backup/a.mp4"] = "film"
	s.rename("/films/", "/films/drama/")
	s.must(api.Catalog{}, s.scan("/library/"))
	delete(s.files, "/library/backup/a.mp4")
	require.Empty(t, s.lostTracks("films-a"))
}
