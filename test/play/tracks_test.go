//go:build linux

package play_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/test/rig"
)

// ways lists each player with what it can open.
var ways = [][2]string{{"hls.js", "master.m3u8"}, {"shaka", "master.m3u8"}, {"shaka", "manifest.mpd"}, {"dash.js", "manifest.mpd"}}

func TestPlayersSeekAndChangeLanguageAndSubtitles(t *testing.T) {
	t.Parallel()
	source := rig.Film(t)
	for _, way := range ways {
		t.Run(way[0]+" "+way[1], func(t *testing.T) {
			rig.Parallel(t)
			c := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--signed"}, Catalog: "id,source\nfilm," + source + "\n"})
			url := strings.Replace(strings.TrimSpace(c.Wick("sign", "film")), "master.m3u8", way[1], 1)
			require.InDelta(t, 40, inBrowser[float64](t, 0, "viewings.js", "changeTracks", way[0], url), 0.1)
		})
	}
}

// The source's first sound is an audio description, and its English states its layout only in its first frame.
func TestPlayersKeepToStereoUntilSurroundIsChosen(t *testing.T) {
	rig.Parallel(t)
	source := videotest.Make(t, "film.ts", `-map 0 -map 1 -map 2 -map 3 -t 48 -c:v libx264 -preset ultrafast -g 48 -c:a aac
		-metadata:s:1 language=nar -metadata:s:2 language=eng -metadata:s:3 language=fra`,
		"testsrc2=rate=24:size=320x180", "sine=2000:r=48000", "sine=400:r=48000,pan=5.1(side)|FC=c0", "sine=1000:r=48000")
	c := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--public"}, Catalog: "id,source\nfilm," + source + "\n"})
	for _, way := range ways {
		t.Run(way[0]+" "+way[1], func(t *testing.T) {
			seen := inBrowser[map[string][]string](t, 0, "viewings.js", "chooseSurround", way[0], c.Nodes[0].URL+"/titles/film/"+way[1])
			require.Equal(t, map[string][]string{"unasked": {"audio1"}, "chosen": {"audio2"}}, seen)
		})
	}
}
