package admin

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// removedFiles has pairs of places, in each of which a probe finds the file.
var removedFiles = map[string]string{"/library/a.de.wav": "/library/Dubs/a.de.wav", "/library/a.de.srt": "/library/a.it.srt"}

func shelfWithRemoved(t *testing.T, file string) *shelf {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film", file: "first"})
	s.must(api.Catalog{}, sourceRow("a", "/library/a.mp4"))
	_, err := s.client.RemoveTrack(t.Context(), "a", "de")
	require.NoError(t, err)
	return s
}

func TestRemovedSoundThatIsSavedOverAWantedDubStaysOutUntilThatIsPutRight(t *testing.T) {
	const french = "/library/a.fr.wav"
	s, row := shelfWithRemoved(t, "/library/a.de.wav"), sourceRow("a", "/library/a.mp4")
	s.files[french] = "right"
	_, err := s.client.AddTrack(t.Context(), "a", api.NewTrack{Source: french, TrackLabels: api.TrackLabels{Language: new("fr")}})
	require.NoError(t, err)
	s.files[french] = "first"
	assert.Contains(t, fmt.Sprint(s.mustLosing(api.Catalog{Replace: true}, row).Taken), `Left out "a.fr.wav", stream 0, fr: you removed a track with the same content`)
	require.Len(t, s.filesOf("a").Live.Plan.Listed, 1)

	s.files[french] = "right"
	s.must(api.Catalog{Replace: true, Take: []string{s.askedCode(api.Catalog{Replace: true}, row)}}, row)
	tracks := s.filesOf("a").Live.Plan.Listed
	require.Len(t, tracks, 2)
	assert.Equal(t, "fr", tracks[1].Language)
}

// askedCode has an import refused for one new track, and gives its code.
func (s *shelf) askedCode(how api.Catalog, row string) string {
	s.t.Helper()
	_, err := s.try(how, row)
	requireRefusal(s.t, err, http.StatusConflict, "ones that you removed or labelled")
	return regexp.MustCompile(`add: --take (\w+)$`).FindStringSubmatch(err.Error())[1]
}

func TestARemovedFileThatOnlyMovesOrIsOnlyCorrectedStaysOutUnasked(t *testing.T) {
	for from, to := range removedFiles {
		for _, how := range []api.Catalog{{}, {Replace: true}, {Stage: true}} {
			s, row := shelfWithRemoved(t, from), sourceRow("a", "/library/a.mp4")
			s.rename(from, to)
			require.Zero(t, s.must(how, row).Replaced, from)
			s.rename(to, from)
			s.files[from] = "second"
			result := s.must(how, row)
			require.Zero(t, result.Replaced, from)
			if how.Replace {
				assert.Contains(t, result.Notes[0], "you removed an earlier version of that file")
			}
		}
	}
}

func TestARemovedFileStaysOutThroughCorrectionsAndMoves(t *testing.T) {
	for from, to := range removedFiles {
		s, row := shelfWithRemoved(t, from), sourceRow("a", "/library/a.mp4")
		tracks := s.mustTitle(t, "a").Tracks
		for _, step := range []struct {
			change  func()
			isAsked bool
		}{
			{func() { s.files[from] = "second" }, false},
			{func() { s.rename(from, to) }, true},
			{func() { s.files[to] = "third" }, false},
		} {
			step.change()
			require.Equal(t, 1, s.must(api.Catalog{}, row).Unchanged, from)
			how := api.Catalog{Replace: true}
			if step.isAsked {
				how.Leave = []string{s.askedCode(how, row)}
			}
			s.must(how, row)
			require.Equal(t, tracks, s.mustTitle(t, "a").Tracks, from)
			require.Equal(t, 1, s.must(api.Catalog{Replace: true}, row).Unchanged, from)
		}
	}
}

func TestACorrectedRemovedFileStagesNothingAndReplacesNothingStaged(t *testing.T) {
	s, row := shelfWithRemoved(t, "/library/a.de.wav"), sourceRow("a", "/library/a.mp4")
	s.files["/library/a.de.wav"], s.files["/incoming/a.mp4"] = "second", "new cut"
	require.Equal(t, 1, s.must(api.Catalog{Stage: true}, row).Unchanged)

	s.must(api.Catalog{Stage: true}, sourceRow("a", "/incoming/a.mp4"))
	s.rename("/library/", "/films/")
	require.Equal(t, 1, s.must(api.Catalog{Replace: true}, sourceRow("a", "/films/a.mp4")).Updated)
	assert.Equal(t, "/incoming/a.mp4", s.mustTitle(t, "a").Source)
	assert.Equal(t, "/films/a.mp4", s.filesOf("a").Live.Plan.Source.Location)
}

