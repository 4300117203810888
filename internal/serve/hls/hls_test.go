package hls

import (
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/offer/offertest"
	"github.com/wick-cluster/wick/test/seeded"
)

// Caches keep playlists for a year, so these two texts must not change between releases.
func TestMediaPlaylistText(t *testing.T) {
	plan := media.StandInPlan(9500*time.Millisecond, media.StandIn{})
	require.Equal(t, `#EXTM3U
#EXT-X-VERSION:6
#EXT-X-INDEPENDENT-SEGMENTS
#EXT-X-TARGETDURATION:4
#EXT-X-MEDIA-SEQUENCE:0
#EXT-X-PLAYLIST-TYPE:VOD
#EXT-X-MAP:URI="init.mp4"
#EXTINF:4.000000,
0.m4s
#EXTINF:4.000000,
1.m4s
#EXTINF:1.500000,
2.m4s
#EXT-X-ENDLIST
`, string(TimelineOf(&plan, media.R720).AppendPlaylist(nil, "", "")))
}

// muxed describes a title of the first release, whose sound is in its picture's segments.
type muxed struct{}

func (muxed) Variant(_ *media.Plan, r media.Rendition) (media.Variant, error) {
	return media.Variant{Width: r.Height() * 2, Height: r.Height(), Codecs: "avc1.640028,mp4a.40.2", Bandwidth: 20 + int(r), AverageBandwidth: 10 + int(r)}, nil
}

func master(t require.TestingT, plan *media.Plan, encoder offer.Encoder, rungs int) string {
	o, err := offer.Of(&media.Title{Plan: *plan}, encoder, rungs)
	require.NoError(t, err)
	return string(Master(o))
}

func TestMasterText(t *testing.T) {
	plan := media.Plan{Timescale: 24000, FrameTicks: 1001}
	require.Equal(t, `#EXTM3U
#EXT-X-VERSION:6
#EXT-X-INDEPENDENT-SEGMENTS
#EXT-X-STREAM-INF:BANDWIDTH=22,AVERAGE-BANDWIDTH=12,CODECS="avc1.640028,mp4a.40.2",RESOLUTION=1440x720,FRAME-RATE=23.976,CLOSED-CAPTIONS=NONE
720p/index.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=20,AVERAGE-BANDWIDTH=10,CODECS="avc1.640028,mp4a.40.2",RESOLUTION=720x360,FRAME-RATE=23.976,CLOSED-CAPTIONS=NONE
360p/index.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=21,AVERAGE-BANDWIDTH=11,CODECS="avc1.640028,mp4a.40.2",RESOLUTION=960x480,FRAME-RATE=23.976,CLOSED-CAPTIONS=NONE
480p/index.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=23,AVERAGE-BANDWIDTH=13,CODECS="avc1.640028,mp4a.40.2",RESOLUTION=2160x1080,FRAME-RATE=23.976,CLOSED-CAPTIONS=NONE
1080p/index.m3u8
`, master(t, &plan, muxed{}, 0))
}

var byChannels = offertest.Encoder{Edition: media.ByChannels}

func TestMasterTextOfAWholeTitle(t *testing.T) {
	for file, encoder := range map[string]offertest.Encoder{"whole.m3u8": {}, "by-channels.m3u8": byChannels} {
		want, err := os.ReadFile("testdata/" + file)
		require.NoError(t, err)
		require.Equal(t, string(want), master(t, offertest.Whole(), encoder, 0))
	}
}

func TestAProtectedTitleClaimsNothingOfHDCP(t *testing.T) {
	o, err := offer.Of(&media.Title{Plan: *offertest.Whole()}, byChannels, 0)
	require.NoError(t, err)
	o.Scheme = cenc.CBCS
	require.Contains(t, string(Master(o)), "HDCP", "as caches have it of an earlier recipe")

	o.Exact = true
	require.NotContains(t, string(Master(o)), "HDCP")

	o.Exact, o.Ticket = false, "t"
	for browser, want := range map[bool]string{false: "720200 720400", true: "720400 720400"} {
		o.ForBrowser = browser
		text := string(Master(o))
		require.NotContains(t, text, "HDCP")
		peaks := regexp.MustCompile(`:BANDWIDTH=(\d+).*x360,`).FindAllStringSubmatch(text, -1)
		require.Equal(t, want, peaks[0][1]+" "+peaks[1][1])
	}
}

