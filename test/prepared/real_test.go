//go:build linux

package prepared

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// frameTimes lists when ffmpeg shows each picture of a stream's first video.
func frameTimes(t *testing.T, url string) []string {
	out, _ := rig.Run(t, "ffprobe", "-v", "error", "-select_streams", "v:0", "-show_entries", "frame=pts_time", "-of", "default=nw=1:nk=1", url)
	return strings.Fields(out)
}

func TestAWatchedFilmWithATrimAndACueTurnsCheaperByItself(t *testing.T) {
	clip := rig.Clip(t, "320x180", 20)
	c := rig.Up(t, rig.Options{Slots: 1, Prewarm: true, Catalog: "id,duration\nother,1\n"})
	n := c.Nodes[0]
	c.Wick("profile", "set", "small", "--rungs", "144,240")
	c.Wick("catalog", "import", c.WriteFile("film.csv", "id,source,profile,start,end,cues\nt00001,"+clip+",small,1.5,18.5,6.5\n"))
	c.Wick("warm", "t00001", "--wait")
	play := func(rendition string) (bytes int, times []string, playlist string) {
		v, isOffered := open(t, n, entrance)[rendition]
		require.True(t, isOffered, rendition)
		for _, path := range v.segments(t, n) {
			reply := n.Get(path)
			reply.Whole(t)
			bytes += reply.Size
		}
		shared, _, _ := strings.Cut(strings.Replace(v.playlist, "viewer/", "", 1), "?")
		return bytes, frameTimes(t, n.URL+shared), string(n.Get(shared).Body)
	}
	quickBytes, quickTimes, quickPlaylist := play("240p")
	require.Len(t, quickTimes, 17*24)

	c.Note("the quick ladder was played")
	rig.Await(t, "the ladder is prepared", func() bool {
		title, err := n.API.Title(t.Context(), "t00001")
		return err == nil && title.Prepared[0].Offered
	})
	c.Note("the ladder is prepared")
	bytes, times, playlist := play("240p-h264")
	assert.Less(t, bytes, quickBytes)
	assert.Equal(t, quickTimes, times)
	assert.Equal(t, quickPlaylist, playlist)
	assert.Contains(t, playlist, "#EXT-X-CUE-OUT")
	t.Logf("%d bytes in place of %d", bytes, quickBytes)

	master := string(n.Get(entrance).Body)
	assert.Regexp(t, `I-FRAME-STREAM-INF:.*/144p/`, master)
	assert.Contains(t, string(n.Get("/titles/t00001/manifest.mpd").Body), `id="240p-h264"`)
	assert.Regexp(t, `10 of 10 +prepared in h264, and offered`, c.Wick("catalog", "show", "t00001"))
}
