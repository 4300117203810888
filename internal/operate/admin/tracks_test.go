package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const oneFilm = "id,source\nfilm,film.mp4\n"

func (f *follower) addSubtitles(t *testing.T, file, language string) api.TrackResult {
	result, err := f.client.AddTrack(t.Context(), "film", api.NewTrack{Source: file, TrackLabels: api.TrackLabels{Language: &language}})
	assert.NoError(t, err)
	return result
}

func namesOf(tracks []api.Track) (names []string) {
	for _, track := range tracks {
		names = append(names, track.ID)
	}
	return names
}

func TestAnAddedTrackLeavesTheOthersSavedUnderTheirNames(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.saveElsewhere(t, media.Key{Title: "film", Rendition: media.R720}, "12345")
	before := f.mustTitle(t, "film")

	added := f.addSubtitles(t, "/library/de.srt", "ger")
	require.Equal(t, 2, added.Revision)
	require.Len(t, added.Affected, 1)
	assert.Equal(t, []string{"subtitles1", "de", "Deutsch"}, []string{added.Affected[0].Rendition, added.Affected[0].Language, added.Affected[0].Name})
	assert.Equal(t, namesOf(before.Tracks), namesOf(added.Tracks)[:4])

	require.NoError(t, f.client.Delete(t.Context(), []string{"film~1"}))
	assert.Equal(t, 1, f.mustTitle(t, "film").SavedSegments)
	for _, name := range namesOf(added.Tracks) {
		assert.False(t, f.leader.Deleted(media.TitleID(name)), name)
	}
}

func TestARemovedTrackGoesWithTheLastRevisionThatListsIt(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	first := media.TitleID(f.addSubtitles(t, "/library/de.srt", "de").Affected[0].ID)
	french := f.addSubtitles(t, "/library/fr.srt", "fr").Affected[0]
	removed, err := f.client.RemoveTrack(t.Context(), "film", "de")
	require.NoError(t, err)
	assert.Equal(t, french, removed.Tracks[4], "the next track keeps its rendition")

	require.NoError(t, f.client.Delete(t.Context(), []string{"film~2"}))
	require.False(t, f.leader.Deleted(first))
	require.NoError(t, f.client.Delete(t.Context(), []string{"film~3"}))
	require.True(t, f.leader.Deleted(first))

	again := media.TitleID(f.addSubtitles(t, "/library/de.srt", "de").Affected[0].ID)
	assert.NotEqual(t, first, again, "a deleted name is not used again")
	assert.False(t, f.leader.Deleted(again))
}

func TestAddingAFileAgainOnlyMovesIt(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	first := f.addSubtitles(t, "/library/de.srt", "de")
	again := f.addSubtitles(t, "/library/moved/de.srt", "de")
	assert.True(t, again.Unchanged)
	assert.Equal(t, namesOf(first.Tracks), namesOf(again.Tracks))
	assert.Equal(t, "/library/moved/de.srt", f.mustTitle(t, "film").Tracks[4].Source)

	const moved = "The file's new location is recorded."
	assert.Contains(t, again.Notes, moved)
	assert.NotContains(t, f.addSubtitles(t, "/library/moved/de.srt", "de").Notes, moved)
}

func TestAFileThatHasMovedNeedsItsLanguageNoSecondTime(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.addSubtitles(t, "/library/late.srt", "de")
	again, err := f.client.AddTrack(t.Context(), "film", api.NewTrack{Source: "/library/moved/late.srt"})
	require.NoError(t, err)
	assert.Equal(t, []string{"de", "/library/moved/late.srt"}, []string{again.Affected[0].Language, again.Affected[0].Source})
}

func TestAChangeOfTracksThatLostSaysWhatCameFirst(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.addSubtitles(t, "/library/de.srt", "de")
	early, err := f.client.Placed(t.Context())
	require.NoError(t, err)
	f.addSubtitles(t, "/library/fr.srt", "fr")
	_, err = early.RemoveTrack(t.Context(), "film", "de")
	requireRefusal(t, err, http.StatusPreconditionFailed, "the tracks of film were changed meanwhile")
}

func TestAReencodeMovesAnAddedTrackToTheNewEncoder(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.addSubtitles(t, "/library/de.srt", "de")
	f.change(func() { f.build = "real/2" })
	f.importWith(t, api.Catalog{Replace: true, Reencode: true}, oneFilm)
	film, _, err := f.leader.Newest("film")
	require.NoError(t, err)
	require.Equal(t, "real/2", film.Plan.Build)
	track := film.Plan.Track(media.Subtitles.Track(0))
	assert.Equal(t, "real/2", film.Plan.BuildOf(track))
	assert.Equal(t, "de", track.Language)
	assert.True(t, film.Plan.Files[track.File-1].Added)
}

func TestAReencodeIsRefusedIfTheFileOfAnAddedTrackIsGone(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.addSubtitles(t, "/library/de.srt", "de")
	f.handler.importing.importer.ProbeTracks = func(context.Context, *media.Plan, string) (media.Plan, []string, error) {
		return media.Plan{}, nil, encode.Fault("no such file")
	}
	result := f.importWith(t, api.Catalog{Replace: true, Reencode: true, SkipBad: true}, oneFilm)
	assert.Contains(t, fmt.Sprint(result), "its added track subtitles1 can't be encoded again")
	assert.Equal(t, 2, f.mustTitle(t, "film").Revision)
}

