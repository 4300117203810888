//go:build linux

package catalog_test

import (
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/test/rig"
)

var listedPlaylist = regexp.MustCompile(`[^"\n]*/(\w+)/index\.m3u8`)

// openings follows the film's playlist, and gives the path of each rendition's first segment.
func openings(t *testing.T, n *rig.Node) map[string]string {
	master := rig.Download(t.Context(), n.URL+"/titles/film/master.m3u8")
	require.Equal(t, http.StatusOK, master.Status)
	paths := map[string]string{}
	for _, match := range listedPlaylist.FindAllStringSubmatch(string(rig.WithoutTicket(master.Body)), -1) {
		paths[match[1]] = path.Join("/titles/film", path.Dir(match[0]), "0.m4s")
	}
	return paths
}

func subtitles(t *testing.T, file, text string) string {
	return put(t, file, []byte("1\n00:00:00,100 --> 00:00:00,900\n"+text+"\n"))
}

func TestATitleGetsAndLosesTracksAndEncodesNothingTwice(t *testing.T) {
	rig.Parallel(t)
	library, late := t.TempDir(), t.TempDir()
	rows := "id,source\nfilm," + put(t, filepath.Join(library, "film.mp4"), film(t, 3)) + "\n"
	subtitles(t, filepath.Join(library, "film.en.srt"), "Hello")
	dub := put(t, filepath.Join(late, "fr.wav"), read(t, videotest.Make(t, "fr.wav", "", videotest.Audio(48_000, 3))))
	c := rig.Up(t, rig.Options{Slots: 2, Catalog: rows})
	n := c.Nodes[0]
	c.Wick("warm", "film", "--wait")
	first, bodies := openings(t, n), map[string]string{}
	require.Len(t, first, 6)
	for rendition, at := range first {
		bodies[rendition] = n.Get(at).Whole(t)
	}
	stillWarm := func() {
		t.Helper()
		now := openings(t, n)
		for rendition, at := range first {
			reply := c.Nodes[1].Get(at)
			assert.Equal(t, []string{at, bodies[rendition], "warm"}, []string{now[rendition], reply.Whole(t), reply.Header.Get("X-Wick-Start")})
		}
	}

	assert.Contains(t, c.Wick("catalog", "track", "add", "film", subtitles(t, filepath.Join(late, "late.srt"), "Hallo"), "--language", "de"), "Added subtitles2 (de)")
	assert.Contains(t, c.Wick("catalog", "track", "add", "film", dub, "--language", "fr", "--role", "dub", "--default"), "Added audio2 (fr dub, stereo)")
	rig.Await(t, "the new tracks are warmed", func() bool {
		title, err := n.API.Title(t.Context(), "film")
		return err == nil && title.SavedSegments == 8
	})
	stillWarm()
	added := openings(t, n)
	assert.Contains(t, string(rig.Download(t.Context(), n.URL+added["subtitles2"]).Body), "Hallo")
	n.Get(added["audio2"]).Whole(t)

	c.Note("a sidecar comes that sorts before the first")
	subtitles(t, filepath.Join(library, "film.ca.srt"), "Hola")
	assert.Contains(t, importCSV(c, rows, "--replace"), "1 replaced")
	assert.Contains(t, importCSV(c, rows, "--replace"), "1 unchanged")
	stillWarm()
	assert.Contains(t, string(rig.Download(t.Context(), n.URL+openings(t, n)["subtitles3"]).Body), "Hola")

	c.Wick("catalog", "track", "remove", "film", "de")
	n.Get(added["subtitles2"]).Whole(t) // for a viewer who is watching
	c.Wick("catalog", "delete", "film", "--old-revisions", "--yes", "--wait")
	assert.Equal(t, http.StatusNotFound, n.Get(added["subtitles2"]).Status)
	stillWarm()
	for _, node := range c.Nodes {
		for _, found := range node.Copies() {
			assert.NotEqual(t, "subtitles2", found.Key.Rendition.String())
		}
	}
	assert.EqualValues(t, 9, c.Metric("wick_segments_saved_total"))

	c.Note("a new sidecar could be the removed one")
	subtitles(t, filepath.Join(library, "film.nl.srt"), "Hallo!")
	_, code, _ := strings.Cut(c.Refuses("catalog", "import", c.WriteFile("again.csv", rows), "--replace"), "add: --take ")
	assert.Contains(t, importCSV(c, rows, "--replace", "--leave", strings.TrimSpace(code)), "1 replaced")
	assert.Len(t, openings(t, n), len(first)+2)

	c.Note("the added file is lost")
	require.NoError(t, os.Remove(dub))
	n.Get(added["audio2"]).Whole(t)
}

func TestRemovingATrackCalledTwoDotsDeletesNoTitle(t *testing.T) {
	if rig.Simulates(t, TestRemovingATrackCalledTwoDotsDeletesNoTitle) {
		return
	}
	rig.Parallel(t)
	n := rig.Up(t, rig.Options{Catalog: "id,duration\nfilm,8\n"}).Nodes[0]

	_, err := n.API.RemoveTrack(t.Context(), "film", "..")
	require.ErrorContains(t, err, `nothing can be named ".."`)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, n.URL+"/api/v1/titles/film/tracks/..", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+n.API.Token())
	reply, err := n.API.HTTP.Do(request)
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	assert.Equal(t, http.StatusNotFound, reply.StatusCode, "another client is not sent on to the title")

	_, err = n.API.Title(t.Context(), "film")
	assert.NoError(t, err)
}