func TestAnUnknownLanguageIsUnd(t *testing.T) {
	text := master(t, offertest.Film([]media.Track{{}}, []media.Track{{Language: `e"n`}}), byChannels, 0)
	require.Contains(t, text, `GROUP-ID="stereo",NAME="Sound",LANGUAGE="und",DEFAULT=YES`)
	require.Contains(t, text, `GROUP-ID="subtitles",NAME="Subtitles",LANGUAGE="und",`)
	require.Equal(t, len(media.Ladder), strings.Count(text, "#EXT-X-STREAM-INF"), "stereo alone is one group")
}

func TestShortLaddersLeaveOutOnlyTheHigherVariants(t *testing.T) {
	for encoder, groups := range map[offertest.Encoder]int{{}: 1, byChannels: 2} {
		whole := master(t, offertest.Whole(), encoder, 0)
		for rungs, want := range map[int][]string{1: {"360p"}, 2: {"480p", "360p"}, 3: {"720p", "360p", "480p"}} {
			text := master(t, offertest.Whole(), encoder, rungs)
			var got []string
			for line := range strings.Lines(text) {
				require.Contains(t, whole, line)
				if rendition, ok := strings.CutSuffix(line, "/index.m3u8\n"); ok {
					got = append(got, rendition)
				}
			}
			require.Equal(t, slices.Repeat(want, groups), got)
			require.Equal(t, strings.Count(whole, "#EXT-X-MEDIA:"), strings.Count(text, "#EXT-X-MEDIA:"))
		}
	}
}

func TestUsersTextStaysText(t *testing.T) {
	piece := rapid.SampledFrom([]string{`"`, "”", `\`, ",", "\n", "\r", "\u2028", "{$", "x}", "#", "EXT-X-STREAM-INF:", `URI="http://a/"`, "é"})
	seeded.Check(t, func(t *rapid.T) {
		track := func() media.Track {
			return media.Track{Name: strings.Join(rapid.SliceOfN(piece, 0, 6).Draw(t, "name"), ""), Language: piece.Draw(t, "language")}
		}
		text := master(t, offertest.Film([]media.Track{track()}, []media.Track{track(), track()}), offertest.Encoder{}, 0)
		require.Equal(t, 3+3+4, strings.Count(text, "#EXT"))
		require.Equal(t, 3+3+8, strings.Count(text, "\n"))
		require.NotContains(t, text, "{$")
		lines := regexp.MustCompile(`(?m)^#EXT-X-MEDIA:TYPE=\w+,GROUP-ID="\w+",NAME="([^"\\\r\n]+)",DEFAULT=\w+,AUTOSELECT=\w+,(?:FORCED=NO|CHANNELS="2"),URI="\w+/index.m3u8"$`).FindAllStringSubmatch(text, -1)
		require.Len(t, lines, 3, text)
		require.NotEqual(t, lines[1][1], lines[2][1])
	})
}

func TestSubtitlesPlaylistListsText(t *testing.T) {
	plan := offertest.Whole()
	text := strings.NewReplacer("#EXT-X-MAP:URI=\"init.mp4\"\n", "", ".m4s", ".vtt").Replace(string(TimelineOf(plan, media.R720).AppendPlaylist(nil, "", "")))
	require.Equal(t, text, string(TimelineOf(plan, media.Subtitles.Track(0)).AppendPlaylist(nil, "", "")))
}

