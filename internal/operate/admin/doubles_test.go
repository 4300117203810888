package admin

import (
	"encoding/csv"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// waysToRestrict each stop a title, whose file is /library/a.mp4, from playing in clear.
var waysToRestrict = map[string]func(s *shelf, id string) error{
	"withdraw": func(s *shelf, id string) error { return s.client.Withdraw(s.t.Context(), []string{id}) },
	"delete":   func(s *shelf, id string) error { return s.client.Delete(s.t.Context(), []string{id}) },
	"protect":  func(s *shelf, id string) error { return s.client.Protect(s.t.Context(), []string{id}, firstKey) },
	"PATCH": func(s *shelf, id string) error {
		_, err := s.client.PatchTitle(s.t.Context(), id, api.TitleChange{AvailableUntil: "2001-01-01"})
		return err
	},
	"PUT": func(s *shelf, id string) error {
		_, err := s.client.PutTitle(s.t.Context(), id, api.TitleChange{Source: new("/library/a.mp4"), Withdrawn: new(true)})
		return err
	},
	"import": func(s *shelf, id string) error {
		_, err := s.try(api.Catalog{}, "id,source,available_from\n"+id+",/library/a.mp4,2999-01-01\n")
		return err
	},
}

// shelfWithTwoTitles has one film under the ids that a listing of an earlier release gave its two copies.
func shelfWithTwoTitles(t *testing.T, recipe int) *shelf {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/a copy.mp4": "film"})
	s.oldRecipe = recipe
	s.must(api.Catalog{}, sourceRow("a", "/library/a.mp4")+"a-copy,/library/a copy.mp4\n")
	s.oldRecipe = 0
	return s
}

func TestATakedownActsAndThenNamesTheDoubleThatAnEarlierReleaseMade(t *testing.T) {
	for way, restrict := range waysToRestrict {
		t.Run(way, func(t *testing.T) {
			s := shelfWithTwoTitles(t, 9)
			waits := s.takedowns.Load()
			err := restrict(s, "a")
			requireRefusal(t, err, http.StatusConflict, "a-copy (of a)")
			stops := way == "withdraw" || way == "delete" || way == "PUT"
			require.Equal(t, stops, strings.HasSuffix(err.Error(), "run: wick catalog withdraw a-copy"))
			require.Equal(t, map[string]string{"a-copy": "film"}, s.onAir())
			require.Greater(t, s.takedowns.Load(), waits, "the failure says that the change holds everywhere")

			if stops {
				require.NoError(t, s.client.Withdraw(t.Context(), []string{"a-copy"}))
			} else {
				require.NoError(t, restrict(s, "a-copy"))
			}
			require.NoError(t, restrict(s, "a"))
			require.Empty(t, s.onAir())
		})
	}
}

func TestATakedownOfBothDoublesOrOfATitleThatAnOperatorDoubledSucceeds(t *testing.T) {
	require.NoError(t, shelfWithTwoTitles(t, 9).client.Withdraw(t.Context(), []string{"a", "a-copy"}))
	for way, restrict := range waysToRestrict {
		require.NoError(t, restrict(shelfWithTwoTitles(t, 0), "a"), way)
	}
}

func TestASpareDoubleIsDeletedByARepeat(t *testing.T) {
	s := shelfWithTwoTitles(t, 9)
	requireRefusal(t, s.client.Delete(t.Context(), []string{"a-copy"}), http.StatusConflict, "a (of a-copy)")
	require.NoError(t, s.client.Delete(t.Context(), []string{"a-copy"}))
	require.Equal(t, map[string]string{"a": "film"}, s.onAir())
}

func TestARowRestrictsNoFilmThatWouldPlayOnUnderAnotherID(t *testing.T) {
	const head = "id,source,available_from,copy_of,scanned_as\n"
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	s.must(api.Catalog{}, s.scan("/library/"))
	for _, listed := range []string{"", "a,/library/a.mp4,,,a\n"} {
		_, err := s.try(api.Catalog{}, head+listed+"cms,/library/a.mp4,2999-01-01,,\n")
		requireRefusal(t, err, http.StatusConflict, "its film would go on playing as title a")
	}
	_, err := s.try(api.Catalog{Protect: &firstKey}, sourceRow("cms", "/library/a.mp4"))
	requireRefusal(t, err, http.StatusConflict, "its film would go on playing as title a")
	require.Equal(t, 1, s.must(api.Catalog{}, head+"cms,/library/a.mp4,2999-01-01,a,\n").Added)
}

func TestAnOperatorsRowYieldsToABadRowThatMayRestrictItsFilm(t *testing.T) {
	const head, open = "id,source,available_from,status,popularity\n", "open,/library/copy.mp4,,,\n"
	for bad, added := range map[string]int{"2031-13-45,,": 0, ",draft,": 0, "2999-01-01,,much": 0, ",,much": 1} {
		s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/copy.mp4": "film", "/library/b.mp4": "other"})
		s.must(api.Catalog{SkipBad: true, IgnoreColumns: []string{"status=live"}}, head+open+"a,/library/a.mp4,"+bad+"\nb,/library/b.mp4,,,\n")
		require.Len(t, s.onAir(), 1+added, bad)
		require.Equal(t, "other", s.onAir()["b"])
	}
}

func TestAFileThatCameBackIsMissedAgain(t *testing.T) {
	for restriction, restrict := range restrictions {
		for _, id := range []string{"a", "cms"} {
			s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
			s.must(api.Catalog{}, sourceRow(id, "/library/a.mp4"))
			restrict(s, id, "/library/a.mp4")
			for _, film := range []string{"first", "second", "third"} {
				s.files = map[string]string{"/incoming/" + film + ".mp4": film}
				s.must(api.Catalog{Confirm: s.mustAsk(api.Catalog{}, s.scan("/incoming/"), "have gone: "+id)}, s.scan("/incoming/"))
				s.files["/incoming/more-"+film+".mp4"] = "more " + film
				require.Equal(t, 1, s.must(api.Catalog{}, s.scan("/incoming/")).Added, restriction)

				s.files["/library/a.mp4"], s.files["/library/b.mp4"] = "film", "other"
				s.must(api.Catalog{SkipBad: true}, s.scan("/library/"))
			}
		}
	}
}

func TestNoSecondTitleAirsARemovedTrackUnasked(t *testing.T) {
	s := shelfWithRemoved(t, "/library/a.de.srt")
	_, err := s.try(api.Catalog{}, sourceRow("second", "/library/a.mp4"))
	requireRefusal(t, err, http.StatusConflict, `"copy_of" with the value a`)

	s.files["/incoming/new.mp4"] = "new"
	require.Equal(t, 1, s.must(api.Catalog{}, s.scan("/incoming/")).Added, "its file is still there")
	s.rename("/a.", "/b.")
	s.files["/library/b.mp4"] = "film, with a tag"
	s.mustAsk(api.Catalog{}, s.scan("/library/"), "have gone: a.")
	s.must(api.Catalog{Replace: true}, sourceRow("a", "/library/b.mp4"))
	require.Len(t, s.filesOf("a").Live.Plan.Listed, 1)
	require.Equal(t, 1, s.must(api.Catalog{}, copyRow("second", "/library/b.mp4", "a")).Added)
}

func TestAnUndeletionAsksAboutEachTrackOfAKindThatWasRemoved(t *testing.T) {
	for file, otherKind := range map[string]string{"/library/a.de.srt": "/library/a.fr.wav", "/library/a.de.wav": "/library/a.fr.srt"} {
		lost, row := shelfWithRemoved(t, file), sourceRow("a", "/library/a.mp4")
		restrictions["deleted"](lost, "a", "")
		lost.files[otherKind] = "french"
		recovered := newShelf(t, lost.files)
		recovered.returnsWith(t, lost.takeNote(t))
		for _, s := range []*shelf{lost, recovered} {
			code := s.askedCode(api.Catalog{Undelete: true}, row)
			require.Equal(t, 1, s.must(api.Catalog{Undelete: true, Leave: []string{code}}, row).Added)
			require.Equal(t, 1, s.must(api.Catalog{Replace: true}, row).Unchanged)
			tracks := s.mustTitle(t, "a").Tracks
			require.Len(t, tracks, 2)
			require.Equal(t, "fr", tracks[1].Language)
		}
	}
}

func TestAPutTakesOrLeavesANewTrackOnlyByItsCode(t *testing.T) {
	for _, takes := range []bool{true, false} {
		s := shelfWithRemoved(t, "/library/a.de.srt")
		s.rename("/a.de.", "/a.it.")
		s.files["/library/a.it.srt"] = "corrected"
		change := api.TitleChange{Source: new("/library/a.mp4"), Replace: true}
		_, err := s.client.PutTitle(t.Context(), "a", change)
		requireRefusal(t, err, http.StatusConflict, "ones that you removed or labelled")

		codes, tracks := []string{s.askedCode(api.Catalog{Replace: true}, sourceRow("a", "/library/a.mp4"))}, 1
		if takes {
			change.Take, tracks = codes, 2
		} else {
			change.Leave = codes
		}
		title, err := s.client.PutTitle(t.Context(), "a", change)
		require.NoError(t, err)
		require.Len(t, title.Tracks, tracks)
	}
}

func TestTheRowThatAQuestionPrintsCanBeImported(t *testing.T) {
	const awkward = `/library/Good, "Bad".mp4`
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	s.must(api.Catalog{}, s.scan("/library/"))
	restrictions["withdrawn"](s, "a", "")
	s.files = map[string]string{awkward: "film, with a tag"}
	_, err := s.try(api.Catalog{}, s.scan("/library/"))
	row := regexp.MustCompile(`import the row (.*) under the header`).FindStringSubmatch(err.Error())[1]
	cells, err := csv.NewReader(strings.NewReader(row)).Read()
	require.NoError(t, err)
	require.Equal(t, []string{"a", awkward}, cells)
	require.Equal(t, 1, s.must(api.Catalog{Replace: true}, "id,source\n"+row+"\n").Replaced)
}

func TestAnEarlierMasterOfARestrictedTitleStaysSoWhenItIsRenamedAndEdited(t *testing.T) {
	for restriction, restrict := range restrictions {
		for _, movesFirst := range []bool{false, true} {
			s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/incoming/a.mp4": "film, regraded"})
			s.must(api.Catalog{}, s.scan("/library/"))
			steps := []func(){
				func() { s.must(api.Catalog{Replace: true}, sourceRow("a", "/incoming/a.mp4")) },
				func() {
					s.rename("/library/a.", "/library/b.")
					s.files["/library/b.mp4"] = "film, with a tag"
				},
			}
			if movesFirst {
				slices.Reverse(steps)
			}
			for _, step := range steps {
				step()
			}
			restrict(s, "a", "/incoming/a.mp4")
			s.must(api.Catalog{SkipBad: true}, s.scan("/library/"))
			require.NotContains(t, s.onAir(), "b", restriction)

			s.files = map[string]string{"/incoming/a.mp4": "film, regraded", "/library/c.mp4": "another film"}
			s.must(api.Catalog{Confirm: s.mustAsk(api.Catalog{}, s.scan("/library/"), "have gone: a")}, s.scan("/library/"))
			s.files["/library/d.mp4"] = "a third film"
			require.Equal(t, 1, s.must(api.Catalog{}, s.scan("/library/")).Added, "%s: one answer settles it", restriction)
		}
	}
}

func TestAMasterThatItsSuccessorOverwroteIsNotMissed(t *testing.T) {
	for restriction, restrict := range restrictions {
		s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
		s.must(api.Catalog{}, s.scan("/library/"))
		s.files["/library/a.mp4"] = "film, regraded"
		s.must(api.Catalog{Replace: true}, sourceRow("a", "/library/a.mp4"))
		restrict(s, "a", "/library/a.mp4")
		s.files["/incoming/b.mp4"] = "another film"
		require.Equal(t, 1, s.must(api.Catalog{}, s.scan("/incoming/")).Added, restriction)
	}
}
