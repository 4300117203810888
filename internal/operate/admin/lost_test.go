package admin

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

var leaveFlag = regexp.MustCompile(`--leave (\w+)`)

// leaving adds to an import the answers that let go of each track that its row would lose.
func leaving(t *testing.T, f *follower, how api.Catalog, text string) api.Catalog {
	trial := how
	trial.CSV, trial.DryRun = []byte(text), true
	if _, err := f.client.Import(t.Context(), trial, nil); err != nil {
		for _, flag := range leaveFlag.FindAllStringSubmatch(err.Error(), -1) {
			how.Leave = append(how.Leave, flag[1])
		}
	}
	return how
}

func (s *shelf) mustLosing(how api.Catalog, text string) api.ImportResult {
	return s.must(leaving(s.t, s.follower, how, text), text)
}

// endings lists the tracks of title a's newest revision by how their files' names end, as in ".de.wav".
func (s *shelf) endings() (all []string) {
	for _, track := range s.filesOf("a").Revisions[0].Plan.Listed[1:] {
		all = append(all, "."+track.Language+map[media.Kind]string{media.Audio: ".wav", media.Subtitles: ".srt"}[track.Rendition.Kind()])
	}
	return all
}

func TestNoTrackLeavesATitleUnasked(t *testing.T) {
	for seed := range uint64(20) {
		random, stem := rand.New(rand.NewPCG(seed, 4)), "/0/film"
		s := newShelf(t, map[string]string{stem + ".mp4": "film", stem + ".de.wav": "dub", stem + ".en.srt": "text"})
		s.must(api.Catalog{}, sourceRow("a", stem+".mp4"))
		for step := range 8 {
			had, from := s.endings(), stem
			if random.IntN(2) == 0 {
				stem = fmt.Sprintf("/%d/v%d", random.IntN(2), step)
				s.rename(from+".", stem+".")
			}
			var delivered []string
			for _, ending := range []string{".mp4", ".de.wav", ".fr.wav", ".en.srt", ".it.srt"} {
				switch choice := random.IntN(4); {
				case choice == 0 && ending != ".mp4":
					delete(s.files, stem+ending)
				case choice == 1:
					s.files[stem+ending] = fmt.Sprint(ending, step)
				}
				if s.files[stem+ending] != "" && ending != ".mp4" {
					delivered = append(delivered, ending)
				}
			}
			lacking := slices.DeleteFunc(slices.Clone(had), func(ending string) bool { return slices.Contains(delivered, ending) })
			how, row := api.Catalog{Replace: true, Stage: random.IntN(6) == 0, Reencode: random.IntN(4) == 0}, sourceRow("a", stem+".mp4")
			if stem != from && len(lacking) > 0 { // in place, to delete a file is to ask
				_, err := s.try(how, row)
				for _, ending := range lacking {
					requireRefusal(t, err, http.StatusConflict, fmt.Sprintf("put its file at %q", stem+ending))
				}
				require.Len(t, leaveFlag.FindAllString(err.Error(), -1), len(lacking))
				require.Equal(t, had, s.endings())
				how = leaving(t, s.follower, how, row)
			}
			told := fmt.Sprint(s.must(how, row).Taken)
			require.ElementsMatch(t, delivered, s.endings(), "seed %d: %v", seed, slices.Sorted(maps.Keys(s.files)))
			for _, ending := range lacking {
				require.Contains(t, told, ending)
			}
			require.Equal(t, len(lacking), strings.Count(told, "is left out"))
			if how.Stage && s.filesOf("a").Revisions[0].Held != "" {
				require.NoError(t, s.client.Promote(t.Context(), []string{"a"}))
			}
		}
	}
}

func TestACorrectedMasterKeepsTheFilesThatItLeavesBehind(t *testing.T) {
	for _, how := range []api.Catalog{{Replace: true}, {Stage: true}, {Replace: true, Reencode: true}} {
		s := newShelf(t, map[string]string{
			"/films/a.mp4": "film", "/films/a.de.wav": "dub", "/films/a.fr.wav": "unwanted", "/films/a.en.srt": "text", "/films/a.it.srt": "old",
			"/incoming/v2.mp4": "corrected", "/incoming/v2.it.srt": "new", "/moved/a.mp4": "film",
		})
		s.must(api.Catalog{}, sourceRow("a", "/films/a.mp4"))
		_, err := s.client.RemoveTrack(t.Context(), "a", "fr")
		require.NoError(t, err)
		_, err = s.try(how, sourceRow("a", "/moved/a.mp4"))
		requireRefusal(t, err, http.StatusConflict, "would lose")

		row := sourceRow("a", "/incoming/v2.mp4")
		s.files["/films/a.en.srt"] = "another text"
		_, err = s.try(how, row)
		requireRefusal(t, err, http.StatusConflict, `put its file at "/incoming/v2.en.srt"`)
		s.files["/films/a.en.srt"] = "text"
		require.Contains(t, fmt.Sprint(s.must(how, row).Taken), `Kept "/films/a.de.wav"`)
		require.ElementsMatch(t, []string{".de.wav", ".en.srt", ".it.srt"}, s.endings())
		require.Empty(t, s.lostTracks("a"))

		s.files["/incoming/v2.de.wav"], s.files["/incoming/v2.en.srt"] = "dub", "text"
		require.Zero(t, s.must(api.Catalog{Replace: true}, row).Replaced, "their copies are not taken twice")
	}
}