func TestTracksThatAreAddedSideBySideAllGoIn(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	languages := []string{"de", "fr", "es", "it", "ja", "pl"}
	var adding sync.WaitGroup
	for _, language := range languages {
		adding.Go(func() { f.addSubtitles(t, fmt.Sprintf("/library/%s.srt", language), language) })
	}
	adding.Wait()
	assert.Len(t, f.mustTitle(t, "film").Tracks, 4+len(languages))
}

func TestAReplacementKeepsWhatAnOperatorDidToTheTracks(t *testing.T) {
	f, replace := newFollower(t), api.Catalog{Replace: true}
	f.change(func() { f.hasSidecar = true })
	f.mustImport(t, oneFilm)
	f.addSubtitles(t, "/library/de.srt", "de")
	_, err := f.client.SetTrack(t.Context(), "film", "subtitles1", api.TrackLabels{Name: new("Plain English"), Default: new(true)})
	require.NoError(t, err)
	before := f.mustTitle(t, "film").Tracks
	require.Equal(t, api.ImportResult{Unchanged: 1}, f.importWith(t, replace, oneFilm))

	f.change(func() { f.fingerprint = "regraded" })
	require.Equal(t, api.ImportResult{Replaced: 1}, f.importWith(t, replace, oneFilm))
	after := f.mustTitle(t, "film").Tracks
	assert.NotEqual(t, before[0].ID, after[0].ID)
	assert.Equal(t, before[4:], after[4:])

	_, err = f.client.RemoveTrack(t.Context(), "film", "en")
	require.NoError(t, err)
	require.Equal(t, api.ImportResult{Unchanged: 1}, f.importWith(t, replace, oneFilm), "a removed sidecar stays out")
}

func TestBadTrackChangesChangeNothing(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.addSubtitles(t, "/library/de.srt", "de")
	f.addSubtitles(t, "/library/de-sdh.srt", "de")
	for cause, track := range map[string]api.NewTrack{
		"absolute path":       {Source: "fr.srt", TrackLabels: api.TrackLabels{Language: new("fr")}},
		"neither subtitles":   {Source: "/library/fr.txt", TrackLabels: api.TrackLabels{Language: new("fr")}},
		"what language":       {Source: "/library/fr.srt"},
		"not a language":      {Source: "/library/fr.srt", TrackLabels: api.TrackLabels{Language: new("f r")}},
		"not a role":          {Source: "/library/fr.srt", TrackLabels: api.TrackLabels{Language: new("fr"), Role: new("extra")}},
		"only audio":          {Source: "/library/fr.srt", TrackLabels: api.TrackLabels{Language: new("fr"), Role: new("dub")}},
		"one line":            {Source: "/library/fr.srt", TrackLabels: api.TrackLabels{Language: new("fr"), Name: new("a\nb")}},
		"up to 80 characters": {Source: "/library/fr.srt", TrackLabels: api.TrackLabels{Language: new("fr"), Name: new(strings.Repeat("é", 81))}},
	} {
		_, err := f.client.AddTrack(t.Context(), "film", track)
		requireRefusal(t, err, http.StatusBadRequest, cause)
	}
	_, err := f.client.RemoveTrack(t.Context(), "film", "de")
	requireRefusal(t, err, http.StatusBadRequest, "name one of them")
	_, err = f.client.RemoveTrack(t.Context(), "film", "720p")
	requireRefusal(t, err, http.StatusBadRequest, "is video")
	_, err = f.client.RemoveTrack(t.Context(), "film", "audio1")
	requireRefusal(t, err, http.StatusNotFound, "subtitles1, subtitles2")
	assert.Equal(t, 3, f.mustTitle(t, "film").Revision)
}

func TestAWarmTitlesNewRevisionIsPinnedUntilThatIsCancelled(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	require.NoError(t, f.client.Warm(t.Context(), []string{"film"}))
	_, err := f.Commit(t.Context(), ledger.Command{Settings: []ledger.Setting{{Name: ledger.WarmPrefix + "film"}}}) // as the coordinator does once all is saved
	require.NoError(t, err)
	pins := func() (names []string) {
		for _, s := range f.leader.Settings(ledger.WarmPrefix) {
			names = append(names, strings.TrimPrefix(s.Name, ledger.WarmPrefix))
		}
		return names
	}

	f.change(func() { f.fingerprint = "corrected" })
	f.importWith(t, api.Catalog{Replace: true}, oneFilm)
	require.Equal(t, []string{"film~2"}, pins())
	f.addSubtitles(t, "/library/de.srt", "de")
	require.Equal(t, []string{"film~3"}, pins())

	require.NoError(t, f.client.CancelWarm(t.Context(), []string{"film"}))
	f.addSubtitles(t, "/library/fr.srt", "fr")
	require.Empty(t, pins())
}

