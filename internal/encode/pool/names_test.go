package pool_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

func inputsOf(plan *media.Plan) map[media.Rendition]string {
	inputs := map[media.Rendition]string{}
	for _, track := range plan.Listed {
		inputs[track.Rendition] = track.Inputs
	}
	return inputs
}

func TestACopyOfAFileGivesItsTracksTheSameInputs(t *testing.T) {
	t.Parallel()
	path := videotest.Ordinary(t, 1)
	copied := filepath.Join(t.TempDir(), "other"+filepath.Ext(path))
	require.NoError(t, os.WriteFile(copied, contents(t, path), 0o600))
	require.NoError(t, os.WriteFile(strings.TrimSuffix(copied, filepath.Ext(path))+".en.srt", []byte("1\n00:00:00,100 --> 00:00:00,900\nHello\n"), 0o600))

	first, second := inputsOf(probeAllRungs(t, newEncoder(t), path)), inputsOf(probeAllRungs(t, newEncoder(t), copied))
	require.NotEmpty(t, second[media.Subtitles.Track(0)])
	delete(second, media.Subtitles.Track(0))
	assert.Equal(t, first, second)
	assert.NotEqual(t, first[media.R360], inputsOf(probeAllRungs(t, newEncoder(t), videotest.Ordinary(t, 2)))[media.R360])
}

func TestATitleOfFiveRungsIsStoredListedAndMade(t *testing.T) {
	t.Parallel()
	e, path := newEncoder(t), videotest.Make(t, "a.mp4", h264, picture("854:480", "10", 10))
	standard := probeAllRungs(t, e, path)
	plan, _, err := e.ProbeWith(t.Context(), path, recipe.Options{Profile: profile.Profile{Rungs: "240p,360p,480p,720p,1080p"}})
	require.NoError(t, err)
	require.NoError(t, plan.CheckTracks())

	l := ledger.OpenMemory()
	_, err = l.Apply(1, 1, ledger.Command{Titles: []media.Title{{ID: "film", Plan: plan}}}.Encode())
	require.NoError(t, err)
	stored, known, err := l.Title("film")
	require.NoError(t, err)
	require.True(t, known)

	for tiers, variants := range map[int]int{0: 5, 1: 2, 2: 3} {
		tracks, err := offer.Of(stored, e, tiers)
		require.NoError(t, err)
		assert.Equal(t, variants, strings.Count(string(hls.Master(tracks)), "#EXT-X-STREAM-INF"))
	}
	lowest, err := e.Variant(&stored.Plan, media.R240)
	require.NoError(t, err)
	assert.Equal(t, 240, lowest.Height)
	track(t, e, &stored.Plan, media.R240, 0)

	t.Log("the rungs that both ladders have keep their inputs, and so must keep their bytes")
	for _, r := range media.Ladder {
		assert.Equal(t, inputsOf(standard)[r], inputsOf(&stored.Plan)[r], r)
		assert.Equal(t, segment(t, e, standard, media.Key{Rendition: r}), segment(t, e, &stored.Plan, media.Key{Rendition: r}), r)
	}
}
