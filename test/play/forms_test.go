//go:build linux

package play_test

import (
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/cpix/cpixtest"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

const withAV1 = "?codec=h264,av1"

// B-frames are decoded ahead of their time, and players differ in how they make up for that.
func TestPlayersShowEachPreparedPictureAtItsTime(t *testing.T) {
	rig.Parallel(t)
	const rate, seconds = 20, 24
	master := videotest.Make(t, "film.mp4", "-c:v libx264 -preset ultrafast -c:a aac", videotest.Video("426:240", fmt.Sprint(rate), rate*seconds), videotest.Audio(48_000, seconds))
	keyServer := httptest.NewServer(&cpixtest.Server{})
	defer keyServer.Close()
	c := rig.Up(t, rig.Options{Nodes: 2, Slots: 2, Flags: []string{"--public"}, Catalog: "id,duration\nother,4\n"})
	// Only the faster rung has an edit list.
	c.Wick("profile", "set", "small", "--rungs", "144:5fps,240", "--prepare", "h264,av1")
	c.Wick("catalog", "import", c.WriteFile("titles.csv", "id,source,profile\nfilm,"+master+",small\n"))
	c.Wick("warm", "film", "--prepared", "--wait")
	awaitPrepared := func() {
		rig.Await(t, "both ladders are offered", func() bool {
			offer := string(c.Nodes[0].Get("/titles/film/master.m3u8" + withAV1).Body)
			return strings.Contains(offer, "240p-av1") && strings.Contains(offer, "240p-h264")
		})
	}

	watch := func(player, opening string, form media.Form, licence map[string]any) {
		t.Run(fmt.Sprint(player, " ", opening, " ", form, " with a licence: ", len(licence) > 0), func(t *testing.T) {
			awaitPrepared()
			lacked := map[media.Form]string{media.SlowH264: "av01"}[form]
			if player == "shaka" && form == media.AV1 { // it takes the fewest bits, and so plain a picture has too few to tell
				lacked = "avc1"
			}
			seen := inBrowser[struct {
				Heights  []int
				Pictures []struct{ Number, At float64 }
				Forms    []string
				Buffered [][2]float64
				Offsets  []float64
			}](t, 0, "forms.js", "watchLadder", player, c.Nodes[0].URL+"/titles/film/"+opening+withAV1, lacked, licence)
			assert.Equal(t, []int{144, 240}, seen.Heights)
			assert.Contains(t, seen.Forms, form.String())
			assert.NotContains(t, seen.Forms, "", "it fetched a quick rung")
			assert.Len(t, seen.Buffered, 1, "the media has a gap")
			require.Len(t, seen.Offsets, 2)
			assert.InDelta(t, seen.Offsets[0], seen.Offsets[1], 0.025, "the audio is shifted against the video by over a frame of AAC")
			require.Equal(t, len(licence) == 0, len(seen.Pictures) > 0)
			for _, picture := range seen.Pictures {
				require.InDelta(t, picture.Number/rate, picture.At, 0.025)
			}
		})
	}
	for _, form := range media.PreparedForms {
		watch("hls.js", "master.m3u8", form, map[string]any{})
		watch("shaka", "master.m3u8", form, map[string]any{})
		watch("dash.js", "manifest.mpd", form, map[string]any{})
	}
	// HLS is then in cbcs, and DASH in cenc.
	c.Wick("catalog", "protect", "film", "--scheme", "both", "--systems", "widevine,clearkey", "--cpix", keyServer.URL)
	licence := map[string]any{"server": keyServer.URL + cpixtest.LicencePath}
	for _, form := range media.PreparedForms {
		watch("hls.js", "master.m3u8", form, licence)
		watch("shaka", "manifest.mpd", form, licence)
		watch("dash.js", "manifest.mpd", form, licence)
	}
}

func TestPlayersShowCaptionsOverAPreparedLadder(t *testing.T) {
	rig.Parallel(t)
	rig.Encoder(t)
	master := videotest.Make(t, "Film.mkv", "-t 60 -c:v libx264 -preset ultrafast -g 20", "testsrc2=rate=5:size=96x64")
	const hi = "Scenarist_SCC V1.0\n\n00:00:00;10\t9420 94e0 c8e9 942f\n\n00:00:59;00\t942c\n"
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(master), "Film.en.scc"), []byte(hi), 0o600))
	c := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--public"}, Catalog: "id,duration\nother,4\n"})
	c.Wick("profile", "set", "small", "--rungs", "144", "--prepare", "h264,av1")
	c.Wick("catalog", "import", c.WriteFile("titles.csv", "id,source,profile\nfilm,"+master+",small\n"))
	c.Wick("warm", "film", "--prepared", "--wait")
	for _, way := range [][2]string{{"hls.js", "master.m3u8" + withAV1}, {"shaka", "master.m3u8"}, {"dash.js", "manifest.mpd" + withAV1}} {
		rig.Await(t, "a prepared ladder is offered", func() bool {
			return strings.Contains(string(c.Nodes[0].Get("/titles/film/"+way[1]).Body), "144p-h264")
		})
		assert.Equal(t, "Hi", inBrowser[string](t, 0, "subtitles.js", "firstCue", way[0], c.Nodes[0].URL+"/titles/film/"+way[1], "en"), way)
	}
}
