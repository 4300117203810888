//go:build linux

package play_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

// climb is what the function of that name in viewings.js gives. Times are seconds from the start.
type climb struct {
	Picture  float64  `json:"picture"`
	Settled  float64  `json:"settled"`
	Requests []string `json:"requests"`
}

func TestASixMegabitLineGets1080pOfATitleThatPeaksAtThree(t *testing.T) {
	const segments = 12
	clip := filepath.Join(t.TempDir(), "clip.mp4")
	rig.Run(t, need.Program(t, "ffmpeg"), "-v", "error", "-f", "lavfi", "-i", "testsrc2=rate=24:size=1060x596,pad=1920:1080", "-f", "lavfi", "-i", rig.Tone(440),
		"-t", fmt.Sprint(4*segments), "-c:v", "libx264", "-preset", "ultrafast", "-g", "48", clip)
	c := rig.Up(t, rig.Options{Slots: 4, Flags: []string{"--public"}, Catalog: "id,source\nfilm," + clip + "\n"})
	c.Wick("warm", "film", "--wait")
	peak := 0
	for index := range uint32(segments) {
		peak = max(peak, c.Nodes[0].Segment(media.Key{Title: "film", Rendition: media.R1080, Index: index}).Size*8/4)
	}
	master := c.Nodes[0].Get("/titles/film/master.m3u8")
	declared, err := strconv.Atoi(string(regexp.MustCompile(`:BANDWIDTH=(\d+).*x1080`).FindSubmatch(master.Body)[1]))
	require.NoError(t, err)
	t.Logf("the picture peaks at %d bit/s, and with its sound declares %d", peak, declared)
	require.InEpsilon(t, 3e6, peak, 0.1, "the title is not the one meant")
	require.GreaterOrEqual(t, declared, peak)

	for _, player := range []string{"hls.js", "shaka"} {
		t.Run(player, func(t *testing.T) {
			rig.Parallel(t)
			t.Logf("%+v", inBrowser[climb](t, 6, "viewings.js", "climb", player, master.URL, 0)) // it fails unless 1080p lasts
		})
	}
}
