package pool_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	subRip = "1\n00:00:00,500 --> 00:00:02,000\nÇa va, <i>Zoë</i>?\nR&D\n\n2\n00:00:03,000 --> 00:00:09,250\nA long one\n\n3\n00:00:12,200 --> 00:00:12,800\n終\n"

	opening = "00:00:00.500 --> 00:00:02.000\nÇa va, <i>Zoë</i>?\nR&amp;D\n\n"
	long    = "00:00:03.000 --> 00:00:09.250\nA long one\n\n"
	closing = "00:00:12.200 --> 00:00:12.800\n終\n\n"
)

var cuesBySegment = []string{opening + long, long, long, closing}

// cues gives the cues in each segment of the nth subtitle track.
func cues(t *testing.T, e *pool.Encoder, plan *media.Plan, n int) (segments []string) {
	t.Helper()
	for index := range plan.Segments() {
		header, rest, _ := strings.Cut(string(segment(t, e, plan, media.Key{Rendition: media.Subtitles.Track(n), Index: index})), "\n\n")
		require.True(t, strings.HasPrefix(header, "WEBVTT\n"))
		segments = append(segments, rest)
	}
	return segments
}

// subtitled is a file with a picture, and subtitles that options can map from input 1.
func subtitled(t *testing.T, name, options, graph, text string) string {
	path := filepath.Join(t.TempDir(), name)
	args := []string{"-f", "lavfi", "-i", graph, "-i", written(t, "a.srt", []byte(text)), "-map", "0"}
	videotest.FFmpeg(t, append(append(args, strings.Fields(options)...), path)...)
	return path
}

func TestEmbeddedSubtitlesBecomeWebVTT(t *testing.T) {
	t.Parallel()
	for name, s := range map[string][2]string{
		"SRT":                         {"a.mkv", "-c:s copy"},
		"ASS":                         {"a.mkv", "-c:s ass"},
		"WebVTT":                      {"a.mkv", "-c:s webvtt"},
		"mov_text":                    {"a.mp4", "-c:s mov_text"},
		"mov_text in QuickTime":       {"a.mov", "-c:s mov_text"},
		"with no index":               {"a.mkv", "-c:s copy -live 1"},
		"on a clock that starts late": {"a.mkv", "-c:s copy -output_ts_offset 100"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probe(t, e, subtitled(t, s[0], h264+"-map 1 "+s[1], decoder, subRip))
			assert.Equal(t, cuesBySegment, cues(t, e, plan, 0))
			requireSameBytes(t, e, plan, media.Subtitles.Track(0))
		})
	}
}

// Of the last cue in each fragment, FFmpeg does not say how long it shows.
func TestCuesInFragmentsShowUntilTheNext(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	unbroken := strings.NewReplacer("02,000", "03,000", "09,250", "12,200", "02.000", "03.000", "09.250", "12.200")
	plan := probe(t, e, subtitled(t, "a.mp4", h264+"-map 1 -c:s mov_text -movflags frag_keyframe+delay_moov", decoder, unbroken.Replace(subRip)))
	assert.Equal(t, unbroken.Replace(strings.Join([]string{opening + long, long, long, long + closing}, "|")), strings.Join(cues(t, e, plan, 0), "|"))
}

func TestEveryCueOfAFileThatTheImportOnlySamples(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, subtitled(t, "a.mkv", "-c:v rawvideo -map 1 -c:s copy", picture("720:400", "10", 700), "1\n00:00:13,000 --> 00:00:21,000\nRare\n"))
	for index, found := range cues(t, e, plan, 0) {
		assert.Equal(t, index >= 3 && index <= 5, found == "00:00:13.000 --> 00:00:21.000\nRare\n\n", "segment %d has %q", index, found)
	}
}

