//go:build linux

package play_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

func TestFFmpegPlaysTheNewCutOfAReplacedTitle(t *testing.T) {
	rig.Parallel(t)
	rig.Encoder(t)
	ffmpeg := need.Program(t, "ffmpeg")
	cut := func(colour string) string {
		path := filepath.Join(t.TempDir(), "film.mp4")
		rig.Run(t, ffmpeg, "-v", "error", "-f", "lavfi", "-i", "color="+colour+":size=256x144:rate=24", "-f", "lavfi", "-i", rig.Tone(440), "-t", "5", path)
		return fmt.Sprintf("id,source\nfilm,%s\n", path)
	}
	c := rig.Up(t, rig.Options{Slots: 2, Catalog: cut("black")})
	c.Wick("catalog", "import", c.WriteFile("corrected.csv", cut("white")), "--replace")
	for _, master := range []string{c.Nodes[1].URL + "/titles/film/master.m3u8", strings.TrimSpace(c.Wick("sign", "film"))} {
		for _, url := range []string{master, strings.Replace(master, "master.m3u8", "manifest.mpd", 1)} {
			pixels, _ := rig.Run(t, ffmpeg, "-v", "error", "-i", url, "-map", "0:v:0", "-s", "1x1", "-pix_fmt", "gray", "-f", "rawvideo", "-")
			assert.Len(t, pixels, 5*24, url)
			assert.False(t, strings.ContainsFunc(pixels, func(c rune) bool { return c < 128 }), "%s shows the black cut", url)
		}
	}
}
