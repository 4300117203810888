//go:build linux

package play_test

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/test/rig"
)

var variantLines = regexp.MustCompile(`INF:BANDWIDTH=(\d+).*\n\.\./([^/]+)/(?:viewer/)?(\w+)/index`)

type variant struct {
	name      string // of its track
	bandwidth int
}

// variantsOf reads the film's multivariant playlist, by rendition.
func variantsOf(c *rig.Cluster) map[string]variant {
	variants := map[string]variant{}
	for _, found := range variantLines.FindAllStringSubmatch(string(c.Nodes[0].Get("/titles/film/master.m3u8").Body), -1) {
		bandwidth, _ := strconv.Atoi(found[1])
		variants[found[3]] = variant{found[2], bandwidth}
	}
	return variants
}

func TestPlayersSwitchAmongAProfilesRungsAndAChangeKeepsThoseThatStay(t *testing.T) {
	rig.Parallel(t)
	source := videotest.Make(t, "film.mp4", "-c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -bf 3 -b_strategy 0 -c:a aac",
		"testsrc2=size=640x360:rate=30:duration=39.5", rig.Tone(440)+",atrim=end=40")
	c := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--public"}})
	c.Wick("profile", "set", "mine", "--rungs", "144:100k:15fps,source", "--stereo-bitrate", "64k")
	c.Wick("catalog", "import", c.WriteFile("film.csv", "id,source,profile\nfilm,"+source+",mine\n"))
	c.Wick("warm", "film", "--wait")
	before := variantsOf(c)
	require.Len(t, before, 2)
	assert.Less(t, before["144p"].bandwidth, 192_000)

	for _, way := range ways {
		t.Run(way[0]+" "+way[1], func(t *testing.T) {
			heights := inBrowser[[]int](t, 0, "switches.js", "switchBackAndForth", way[0], c.Nodes[0].URL+"/titles/film/"+way[1])
			assert.Equal(t, []int{144, 360, 144}, heights)
		})
	}

	assert.Contains(t, c.Wick("profile", "set", "mine", "--rungs", "144:100k:15fps,240,source", "--stereo-bitrate", "64k"), "1 replaced")
	after := variantsOf(c)
	require.Len(t, after, 3)
	for rung, start := range map[string]string{"144p": "warm", "240p": "cold", "source": "warm"} {
		reply := c.Nodes[0].Get("/titles/" + after[rung].name + "/" + rung + "/5.m4s")
		reply.Whole(t)
		assert.Equal(t, start, reply.Header.Get("X-Wick-Start"), rung)
	}
}

// Chromium has no decoder for AC-3, so its players must leave that track out and play the rest.
func TestPlayersPlayATrimmedTitleWithACueAndAC3(t *testing.T) {
	rig.Parallel(t)
	source := videotest.Make(t, "film.mkv", "-c:v libx264 -preset veryfast -c:a ac3",
		videotest.Video("320:180", "30", 360), rig.Tone(440)+",atrim=end=12,pan=5.1(side)|FC=c0")
	c := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--public"}})
	c.Wick("profile", "set", "tv", "--rungs", "240", "--pass-ac3")
	c.Wick("catalog", "import", c.WriteFile("film.csv", "id,source,profile,start,end,cues\nfilm,"+source+",tv,2,10.5,7.3\n"))
	c.Wick("warm", "film", "--wait")
	codecs := videotest.Probe(t, "-show_entries", "stream=codec_name,channels", "-of", "csv", c.Nodes[0].URL+"/titles/film/master.m3u8")
	assert.Contains(t, codecs, "ac3,6")
	for _, track := range []string{"240p", "audio1", "audio3"} {
		playlist := string(c.Nodes[0].Get("/titles/film/" + track + "/index.m3u8").Body)
		assert.Contains(t, playlist, "#EXTINF:5.300000,\n0.m4s\n#EXT-X-CUE-OUT:0\n#EXT-X-CUE-IN\n#EXTINF:2.700000,\n1.m4s\n")
	}
	assert.Contains(t, string(c.Nodes[0].Get("/titles/film/manifest.mpd").Body), `presentationTime="477000"`)
	for _, way := range ways {
		t.Run(way[0]+" "+way[1], func(t *testing.T) {
			assert.Equal(t, 255, inBrowser[int](t, 0, "viewings.js", "waitForOpening", way[0], c.Nodes[0].URL+"/titles/film/"+way[1]))
		})
	}
}
