package admin

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/prepare"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const profiledFilm = "id,source,profile\nfilm,film.mp4,mine\n"

func (f *follower) setProfile(t *testing.T, rungs string) api.NamedProfile {
	p, err := f.client.SetProfile(t.Context(), "mine", api.ProfileDefinition{Rungs: strings.Split(rungs, ",")})
	require.NoError(t, err)
	return p
}

// trackNames gives those of the film, by rendition.
func (f *follower) trackNames(t *testing.T) map[string]string {
	names := map[string]string{}
	for _, track := range f.mustTitle(t, "film").Tracks {
		names[track.Rendition] = track.ID
	}
	return names
}

func TestAChangedProfileKeepsTheRungsThatStay(t *testing.T) {
	f := newFollower(t)
	f.setProfile(t, "240,720,1080")
	f.mustImport(t, profiledFilm)
	f.addSubtitles(t, "/library/de.srt", "de")
	f.saveElsewhere(t, media.Key{Title: "film~2", Rendition: media.R720}, "12345")
	before := f.trackNames(t)

	require.Equal(t, 1, f.setProfile(t, "144,720,1080:3M").Outdated)
	assert.Equal(t, 1, f.mustImport(t, profiledFilm).Unchanged, "an import that may replace nothing leaves it alone")
	require.Equal(t, 1, f.importWith(t, api.Catalog{Profile: "mine"}, "").Replaced)
	after := f.trackNames(t)
	assert.Len(t, after, 4)
	assert.Equal(t, []string{before["720p"], before["subtitles1"]}, []string{after["720p"], after["subtitles1"]})
	assert.NotEqual(t, before["1080p"], after["1080p"], "its cap has changed")
	assert.Zero(t, f.setProfile(t, "144,720,1080:3M").Outdated)
	assert.Equal(t, 1, f.importWith(t, api.Catalog{Replace: true}, oneFilm).Unchanged, "an empty cell keeps the profile")

	t.Log("the rung outlasts another change, a move, and its first revisions, with the recipe that made its bytes")
	f.importWith(t, api.Catalog{Replace: true}, "id,source,profile\nfilm,film.mp4,standard\n")
	f.mustImport(t, "id,source\nfilm,moved/film.mp4\n")
	require.NoError(t, f.client.Delete(t.Context(), []string{"film~1", "film~2", "film~3"}))
	assert.Equal(t, 1, f.mustTitle(t, "film").SavedSegments)
	kept, _, err := f.leader.Title(media.TitleID(before["720p"]))
	require.NoError(t, err)
	assert.Equal(t, "/library/moved/film.mp4", kept.Plan.Source.Location)
	r, n, err := recipe.OfTrack(&kept.Plan, media.R720)
	require.NoError(t, err)
	assert.Equal(t, "240p,720p,1080p", r.Options.Profile.Rungs)
	assert.Equal(t, 720, r.Rungs[n].Height)
}

func TestOnlyPrepareChangesWhatAProfilesTitlesOffer(t *testing.T) {
	f := newFollower(t)
	for _, forms := range []string{"h264,av1", "none"} {
		_, err := f.client.SetProfile(t.Context(), "mine", api.ProfileDefinition{Rungs: []string{"720"}, Prepare: forms})
		require.NoError(t, err)
		assert.Equal(t, forms, f.setProfile(t, "240,720").Prepare)

		require.NoError(t, f.client.DeleteProfile(t.Context(), "mine"))
		kept, _ := prepare.Forms(f.leader, "mine")
		assert.Equal(t, forms, kept.String())
		list, err := f.client.Profiles(t.Context())
		require.NoError(t, err)
		assert.Empty(t, list.Profiles)
		requireRefusal(t, f.client.DeleteProfile(t.Context(), "mine"), http.StatusNotFound, "there is no profile")
		_, err = f.client.Import(t.Context(), api.Catalog{CSV: []byte(profiledFilm), Base: "/library"}, nil)
		requireRefusal(t, err, http.StatusBadRequest, "there is no profile")

		assert.Equal(t, forms, f.setProfile(t, "720").Prepare)
	}
}

func TestAFaultOfAProfileChangesNothing(t *testing.T) {
	f := newFollower(t)
	_, err := f.client.Import(t.Context(), api.Catalog{CSV: []byte(profiledFilm), Base: "/library"}, nil)
	requireRefusal(t, err, http.StatusBadRequest, `there is no profile "mine"`)

	f.mustImport(t, oneFilm)
	f.setProfile(t, "720")
	_, err = f.client.Import(t.Context(), api.Catalog{CSV: []byte(profiledFilm), Base: "/library"}, nil)
	requireRefusal(t, err, http.StatusConflict, "would change its profile")

	f.importWith(t, api.Catalog{Replace: true}, profiledFilm)
	_, err = f.client.SetProfile(t.Context(), "mine", api.ProfileDefinition{Rungs: []string{"360:2M", "720:1M"}})
	requireRefusal(t, err, http.StatusBadRequest, "needs a higher bitrate")
	list, err := f.client.Profiles(t.Context())
	require.NoError(t, err)
	assert.Equal(t, []api.NamedProfile{{Name: "mine", ProfileDefinition: api.ProfileDefinition{Rungs: []string{"720p"}}, Titles: 1}}, list.Profiles)

	require.NoError(t, f.client.DeleteProfile(t.Context(), "mine"))
	assert.Equal(t, 1, f.importWith(t, api.Catalog{Replace: true}, profiledFilm).Unchanged)
}

