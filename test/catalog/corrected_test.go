//go:build linux

package catalog_test

import (
	"net/http"
	"os"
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

func TestEachWatcherIsLedToTheCorrectionOfItsOwnFile(t *testing.T) {
	rig.Parallel(t)
	library := t.TempDir()
	rows := "id,source\nfilm," + put(t, filepath.Join(library, "film.mp4"), film(t, 3)) + "\n"
	require.NoError(t, os.MkdirAll(filepath.Join(library, "Subs", "film"), 0o755))
	write := func(version string) {
		subtitles(t, filepath.Join(library, "Subs", "film", "2_English.srt"), version+" first")
		subtitles(t, filepath.Join(library, "Subs", "film", "3_English.srt"), version+" second")
	}
	write("old")
	c := rig.Up(t, rig.Options{Slots: 2, Catalog: rows})
	watched := openings(t, c.Nodes[0])
	write("new")
	require.Contains(t, importCSV(c, rows, "--replace"), "1 replaced")
	c.Wick("catalog", "track", "set", "film", "subtitles1", "--name", "Renamed")
	for rendition, text := range map[string]string{"subtitles1": "new first", "subtitles2": "new second"} {
		reply := rig.Download(t.Context(), c.Nodes[0].URL+path.Dir(watched[rendition])+"/0.vtt")
		require.Equal(t, http.StatusOK, reply.Status)
		require.Contains(t, string(reply.Body), text)
	}
}

func TestNoWatcherIsLedToAnotherLanguageFromAReusedPath(t *testing.T) {
	rig.Parallel(t)
	upload := filepath.Join(t.TempDir(), "upload.srt")
	c := rig.Up(t, rig.Options{Slots: 2, Catalog: "id,source\nfilm," + put(t, filepath.Join(t.TempDir(), "film.mp4"), film(t, 3)) + "\n"})
	c.Wick("catalog", "track", "add", "film", subtitles(t, upload, "Good day"), "--language", "en")
	watched := c.Nodes[0].URL + path.Dir(openings(t, c.Nodes[0])["subtitles1"])
	c.Wick("catalog", "track", "remove", "film", "subtitles1")
	c.Wick("catalog", "track", "add", "film", subtitles(t, upload, "Bonjour"), "--language", "fr")
	reply := rig.Download(t.Context(), watched+"/0.vtt")
	require.NoError(t, reply.Err)
	require.NotContains(t, string(reply.Body), "Bonjour")
}

func TestSubtitlesPlayBetweenTheirEditAndItsImport(t *testing.T) {
	rig.Parallel(t)
	_, _, watched := mendSubtitles(t)
	reply := rig.Download(t.Context(), watched+"/0.vtt")
	known.Bug(t, `actual  : 500`, func(t require.TestingT) { require.Equal(t, http.StatusOK, reply.Status) })
}