func TestAPinOfPreparedLaddersFollowsItsTitleUntilThatIsCancelledOrTakenDown(t *testing.T) {
	film := []string{"film"}
	for _, end := range []func(*api.Client) error{
		func(c *api.Client) error { return c.CancelWarm(t.Context(), film) },
		func(c *api.Client) error {
			return errors.Join(c.Withdraw(t.Context(), film), c.Release(t.Context(), film))
		},
		func(c *api.Client) error { return c.Delete(t.Context(), film) },
	} {
		f := newFollower(t)
		f.mustImport(t, oneFilm)
		require.NoError(t, f.client.WarmPrepared(t.Context(), film))
		f.addSubtitles(t, "/library/de.srt", "de")
		pins := f.leader.SettingsUnder(ledger.WarmPrefix, ledger.WarmPreparedPrefix)
		require.Len(t, pins, 1)
		require.Equal(t, ledger.WarmPreparedPrefix+"film~2", pins[0].Name)

		require.NoError(t, end(f.client))
		state, err := f.leader.TitleState("film")
		require.NoError(t, err)
		require.False(t, state.WarmPrepared)
		require.Empty(t, f.leader.Settings(ledger.WarmPreparedPrefix))
	}
}

func TestARevisionOfAnOlderReleaseStaysWhileANewerUsesItsTracks(t *testing.T) {
	f := newFollower(t)
	plan, _, err := f.ProbeWith(t.Context(), "/library/film.mp4", recipe.Options{})
	require.NoError(t, err)
	_, err = f.Commit(t.Context(), ledger.Command{Titles: []media.Title{{ID: "film", Plan: plan}}})
	require.NoError(t, err)
	f.saveElsewhere(t, media.Key{Title: "film"}, "12345")

	assert.Equal(t, []string{"film", "film", "film", "film"}, namesOf(f.addSubtitles(t, "/library/de.srt", "de").Tracks)[:4])
	requireRefusal(t, f.client.Delete(t.Context(), []string{"film~1"}), http.StatusConflict, "uses some of them")
	assert.Equal(t, 1, f.mustTitle(t, "film").SavedSegments)

	require.NoError(t, f.client.Delete(t.Context(), []string{"film"}))
	assert.True(t, f.leader.Deleted("film"))
}

func TestAClusterThatRemembersNothingGivesNoURLToOtherMedia(t *testing.T) {
	namesAfter := func(fingerprint, rows string) []string {
		f := newFollower(t)
		f.change(func() { f.fingerprint = fingerprint })
		f.mustImport(t, rows)
		revision, _, err := f.leader.Title("film")
		require.NoError(t, err)
		return append(namesOf(f.mustTitle(t, "film").Tracks), string(revision.Content()))
	}
	for rows, other := range map[string]string{oneFilm: oneFilm, "id,duration\nfilm,60\n": "id,duration\nfilm,30\n"} {
		lost := namesAfter("first", rows)
		assert.Equal(t, lost, namesAfter("first", rows), "the same media finds its copies again")
		for _, name := range namesAfter("second", other) {
			assert.NotContains(t, lost, name)
		}
	}
}

func TestAnUndeletionAndAReencodeGiveNewNames(t *testing.T) {
	for _, rows := range []string{oneFilm, "id,duration\nfilm,60\n"} {
		f, seen := newFollower(t), map[string]bool{}
		requireNew := func() {
			name := f.mustTitle(t, "film").Tracks[0].ID
			require.False(t, seen[name], name)
			seen[name] = true
		}
		f.mustImport(t, rows)
		requireNew()
		for range 2 {
			f.importWith(t, api.Catalog{Replace: true, Reencode: true}, rows)
			requireNew()
			require.NoError(t, f.client.Delete(t.Context(), []string{"film"}))
			f.importWith(t, api.Catalog{Undelete: true}, rows)
			requireNew()
		}
	}
}

func TestAnAddedFileWithTwoTracksMoves(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film", "/old/dub.flac": "dub", "/new/dub.flac": "dub"})
	s.must(api.Catalog{}, sourceRow("a", "/library/a.mp4"))
	s.handler.tracks.ProbeTracks = func(_ context.Context, _ *media.Plan, location string) (media.Plan, []string, error) {
		mix := recipe.Recipe{AudioTracks: []recipe.Audio{{Feeds: []recipe.Feed{{}}}, {Feeds: []recipe.Feed{{}}, Surround: true}}}
		plan, err := s.plan(location, mix, []media.Track{{Rendition: media.Audio.Track(0), Price: time.Second}, {Rendition: media.Audio.Track(1), Price: time.Second}})
		return plan, nil, err
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for _, place := range []string{"/old/dub.flac", "/new/dub.flac"} {
		_, err := s.client.AddTrack(ctx, "a", api.NewTrack{Source: place, TrackLabels: api.TrackLabels{Language: new("fr")}})
		require.NoError(t, err)
		tracks := s.mustTitle(t, "a").Tracks
		require.Len(t, tracks, 3)
		assert.Equal(t, []string{place, place}, []string{tracks[1].Source, tracks[2].Source})
	}
}
