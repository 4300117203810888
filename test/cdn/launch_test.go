//go:build linux

package cdn

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestALicensedTitleFromEmbargoToTakedown(t *testing.T) {
	master := videotest.Make(t, "film.mp4", "-c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -c:a aac",
		videotest.Video("640:360", "30", 240), rig.Tone(440)+",atrim=end=8")
	dub := videotest.Make(t, "dub.wav", "", rig.Tone(1000)+",atrim=end=8")
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	edge := startFront(t, c)
	c.Wick("profile", "set", "own", "--rungs", "240,source")
	catalogue := c.WriteFile("launch.csv", "id,source,profile,available_from\nfilm,"+master+",own,2999-01-01\n")
	c.Wick("catalog", "import", catalogue, "--key", keyPair)

	var fetched []string
	get := func(path string) (reply rig.Reply) {
		rig.Await(t, "the front answers for "+path, func() bool {
			reply = rig.Download(t.Context(), edge.URL+path)
			return reply.Err == nil && reply.Status < http.StatusTooManyRequests
		})
		require.Equal(t, ok, reply.Status, path)
		fetched = append(fetched, path)
		return reply
	}
	// decrypt gives a file with a track's first segment.
	decrypt := func(opening, playlist, stream string) string {
		list := get(follow(t, get(opening), playlist))
		file := slices.Concat(get(follow(t, list, "init.mp4")).Body, get(follow(t, list, "0.m4s")).Body)
		require.Contains(t, string(file), "senc")
		return c.WriteFile("decrypted.mp4", string(videotest.Decrypt(t, file, stream, keyPair)))
	}

	const public = "/titles/film/master.m3u8"
	preview, err := c.Nodes[0].API.Sign(t.Context(), api.SignRequest{ID: "film", Preview: true})
	require.NoError(t, err)
	require.Len(t, videotest.Watch(t, decrypt(preview.Path, "source/index.m3u8", "video")).Frames, 120)
	require.Equal(t, http.StatusNotFound, edge.Get(public).Status)

	_, err = c.Nodes[0].API.PatchTitle(t.Context(), "film", api.TitleChange{AvailableFrom: "none"})
	require.NoError(t, err)
	c.Wick("catalog", "track", "add", "film", dub, "--language", "de")
	c.ShortenLease()
	c.Nodes[2].Kill()
	require.Len(t, videotest.Watch(t, decrypt(public, "240p/index.m3u8", "video")).Frames, 120)
	require.Len(t, videotest.Watch(t, decrypt(public, "iframes.m3u8", "video")).Frames, 1)
	videotest.FFmpeg(t, "-xerror", "-i", decrypt(public, "audio2/index.m3u8", "audio"), "-f", "null", "-")
	get(follow(t, get(strings.Replace(public, "master.m3u8", "thumbnails.vtt", 1)), ".jpg"))

	rig.Await(t, "the title is withdrawn", func() bool { return c.Nodes[0].API.Withdraw(t.Context(), []string{"film"}) == nil })
	for _, path := range fetched {
		require.Equal(t, http.StatusNotFound, edge.Get(path).Status, path)
	}
}
