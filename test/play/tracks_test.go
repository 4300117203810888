//go:build linux

package play_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/cpix/cpixtest"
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
		"testsrc2=rate=24:size=320x180", rig.Tone(2000), rig.Tone(400)+",pan=5.1(side)|FC=c0", rig.Tone(1000))
	c := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--public"}, Catalog: "id,source\nfilm," + source + "\n"})
	choose := func(state string, way [2]string, licence map[string]any) {
		t.Run(state+" "+way[0]+" "+way[1], func(t *testing.T) {
			seen := inBrowser[map[string][]string](t, 0, "viewings.js", "chooseSurround", way[0], c.Nodes[0].URL+"/titles/film/"+way[1], licence)
			require.Equal(t, map[string][]string{"unasked": {"audio1"}, "chosen": {"audio2"}}, seen)
		})
	}
	for _, way := range ways {
		choose("clear", way, map[string]any{})
	}

	keyServer := httptest.NewServer(&cpixtest.Server{APIKey: "hunter2"})
	defer keyServer.Close()
	c.Wick("catalog", "protect", "film", "--systems", "clearkey", "--cpix", keyServer.URL, "--cpix-header", "X-Api-Key: hunter2")
	require.NotContains(t, string(rig.Download(t.Context(), c.Nodes[0].URL+"/titles/film/master.m3u8").Body), "HDCP")
	choose("protected", ways[0], map[string]any{"server": keyServer.URL + cpixtest.LicencePath})
	c.Wick("catalog", "protect", "film", "--key", givenKID+":"+givenKey) // Shaka takes no ClearKey server from HLS
	choose("protected", ways[1], map[string]any{"keys": map[string]string{givenKID: givenKey}})
}
