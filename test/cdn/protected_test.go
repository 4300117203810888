//go:build linux

package cdn

import (
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/test/rig"
)

const keyPair = "00112233445566778899aabbccddeeff:5ec2e75ec2e75ec2e75ec2e75ec2e700"

// follow gives the path of the first URL in a playlist that ends in some text.
func follow(t testing.TB, playlist rig.Reply, ending string) string {
	t.Helper()
	require.Equal(t, ok, playlist.Status, playlist.URL)
	base, err := url.Parse(playlist.URL)
	require.NoError(t, err)
	link := regexp.MustCompile(`[^"\n]*` + regexp.QuoteMeta(ending)).Find(playlist.Body)
	require.NotEmpty(t, link, "%s", playlist.Body)
	return base.ResolveReference(&url.URL{Path: string(link)}).Path
}

// openingPaths follows a multivariant playlist to the init segment and the first segment of its lowest rung.
func openingPaths(t *testing.T, n *rig.Node, master string) (init, segment string) {
	playlist := n.Get(follow(t, n.Get(master), "360p/index.m3u8"))
	return follow(t, playlist, "init.mp4"), follow(t, playlist, "0.m4s")
}

func TestProtectionTakesClearURLsOutOfTheCache(t *testing.T) {
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	edge := startFront(t, c)
	download := func(n *rig.Node, paths ...string) (file []byte) {
		for _, path := range paths {
			reply := rig.Download(t.Context(), n.URL+path)
			require.Equal(t, ok, reply.Status, path)
			file = append(file, reply.Body...)
		}
		return file
	}
	pictures := func(file []byte) []byte {
		return videotest.FFmpeg(t, "-i", c.WriteFile("film.mp4", string(file)), "-f", "md5", "-")
	}
	init, segment := openingPaths(t, c.Nodes[0], title+"master.m3u8")
	want := pictures(download(c.Nodes[0], init, segment))

	for _, scheme := range []string{"cbcs", "cenc"} {
		edge.awaitKept(segment)
		c.Wick("catalog", "protect", "t00001", "--key", keyPair, "--scheme", scheme)
		for _, n := range c.Nodes {
			require.Equal(t, http.StatusNotFound, n.Get(segment).Status)
		}
		require.Equal(t, http.StatusNotFound, edge.Get(segment).Status)

		init, segment = openingPaths(t, c.Nodes[1], title+"master.m3u8")
		encrypted := download(c.Nodes[1], init, segment)
		require.True(t, slices.Equal(encrypted, download(c.Nodes[2], init, segment)))
		require.Equal(t, want, pictures(videotest.Decrypt(t, encrypted, "video", keyPair)))
	}
}