func TestAChangedProfilePublishesNoChangedMaster(t *testing.T) {
	f := newFollower(t)
	f.setProfile(t, "720")
	f.mustImport(t, profiledFilm)
	f.change(func() { f.fingerprint = "edited" })
	f.setProfile(t, "360,720")
	result := f.importWith(t, api.Catalog{Profile: "mine"}, "")
	require.Len(t, result.LeftOut, 1)
	assert.Contains(t, result.LeftOut[0].Cause, "its source has changed")
	assert.Equal(t, 1, f.mustTitle(t, "film").Revision)
}

func TestATrimIsMediaAndOutlastsEmptyCells(t *testing.T) {
	f := newFollower(t)
	const header = "id,source,start,end,loudness\nfilm,film.mp4,"
	f.mustImport(t, header+"0:00:10,40.5,-23 LUFS\n")
	wanted := api.Preparation{Start: new(10.0), End: new(40.5), Loudness: new(-23.0)}
	assert.Equal(t, wanted, f.mustTitle(t, "film").Preparation)

	for cells, why := range map[string]string{
		"5,,": "would change its start", "50,,": "not after its start", ",,23": "from -40 to -5", "soon,,": `start "soon"`,
	} {
		_, err := f.client.Import(t.Context(), api.Catalog{CSV: []byte(header + cells), Base: "/library"}, nil)
		assert.ErrorContains(t, err, why)
	}

	f.change(func() { f.fingerprint = "corrected" })
	require.Equal(t, 1, f.importWith(t, api.Catalog{Replace: true}, oneFilm).Replaced)
	assert.Equal(t, wanted, f.mustTitle(t, "film").Preparation, "a trailer must not become the whole film")

	f.addSubtitles(t, "/library/de.srt", "de")
	require.Equal(t, 1, f.importWith(t, api.Catalog{Replace: true}, header+"0,none,none").Replaced)
	assert.Zero(t, f.mustTitle(t, "film").Preparation)
	assert.Contains(t, f.trackNames(t), "subtitles1")
}

func TestCuesComeByCatalogueOrByJSON(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,source,cues\nfilm,film.mp4,\"0:00:40.5, 0; 20\"\n")
	assert.Equal(t, []float64{0, 20, 40.5}, f.mustTitle(t, "film").Cues)

	change := api.TitleChange{Source: new("/library/film.mp4"), Preparation: api.Preparation{Cues: []float64{}}, Replace: true}
	placed, err := f.client.Placed(t.Context())
	require.NoError(t, err)
	var title api.Title
	require.NoError(t, placed.Call(t.Context(), http.MethodPut, "/api/v1/titles/film", change, &title))
	assert.Equal(t, 2, title.Revision)
	assert.Empty(t, title.Cues)
}

func TestAProfileReachesTheViewersOfAStagedTitleAndAirsNothingStaged(t *testing.T) {
	for _, staged := range []string{"standard", "mine"} {
		f := newFollower(t)
		f.setProfile(t, "240,720")
		f.mustImport(t, profiledFilm)
		f.change(func() { f.fingerprint, f.hasSidecar = "corrected", true })
		f.importWith(t, api.Catalog{Stage: true}, "id,source,profile\nfilm,second.mp4,"+staged+"\n")

		p := f.setProfile(t, "240")
		assert.Equal(t, []any{1, 1, theFilm}, []any{p.Titles, p.Outdated, p.Held}, staged)
		f.importWith(t, api.Catalog{Profile: "mine"}, "")
		assert.Equal(t, 1, f.setProfile(t, "240").Outdated, "every file now has the staged master")
		hidden := f.trackNames(t)

		f.change(func() { f.fingerprint = "first" })
		result := f.importWith(t, api.Catalog{Profile: "mine"}, "")
		require.Empty(t, result.LeftOut)
		assert.Equal(t, 1, result.Replaced)
		live, _, err := f.leader.Live("film")
		require.NoError(t, err)
		assert.Equal(t, "first,film.mp4", live.Plan.Source.Fingerprint)
		assert.Len(t, live.Plan.Tracks(), 1, "one rung, and no staged subtitles")
		for _, name := range hidden {
			track, _, err := f.leader.Title(media.TitleID(name))
			require.NoError(t, err)
			assert.True(t, track.Staged)
		}
		require.NoError(t, f.client.Promote(t.Context(), theFilm))
		assert.Equal(t, hidden, f.trackNames(t))
		assert.Zero(t, f.setProfile(t, "240").Outdated, staged)
	}
}
