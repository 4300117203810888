//go:build linux

// Package library_test takes a folder of videos through a whole cluster.
package library_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

func TestFolder(t *testing.T) {
	rig.Encoder(t)
	film, err := os.ReadFile(videotest.Ordinary(t, 9))
	require.NoError(t, err)
	folder := t.TempDir()
	put := func(name string, content []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(folder, name), content, 0o600))
	}
	put("The Long Harbour.mp4", film)
	put("second.mp4", videotest.Tagged(film, 2))
	put("notes.txt", []byte("not a video"))
	c := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--catalog", folder}})
	node := c.Nodes[1]

	t.Log("a truncated file fails the import, and the titles that are in still play")
	put("half.mp4", film[:len(film)/2])
	said, err := rig.Command(rig.Binary(t), "catalog", "import", folder, "--server", node.URL, "--token", c.Token).CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, `title half: .*half\.mp4: truncated`, string(said))

	viewing := videotest.Watch(t, node.URL+"/titles/the-long-harbour/360p/index.m3u8", node.URL+"/titles/the-long-harbour/audio1/index.m3u8")
	require.Len(t, viewing.Frames, 270)
	for i, f := range viewing.Frames {
		require.Equal(t, i, f.Number)
		require.InDelta(t, float64(i)/30, f.At, 1e-4)
	}
	require.InDelta(t, 8.5, viewing.Beep(8.1, 8.9), 0.045)

	t.Log("a changed file gives a clear error, and what was saved of it is still served")
	saved := media.Key{Title: "the-long-harbour"}
	digest := node.Segment(saved).Whole(t)
	put("The Long Harbour.mp4", append(film, 0))
	const cause = "the file has changed since it was imported"
	reply := node.Segment(media.Key{Title: saved.Title, Rendition: media.R720})
	require.Equal(t, http.StatusInternalServerError, reply.Status)
	require.NotContains(t, string(reply.Body), "Harbour")
	require.NotContains(t, string(reply.Body), folder)
	require.Contains(t, c.Wick("status"), cause)
	require.Contains(t, c.Nodes[0].Log()+c.Nodes[1].Log()+c.Nodes[2].Log(), cause)
	require.Equal(t, digest, c.Nodes[2].Segment(saved).Whole(t))
	node.Segment(media.Key{Title: "second"}).Whole(t)
}