func TestARemovedFileStaysOutWhenItMovesAndIsCorrectedAtOnce(t *testing.T) {
	for from, to := range removedFiles {
		s, row := shelfWithRemoved(t, from), sourceRow("a", "/library/a.mp4")
		s.rename(from, to)
		s.files[to] = "second"
		code := s.askedCode(api.Catalog{Replace: true}, row)
		assert.Contains(t, s.must(api.Catalog{Replace: true, DryRun: true, SkipBad: true}, row).LeftOut[0].Cause, code)
		require.Equal(t, 1, s.must(api.Catalog{Replace: true, Leave: []string{code}}, row).Replaced)
		for _, how := range []api.Catalog{{Replace: true}, {Replace: true, Leave: []string{code}}, {Replace: true, Take: []string{code}}} {
			require.Equal(t, 1, s.must(how, row).Unchanged, "the answer is on record")
		}
		require.Len(t, s.filesOf("a").Live.Plan.Listed, 1)
	}
}

func TestAnAnswerInACatalogueDoesNotUndoALaterRemoval(t *testing.T) {
	s := shelfWithRemoved(t, "/library/a.de.srt")
	s.files["/library/a.it.srt"] = "parole"
	row := "id,source,take,leave\na,/library/a.mp4," + s.askedCode(api.Catalog{Replace: true}, sourceRow("a", "/library/a.mp4")) + ",\n"
	require.Equal(t, 1, s.must(api.Catalog{Replace: true}, row).Replaced)
	_, err := s.client.RemoveTrack(t.Context(), "a", "it")
	require.NoError(t, err)
	require.Equal(t, 1, s.must(api.Catalog{Replace: true}, row).Unchanged)

	_, err = s.try(api.Catalog{}, "id,source,leave\na,/library/a.mp4,yes\n")
	requireRefusal(t, err, http.StatusBadRequest, "not the code of a track")
}

func TestRemovalsAndLabelsOutlastStagingAndALostLedger(t *testing.T) {
	lost, row := shelfWithRemoved(t, "/library/a.de.wav"), sourceRow("a", "/library/a.mp4")
	lost.files["/library/a.en.srt"] = "words"
	lost.must(api.Catalog{Stage: true}, row)
	_, err := lost.client.SetTrack(t.Context(), "a", "en", api.TrackLabels{Language: new("en-GB"), Role: new("captions")})
	require.NoError(t, err)
	require.NoError(t, lost.client.Promote(t.Context(), []string{"a"}))
	lost.files["/library/a.mp4"] = "regraded"
	lost.must(api.Catalog{Stage: true}, row)
	require.NoError(t, lost.client.Discard(t.Context(), []string{"a"}))

	s := newShelf(t, lost.files)
	s.restores(t, lost.backUp(t))
	s.files["/library/a.de.wav"], s.files["/library/a.en.srt"] = "second", "other words"
	s.must(api.Catalog{Replace: true}, row)
	tracks := s.mustTitle(t, "a").Tracks
	require.Len(t, tracks, 2)
	assert.Equal(t, []string{"en-GB", "captions"}, []string{tracks[1].Language, tracks[1].Role})
	s.files["/library/a.fr.wav"] = "third"
	s.askedCode(api.Catalog{Replace: true}, row)
}

func TestARemovedTrackStaysOutThoughOnlyADiskAndAnOlderBackupSurvive(t *testing.T) {
	for _, file := range []string{"/library/a.de.srt", "/library/a.de.wav"} {
		lost, row := newShelf(t, map[string]string{"/library/a.mp4": "film", file: "first"}), sourceRow("a", "/library/a.mp4")
		lost.must(api.Catalog{}, row)
		older := lost.backUp(t)
		_, err := lost.client.RemoveTrack(t.Context(), "a", "de")
		require.NoError(t, err)

		s := newShelf(t, lost.files)
		s.file.Secret, s.client = lost.file.Secret, api.New(s.url, lost.file.FirstToken())
		s.returnsWith(t, lost.takeNote(t))
		s.restores(t, older)
		require.Equal(t, lost.mustTitle(t, "a").Tracks, s.mustTitle(t, "a").Tracks, file)
		require.Equal(t, 1, s.must(api.Catalog{Replace: true}, row).Unchanged, file)
	}
}
