package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

var theFilm = []string{"film"}

func (f *follower) stage(t *testing.T, master string) api.Title {
	f.change(func() { f.fingerprint = master })
	result, err := f.client.Import(t.Context(), api.Catalog{CSV: []byte(oneFilm), Base: "/library", Stage: true}, nil)
	require.NoError(t, err)
	require.Len(t, result.Taken, 1)
	require.Contains(t, result.Taken[0].Notes, api.StagedNote)
	return f.mustTitle(t, "film")
}

func (f *follower) isHidden(t *testing.T, id string) bool {
	title, known, err := f.leader.Title(media.TitleID(id))
	require.NoError(t, err)
	return !known || title.Staged
}

func TestOnlyWhatIsPromotedBecomesPublic(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	require.Equal(t, 1, f.importWith(t, api.Catalog{Stage: true}, oneFilm).Unchanged)
	requireRefusal(t, f.client.Promote(t.Context(), theFilm), http.StatusConflict, "no staged revision")
	subtitles := f.addSubtitles(t, "/library/de.srt", "de").Affected[0].ID

	rejected := f.stage(t, "still wrong")
	late, err := f.client.Placed(t.Context())
	require.NoError(t, err)
	staged := f.stage(t, "corrected")
	assert.Equal(t, []any{true, 4, 2}, []any{staged.Staged, staged.Revision, staged.LiveRevision})
	assert.Contains(t, f.addSubtitles(t, "/library/fr.srt", "fr").Notes, api.StagedNote)
	for id, hidden := range map[string]bool{"film": false, "film~2": false, subtitles: false, "film~3": true, "film~5": true, staged.Tracks[0].ID: true} {
		assert.Equal(t, hidden, f.isHidden(t, id), id)
	}
	requireRefusal(t, f.client.Delete(t.Context(), []string{"film~2"}), http.StatusConflict, "viewers get")
	requireRefusal(t, late.Promote(t.Context(), theFilm), http.StatusPreconditionFailed, "later decision")
	require.True(t, f.isHidden(t, "film~5"))

	require.NoError(t, f.client.Promote(t.Context(), theFilm))
	assert.Equal(t, []int{1, 2, 5}, f.mustTitle(t, "film").Revisions)
	assert.False(t, f.isHidden(t, staged.Tracks[0].ID))
	assert.True(t, f.isHidden(t, rejected.Tracks[0].ID))
}

func TestDiscardingKeepsTheLiveTracksSaved(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.saveElsewhere(t, media.Key{Title: "film", Rendition: media.R720}, "12345")
	live := f.mustTitle(t, "film")
	staged := f.stage(t, "worse")
	require.NoError(t, f.client.Discard(t.Context(), []string{"film", "film"}))

	now := f.mustTitle(t, "film")
	assert.Equal(t, []any{live.Tracks, 1, false}, []any{now.Tracks, now.SavedSegments, now.Staged})
	assert.True(t, f.leader.Deleted(media.TitleID(staged.Tracks[0].ID)))
}

func TestANewTitleCanBeStaged(t *testing.T) {
	f := newFollower(t)
	assert.Zero(t, f.stage(t, "first").LiveRevision)
	assert.True(t, f.isHidden(t, "film"))
	requireRefusal(t, f.client.Discard(t.Context(), theFilm), http.StatusConflict, "delete it instead")
	require.NoError(t, f.client.Promote(t.Context(), theFilm))
	assert.False(t, f.isHidden(t, "film"))
}

func TestARestoreNeitherPromotesNorUndoesAPromotion(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, oneFilm)
	lost.stage(t, "corrected")
	staged := lost.backUp(t)
	require.NoError(t, lost.client.Promote(t.Context(), theFilm))
	promoted := lost.backUp(t)

	next := lost.successor(t, 1)
	for i, backup := range []api.Content{staged, promoted, staged} {
		_, err := next.client.Restore(t.Context(), backup)
		require.NoError(t, err)
		assert.Equal(t, i == 0, next.isHidden(t, "film~2"))
		assert.False(t, next.isHidden(t, "film"))
	}
}

func TestTheLiveRevisionIsWatchedOverUntilThePromotion(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	track := media.TitleID(f.mustTitle(t, "film").Tracks[0].ID)
	isRetired := func() bool {
		revision, _, err := f.leader.RevisionWith(track)
		require.NoError(t, err)
		return revision.IsRetired()
	}
	f.stage(t, "corrected")
	assert.False(t, isRetired())
	require.NoError(t, f.client.Promote(t.Context(), theFilm))
	assert.True(t, isRetired())
}

// Had the deletion come before the request, the answer would be 404.
func TestADiscardThatADeletionOvertakesGets412AndBringsNothingBack(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.stage(t, "worse")
	f.onCommit.Store(new(func() { assert.NoError(t, f.client.Delete(t.Context(), theFilm)) }))
	requireRefusal(t, f.client.Discard(t.Context(), theFilm), http.StatusPreconditionFailed, "later decision")
	requireRefusal(t, f.client.Discard(t.Context(), theFilm), http.StatusNotFound, "it was deleted")
	require.Zero(t, f.leader.TitleCount())
}
