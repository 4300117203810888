//go:build linux

package play_test

import (
	"bytes"
	"image"
	"image/jpeg"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/test/rig"
)

func TestPlayersScrubACappedPreview(t *testing.T) {
	rig.Parallel(t)
	source := videotest.Make(t, "film.mp4", "-c:v libx264 -preset ultrafast -g 50", videotest.Video("1280:720", "25", 25*30))
	c := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--signed"}, Catalog: "id,source,available_from\nfilm," + source + ",2999-01-01\n"})
	master := strings.TrimSpace(c.Wick("sign", "film", "--preview", "--max-height", "480"))
	folder := strings.TrimSuffix(master, "master.m3u8")
	for _, way := range ways {
		t.Run(way[0]+" "+way[1], func(t *testing.T) {
			seen := inBrowser[struct{ Frame, Height int }](t, 0, "scrubbing.js", "scrub", way[0], folder+way[1], 21)
			assert.Equal(t, 20*25, seen.Frame)
			assert.LessOrEqual(t, seen.Height, 480)
		})
	}

	_, signed, _ := strings.Cut(folder, "/s/")
	poster := func(n *rig.Node) (image.Image, []byte) {
		reply := n.Get("/s/" + signed + "poster.jpg?t=13.5")
		require.Equal(t, http.StatusOK, reply.Status, "%s", reply.Body)
		picture, err := jpeg.Decode(bytes.NewReader(reply.Body))
		require.NoError(t, err)
		assert.Equal(t, 337, videotest.ReadStill(picture).Number)
		return picture, reply.Body
	}
	picture, first := poster(c.Nodes[1])
	_, second := poster(c.Nodes[2])
	assert.True(t, bytes.Equal(first, second), "two nodes make the same bytes")
	assert.Equal(t, 480, picture.Bounds().Dy())
	c.Wick("catalog", "protect", "film", "--key", givenKID+":"+givenKey)
	picture, _ = poster(c.Nodes[1])
	assert.Equal(t, 180, picture.Bounds().Dy())
}