// leaveBehind gives title a, whose sidecar and dub lie in /films, a corrected master that comes alone.
func leaveBehind(t *testing.T) (_ *shelf, row string) {
	s := newShelf(t, map[string]string{"/films/a.mp4": "film", "/films/a.de.wav": "dub", "/films/a.en.srt": "text", "/incoming/v2.mp4": "corrected"})
	s.must(api.Catalog{}, sourceRow("a", "/films/a.mp4"))
	row = sourceRow("a", "/incoming/v2.mp4")
	s.must(api.Catalog{Replace: true}, row)
	require.Equal(t, 1, s.must(api.Catalog{}, row).Unchanged)
	require.Zero(t, s.must(api.Catalog{Replace: true}, row).Replaced)
	return s, row
}

// requirePlays checks title a's newest revision. An older one can't play a file that has been overwritten.
func (s *shelf) requirePlays() {
	s.t.Helper()
	newest := s.filesOf("a").Revisions[0]
	for _, track := range newest.Plan.Listed {
		require.True(s.t, s.canMake(newest.NameOf(&track), track.Rendition), track.Rendition)
	}
}

var leftEndings = []string{".de.wav", ".en.srt"}

func TestAFileThatWasLeftBehindIsCorrectedWhereItLies(t *testing.T) {
	for _, ending := range leftEndings {
		s, row := leaveBehind(t)
		s.must(api.Catalog{Replace: true, Reencode: true}, row)
		for _, text := range []string{"mended", "mended again"} {
			s.files["/films/a"+ending] = text
			_, err := s.try(api.Catalog{}, row)
			requireRefusal(t, err, http.StatusConflict, "make a new revision with --replace")
			require.Equal(t, 1, s.must(api.Catalog{Replace: true}, row).Replaced)
			require.Equal(t, leftEndings, s.endings())
			s.requirePlays()
			require.Equal(t, 1, s.must(api.Catalog{}, row).Unchanged)
		}

		s.files["/films/a"+ending] = "added"
		_, err := s.client.AddTrack(t.Context(), "a", api.NewTrack{Source: "/films/a" + ending, TrackLabels: api.TrackLabels{Language: new(ending[1:3])}})
		require.NoError(t, err)
		require.Equal(t, leftEndings, s.endings())
		s.requirePlays()
	}
}

func TestAFileThatWasLeftBehindGivesWayToItsCorrection(t *testing.T) {
	for _, ending := range leftEndings {
		s, row := leaveBehind(t)
		s.files["/incoming/v2"+ending] = "mended"
		require.Equal(t, 1, s.must(api.Catalog{Replace: true}, row).Replaced)
		require.Equal(t, leftEndings, s.endings())
		delete(s.files, "/films/a"+ending)
		s.requirePlays()
	}
}

func TestAFileThatWasLeftBehindMayFollowItsMaster(t *testing.T) {
	for _, ending := range leftEndings {
		s, row := leaveBehind(t)
		s.rename("/films/a"+ending, "/incoming/v2"+ending)
		s.must(api.Catalog{Replace: true}, row)
		require.Equal(t, leftEndings, s.endings())
		s.requirePlays()
		require.Equal(t, 1, s.must(api.Catalog{}, row).Unchanged)
	}
}

func TestToDeleteAFileThatWasLeftBehindIsToAskOnlyBesideTheMaster(t *testing.T) {
	for _, ending := range leftEndings {
		s, row := leaveBehind(t)
		delete(s.files, "/films/a"+ending)
		_, err := s.try(api.Catalog{Replace: true}, row)
		requireRefusal(t, err, http.StatusConflict, "/films/a"+ending)
		s.mustLosing(api.Catalog{Replace: true}, row)
		require.NotContains(t, s.endings(), ending)

		s, _ = leaveBehind(t)
		s.rename("/incoming/v2.mp4", "/films/a.mp4")
		row = sourceRow("a", "/films/a.mp4")
		s.must(api.Catalog{Replace: true}, row)
		delete(s.files, "/films/a"+ending)
		require.Contains(t, fmt.Sprint(s.must(api.Catalog{Replace: true}, row).Taken), "its file has been deleted")
		require.Len(t, s.endings(), 1)
		require.NotContains(t, s.endings(), ending)
	}
}

func TestAStandInOfAnotherLengthLosesNoAddedTrack(t *testing.T) {
	s := newShelf(t, map[string]string{"/late/a.wav": "dub"})
	s.must(api.Catalog{}, "id,duration\na,60\n")
	_, err := s.client.AddTrack(t.Context(), "a", api.NewTrack{Source: "/late/a.wav", TrackLabels: api.TrackLabels{Language: new("fr")}})
	require.NoError(t, err)
	_, err = s.try(api.Catalog{Replace: true}, "id,duration\na,90\n")
	requireRefusal(t, err, http.StatusConflict, "would lose the tracks that were added")
}
