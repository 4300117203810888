package pool_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/serve/dash"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/source"
)

// debian12 is the release of libavcodec whose bytes are recorded here.
const debian12 = "/59.37/"

// released is a title as a release imported it, and the digests of what that release served of it.
type released struct {
	Plan    media.Plan // of its source, it has only the recipe
	Digests map[string]string
}

// A title keeps its bytes and playlists for ever, and the newest encoder alone must make them. Commit
// 5efda83 wrote recipe2.json, and 4d0abc7 gives all of recipe3.json. Some recipes were edited before their digests were taken, to reach what
// small files don't: second tries, steering, hard scenes, softening and each tuning.
//
// If this fails, undo the change, or have a new field in a new version of the recipe ask for it.
func TestReleasedTitlesKeepTheirBytes(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	builds, err := e.Builds(t.Context())
	require.NoError(t, err)
	if !strings.Contains(builds[0], debian12) { // only the release decides this: other settings must fail
		need.Missing(t, "the libraries of Debian 12")
	}
	for version := recipe.Oldest; version <= recipe.Version; version++ {
		checkReleased(t, e, builds, version)
	}
	assert.Contains(t, builds, "libav/4/59.37/4daf5f1ff7a5", "commit 5d01528 imported titles under this name")
}

func checkReleased(t *testing.T, e *pool.Encoder, builds []string, version int) {
	var titles map[string]*released
	require.NoError(t, json.Unmarshal(contents(t, fmt.Sprintf("testdata/recipe%d.json", version)), &titles))
	require.NotEmpty(t, titles)
	for _, name := range slices.Sorted(maps.Keys(titles)) {
		t.Run(fmt.Sprint(filepath.Base(name), " in recipe ", version), func(t *testing.T) {
			t.Parallel()
			title := titles[name]
			require.Contains(t, builds, title.Plan.Build)
			path, err := filepath.Abs(name)
			require.NoError(t, err)
			s, err := source.NewLibrary(source.Config{}).Examine(t.Context(), path)
			require.NoError(t, err)
			defer s.Close()
			plan := title.Plan.Relocated(new(s.Record()))
			assert.Equal(t, title.Digests, digests(t, e, &plan))
		})
	}
}

// digests hashes a title's playlists, and each track with its init segment.
func digests(t *testing.T, e *pool.Encoder, plan *media.Plan) map[string]string {
	sum := func(data []byte) string { return media.Sum(data).String()[:16] }
	tracks, err := offer.Of(&media.Title{Plan: *plan}, e, 0)
	require.NoError(t, err)
	all := map[string]string{"master.m3u8": sum(hls.Master(tracks)), "manifest.mpd": sum(dash.Manifest(tracks))}
	for _, track := range plan.Tracks() {
		file, err := e.Init(plan, track.Rendition)
		require.NoError(t, err)
		for index := range plan.Segments() {
			file = append(file, segment(t, e, plan, media.Key{Rendition: track.Rendition, Index: index})...)
		}
		all[track.Rendition.String()] = sum(file)
	}
	return all
}