func TestPlaylistListsExactlyThePlan(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		rate := rapid.SampledFrom([][2]uint32{{24000, 1001}, {30000, 1001}, {90000, 3000}, {25, 1}, {90000, 3754}}).Draw(t, "rate")
		plan := media.Plan{
			Timescale: rate[0], FrameTicks: rate[1],
			Frames:        rapid.Uint32Range(1, 400_000).Draw(t, "frames"),
			SegmentFrames: rapid.Uint32Range(90, 125).Draw(t, "segment"),
		}
		var target, total float64
		var listed uint32
		for line := range strings.Lines(string(TimelineOf(&plan, media.R720).AppendPlaylist(nil, "", ""))) {
			switch tag, value, _ := strings.Cut(strings.TrimRight(line, ",\n"), ":"); {
			case tag == "#EXT-X-TARGETDURATION":
				target, _ = strconv.ParseFloat(value, 64)
			case tag == "#EXTINF":
				seconds, _ := strconv.ParseFloat(value, 64)
				if seconds <= 0 || math.Round(seconds) > target {
					t.Fatalf("%q under a target of %v", line, target)
				}
				total += seconds
			case tag[0] != '#':
				require.Equal(t, strconv.Itoa(int(listed))+".m4s", tag)
				listed++
			}
		}
		require.Equal(t, plan.Segments(), listed)
		require.InDelta(t, plan.Length().Seconds(), total, 0.005)
	})
}

func TestParsePath(t *testing.T) {
	key := media.Key{Title: "t1", Rendition: media.R720}
	title, cues := media.Key{Title: "t1"}, media.Key{Title: "t1", Rendition: media.Subtitles.Track(1), Index: 7}
	for path, want := range map[string]File{
		"/titles/t1/master.m3u8":             {Kind: MasterPlaylist, Key: title},
		"/titles/t1/master-360p.m3u8":        {Kind: MasterPlaylist, Key: title, Rungs: 1},
		"/titles/t1/manifest.mpd":            {Kind: Manifest, Key: title},
		"/titles/t1/based-manifest.mpd":      {Kind: Manifest, Key: title, Based: true},
		"/titles/t1/based-manifest-360p.mpd": {Kind: Manifest, Key: title, Rungs: 1, Based: true},
		"/titles/t1/manifest-720p.mpd":       {Kind: Manifest, Key: title, Rungs: 3},
		"/titles/t1/720p/index.m3u8":         {Kind: MediaPlaylist, Key: key},
		"/titles/t1/720p/init.mp4":           {Kind: Init, Key: key},
		"/titles/t1/720p/0.m4s":              {Kind: Segment, Key: key},
		"/titles/t1/720p/1349.m4s":           {Kind: Segment, Key: key.At(1349)},
		"/titles/t1~cbcs-abc/720p/0.m4s":     {Kind: Segment, Key: key, KeyTag: "cbcs-abc"},
		"/titles/t1/subtitles2/7.vtt":        {Kind: Segment, Key: cues},
		"/titles/t1/subtitles2/7.m4s":        {Kind: BoxedSubtitles, Key: cues},
	} {
		got, ok := ParsePath(path)
		require.True(t, ok, path)
		require.Equal(t, want, got)
	}
	for _, path := range []string{
		"", "/titles/", "/titles//master.m3u8", "t1/master.m3u8", "/titles/t1", "/titles/t1/master.m3u8/", "/titles/t1/4k/0.m4s",
		"/titles/t1/720p/01.m4s", "/titles/t1/720p/+1.m4s", "/titles/t1/720p/-1.m4s", "/titles/t1/720p/1", "/titles/t1/720p/.m4s",
		"/titles/t1/720p/0.vtt", "/titles/t1/master-1080p.m3u8", "/titles/t1/subtitles1/00.vtt", "/titles/t1/720p/4294967295.m4s.m4s",
		"/titles/t1/720p/4294967296.m4s", "/titles/t1/../t2/master.m3u8", "/titles/t1/720p/../../t2/720p/0.m4s",
	} {
		_, ok := ParsePath(path)
		require.False(t, ok, path)
	}
}

func FuzzEachFileHasOnePath(f *testing.F) {
	for _, seed := range []string{"/titles/a/master.m3u8", "/titles/a/360p/index.m3u8", "/titles/a/480p/init.mp4", "/titles/a/manifest-480p.mpd", "/titles/a/subtitles1/1.vtt", "/titles/a/1080p/10.m4s"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, path string) {
		if file, ok := ParsePath(path); ok {
			require.Equal(t, path, file.Path())
		}
	})
}

func BenchmarkPlaylist(b *testing.B) {
	plan := media.StandInPlan(90*time.Minute, media.StandIn{})
	for b.Loop() {
		TimelineOf(&plan, media.R720).AppendPlaylist(nil, "", "")
	}
}
