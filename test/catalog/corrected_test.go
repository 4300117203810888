//go:build linux

package catalog_test

import (
	"net/http"
	"path"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/test/rig"
)

// mendSubtitles overwrites the subtitle file of a title, none of whose segments is saved. It gives the URL of the
// track's folder, as a viewer had it before.
func mendSubtitles(t *testing.T) (c *rig.Cluster, rows, watched string) {
	library := t.TempDir()
	rows = "id,source\nfilm," + put(t, filepath.Join(library, "film.mp4"), film(t, 3)) + "\n"
	subtitles(t, filepath.Join(library, "film.en.srt"), "Good dya")
	c = rig.Up(t, rig.Options{Slots: 2, Catalog: rows})
	watched = c.Nodes[0].URL + path.Dir(openings(t, c.Nodes[0])["subtitles1"])
	subtitles(t, filepath.Join(library, "film.en.srt"), "Good day")
	return c, rows, watched
}

func TestAWatcherIsLedToTheCorrectedSubtitles(t *testing.T) {
	rig.Parallel(t)
	c, rows, watched := mendSubtitles(t)
	require.Contains(t, c.Refuses("catalog", "import", c.WriteFile("rows.csv", rows)), "make a new revision with --replace")
	require.Contains(t, importCSV(c, rows, "--replace"), "1 replaced")
	for _, name := range []string{"/0.vtt", "/0.m4s"} {
		reply := rig.Download(t.Context(), watched+name)
		require.Equal(t, http.StatusOK, reply.Status)
		require.Contains(t, string(reply.Body), "Good day")
	}
}

func TestSubtitlesPlayBetweenTheirEditAndItsImport(t *testing.T) {
	rig.Parallel(t)
	_, _, watched := mendSubtitles(t)
	reply := rig.Download(t.Context(), watched+"/0.vtt")
	known.Bug(t, `actual  : 500`, func(t require.TestingT) { require.Equal(t, http.StatusOK, reply.Status) })
}
