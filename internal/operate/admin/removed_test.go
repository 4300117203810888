package admin

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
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

func TestARemovedFileIsFollowedThroughCorrectionsAndMoves(t *testing.T) {
	for from, to := range removedFiles {
		s, row := shelfWithRemoved(t, from), sourceRow("a", "/library/a.mp4")
		tracks := s.mustTitle(t, "a").Tracks
		require.Equal(t, 1, s.must(api.Catalog{Replace: true}, row).Unchanged)
		for _, change := range []func(){
			func() { s.files[from] = "second" },
			func() { s.rename(from, to) },
			func() { s.files[to] = "third" },
		} {
			change()
			require.Equal(t, 1, s.must(api.Catalog{}, row).Unchanged, from)
			result := s.must(api.Catalog{Replace: true}, row)
			require.Equal(t, tracks, s.mustTitle(t, "a").Tracks, from)
			require.Len(t, result.Taken, 1, from)
			assert.Contains(t, result.Taken[0].Notes[0], "They stay out", from)
			require.Equal(t, 1, s.must(api.Catalog{Replace: true}, row).Unchanged, from)
		}
	}
}

func TestARemovedDubStaysOutWhenAnotherWithItsContentLeaves(t *testing.T) {
	const french = "/library/a.fr.wav"
	s, row := shelfWithRemoved(t, "/library/a.de.wav"), sourceRow("a", "/library/a.mp4")
	for _, content := range []string{"wrong", "right"} { // so that French has a layout too
		s.files[french] = content
		_, err := s.client.AddTrack(t.Context(), "a", api.NewTrack{Source: french, TrackLabels: api.TrackLabels{Language: new("fr")}})
		require.NoError(t, err)
	}
	s.files[french] = "first"
	s.must(api.Catalog{Replace: true}, row)
	require.Len(t, s.filesOf("a").Live.Plan.Listed, 2)
	s.rename(french, "/library/Dubs/a.fr.wav")
	s.must(api.Catalog{Replace: true}, row)
	tracks := s.filesOf("a").Live.Plan.Listed
	require.Len(t, tracks, 2)
	assert.Equal(t, "fr", tracks[1].Language)
}

func TestFollowingARemovedFileStagesNoTitleAndReplacesNothingStaged(t *testing.T) {
	s, row := shelfWithRemoved(t, "/library/a.de.wav"), sourceRow("a", "/library/a.mp4")
	s.files["/library/a.de.wav"], s.files["/incoming/a.mp4"] = "second", "new cut"
	require.Equal(t, 1, s.must(api.Catalog{Stage: true}, row).Unchanged)

	s.must(api.Catalog{Stage: true}, sourceRow("a", "/incoming/a.mp4"))
	s.rename("/library/", "/films/")
	require.Equal(t, 1, s.must(api.Catalog{Replace: true}, sourceRow("a", "/films/a.mp4")).Updated)
	assert.Equal(t, "/incoming/a.mp4", s.mustTitle(t, "a").Source)
}

func TestARemovedFileStaysOutWhenItMovesAndIsCorrectedAtOnce(t *testing.T) {
	for from, to := range removedFiles {
		s := shelfWithRemoved(t, from)
		s.rename(from, to)
		s.files[to] = "second"
		s.must(api.Catalog{Replace: true}, sourceRow("a", "/library/a.mp4"))
		tracks := s.filesOf("a").Live.Plan.Listed
		known.Bug(t, "should have 1 item", func(t require.TestingT) { require.Len(t, tracks, 1) })
	}
}

func TestTheLiveRevisionMovesWithARowThatOnlyFollowsARemovedFile(t *testing.T) {
	for stages, want := range map[bool]string{false: "/films/a.mp4", true: "/library/a.mp4"} {
		s := shelfWithRemoved(t, "/library/a.de.srt")
		s.files["/library/a.it.srt"] = "words"
		s.must(api.Catalog{Stage: true}, sourceRow("a", "/library/a.mp4"))
		s.files["/library/a.de.srt"] = "second"
		s.copyAll("/library/", "/films/")
		require.Equal(t, 1, s.must(api.Catalog{Replace: true, Stage: stages}, sourceRow("a", "/films/a.mp4")).Replaced)
		assert.Equal(t, want, s.filesOf("a").Live.Plan.Source.Location, "with --stage: %v", stages)
	}
}