func TestEmbeddedSubtitlesKeepTheirFlags(t *testing.T) {
	t.Parallel()
	plan := probe(t, newEncoder(t), subtitled(t, "a.mkv", h264+`-map 1 -map 1 -map 1 -map 1 -c:s copy -default_mode passthrough
		-metadata:s:s language=eng -disposition:s:0 0 -disposition:s:1 forced+default -disposition:s:2 hearing_impaired
		-metadata:s:s:3 language=spa -metadata:s:s:3 title=Forced -disposition:s:3 default`, decoder, subRip))
	assert.Equal(t, []media.Track{
		{Language: "en", Name: "English"},
		{Language: "en", Name: "English (forced)", Forced: true, Default: true},
		{Language: "en", Name: "English (SDH)", Role: media.Captions},
		{Language: "es", Name: "Forced", Forced: true},
	}, labels(plan, media.Subtitles))
}

// beside writes files beside a new film, each named with a suffix in place of its extension.
func beside(t *testing.T, files map[string]string) (film string) {
	film = videotest.Make(t, "The Film (2024).mp4", h264, decoder)
	for suffix, text := range files {
		require.NoError(t, os.WriteFile(strings.TrimSuffix(film, ".mp4")+suffix, []byte(text), 0o600))
	}
	return film
}

func TestSidecarsBecomeTracks(t *testing.T) {
	t.Parallel()
	converted := func(format string) string {
		return string(videotest.FFmpeg(t, "-i", written(t, "a.srt", []byte(subRip)), "-f", format, "-"))
	}
	e := newEncoder(t)
	plan, notes, err := e.Probe(t.Context(), beside(t, map[string]string{
		".SRT": subRip, ".de.forced.ass": converted("ass"), ".eng.sdh.vtt": converted("webvtt"), ".Japanese.srt": subRip,
		".pt-BR.default.srt": "\uFEFF" + strings.ReplaceAll(subRip, "\n", "\r\n"), "_fr.srt": subRip,
		".es.srt": strings.ReplaceAll(subRip, "Ç", "\xc7"), ".it.sup": "PG", ".nl.srt": "", ".jpg": "art",
		".Extras.mkv": "another film", ".Extras.en.srt": subRip, "2.srt": subRip,
	}))
	require.NoError(t, err)
	want := []media.Track{
		{Language: "ja", Name: "日本語"},
		{},
		{Language: "de", Name: "Deutsch (forced)", Forced: true},
		{Language: "en", Name: "English (SDH)", Role: media.Captions},
		{Language: "pt-BR", Name: "português", Default: true},
		{Language: "fr", Name: "français"},
	}
	require.Equal(t, want, labels(&plan, media.Subtitles))
	for n := range want {
		assert.Equal(t, cuesBySegment, cues(t, e, &plan, n), "track %d", n)
	}
	for suffix, cause := range map[string]string{".es.srt": "save it as UTF-8", ".it.sup": "it is pictures", ".nl.srt": "no cues"} {
		assert.Regexp(t, fmt.Sprintf(`%s.* left out: .*%s`, suffix, cause), strings.Join(notes, "\n"))
	}
}

func TestSidecarMayBeSavedAgainButNotChanged(t *testing.T) {
	t.Parallel()
	e, film := newEncoder(t), beside(t, map[string]string{".srt": subRip})
	plan, path := probe(t, e, film), strings.TrimSuffix(film, ".mp4")+".srt"
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+strings.ReplaceAll(subRip, "\n", "\r\n")), 0o600))
	assert.Equal(t, cuesBySegment, cues(t, e, plan, 0))

	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(subRip, "long", "short", 1)), 0o600))
	_, err := tryPart(e, plan, media.Key{Rendition: media.Subtitles.Track(0)}, 0)
	require.ErrorIs(t, err, encode.ErrSource)
	require.ErrorContains(t, err, "has changed")
	segment(t, e, plan, media.Key{Rendition: media.R360})
}

func TestSubtitlesThatArePicturesAreLeftOutByName(t *testing.T) {
	t.Parallel()
	pictures := renamed(func(t *testing.T) string { return subtitled(t, "a.mkv", h264+"-map 1 -c:s ass", decoder, subRip) }, "b.mkv", "S_TEXT/ASS", "S_HDMV/PGS")
	plan, notes, err := newEncoder(t).Probe(t.Context(), pictures(t))
	require.NoError(t, err)
	assert.Empty(t, labels(&plan, media.Subtitles))
	assert.Contains(t, notes, "Subtitle stream 1 (hdmv_pgs_subtitle) is left out: it is pictures, and wick takes only text.")
}
