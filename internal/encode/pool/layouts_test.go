package pool_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

// assertTracks takes a word for each track, with a letter for each of the source's channels: its side in
// stereo, B for both, its place in 5.1, or a dot if it must not be heard.
func assertTracks(t *testing.T, e *pool.Encoder, plan *media.Plan, want string) {
	t.Helper()
	tracks := strings.Fields(want)
	require.Len(t, labels(plan, media.Audio), len(tracks))
	for n, places := range tracks {
		for out, heard := range hear(t, e, plan, n) {
			for c, place := range places {
				gain := strength(heard, pitch(c)) / quiet
				switch {
				case place == 'B', place == rune('0'+out), out < 2 && place == rune("LR"[out]):
					assert.Greater(t, gain, 0.5, "channel %d in channel %d of track %d", c, out, n)
				default:
					assert.Less(t, gain, 0.05, "channel %d in channel %d of track %d", c, out, n)
				}
			}
		}
	}
}

func spokenIn(plan *media.Plan) (languages []string) {
	for _, track := range labels(plan, media.Audio) {
		languages = append(languages, track.Language)
	}
	return languages
}

func TestSoundThatAGuessCouldCostItsDialogueNeedsALayout(t *testing.T) {
	t.Parallel()
	const pcm, loud = mpeg2 + "-c:a pcm_s24le ", "0.04*sin(2*PI*810*t)"
	monos := func(count int) []string { return slices.Repeat([]string{"FC"}, count) }
	inFilmOrder := "-map 0:0 -map 0:1 -map 0:3 -map 0:2 -map 0:5 -map 0:6 -map 0:4"
	for name, s := range map[string]struct {
		source         func(*testing.T) string
		layout, tracks string
	}{
		"eight channels with a full LFE": {mix("a.mxf", pcm+"-filter:a:3 aeval="+loud, monos(8)...), "5.1 stereo", "LRB.LR.. 012.45.. ......LR"},
		"the same in one stream": {
			mix("a.mxf", pcm+"-filter:a aeval=val(0)|val(1)|val(2)|"+loud+"|val(4)|val(5)|val(6)|val(7)", "8 channels"), "5.1", "LRB.LR.. 012.45.. ......LR",
		},
		"three pairs with a full LFE": {mix("a.mov", pcm+"-filter:a:1 aeval=val(0)|"+loud, "FL+FR", "FL+FR", "FL+FR"), "L,R,C,LFE,Ls,Rs", "LRB.LR 012.45"},
		"four pairs, after all":       {mix("a.mxf", pcm+"-filter:a:3 aeval="+loud, monos(8)...), "stereo - - 2.0 2.0", "LR...... ....LR.. ......LR"},
		"film's order":                {remuxed(mix("a.mxf", pcm, monos(6)...), "", "b.mxf", inFilmOrder), "5.1(film)", "LRB.LR 012345"},
		"three in front and an LFE":   {mix("a.mxf", pcm, "4 channels"), "3.1", "LRB."},
		"six compressed channels":     {mix("a.mp4", h264+aac, monos(6)...), "5.1", "LRB.LR 012345"},
		"three compressed pairs":      {mix("a.mkv", h264+"-c:a flac", "2 channels", "2 channels", "2 channels"), "5.1", "LRB.LR 012345"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, path := newEncoder(t), s.source(t)
			_, _, err := e.Probe(t.Context(), path)
			require.ErrorIs(t, err, encode.ErrSource)
			assert.ErrorContains(t, err, `would lose the dialogue: give them in the column "layout"`)
			plan, _, err := e.ProbeWith(t.Context(), path, recipe.Options{Layout: s.layout})
			require.NoError(t, err)
			assertTracks(t, e, &plan, s.tracks)
		})
	}
}

func TestPairsThatSoundLikeStereoNeedNoLayout(t *testing.T) {
	t.Parallel()
	// Each side of the second pair has the speech in its middle, and something of its own.
	const speech = "0.1*sin(2*PI*900*t)+val(0)"
	e := newEncoder(t)
	plan := probe(t, e, mix("a.mxf", mpeg2+"-c:a pcm_s24le -filter:a:2 aeval="+speech+" -filter:a:3 aeval="+speech, slices.Repeat([]string{"FC"}, 8)...)(t))
	assertTracks(t, e, plan, "LR...... ..LR.... ....LR.. ......LR")
}

func TestALayoutOverrulesTheFile(t *testing.T) {
	t.Parallel()
	e, path := newEncoder(t), mix("a.mp4", h264+aac+"-metadata:s:a language=eng", "FL+FR", "FL+FR")(t)
	plan, _, err := e.ProbeWith(t.Context(), path, recipe.Options{Layout: "mono:de mono"})
	require.NoError(t, err)
	assertTracks(t, e, &plan, "B... .B.. ..LR")
	assert.Equal(t, []string{"de", "en", "en"}, spokenIn(&plan))

	plan, notes, err := e.ProbeWith(t.Context(), path, recipe.Options{Layout: "none"})
	require.NoError(t, err)
	assert.Empty(t, labels(&plan, media.Audio))
	assert.Contains(t, fmt.Sprint(notes), "no sound")

	_, _, err = e.ProbeWith(t.Context(), path, recipe.Options{Layout: "5.1"})
	require.ErrorIs(t, err, encode.ErrSource)
	assert.ErrorContains(t, err, "its layout lists 6 channels, but it has 4")
}

const dualChannel = mpeg2 + "-c:a libtwolame -b:a 192k -mode dual_channel "

func TestTwoProgrammesInOneStreamAreTwoTracks(t *testing.T) {
	t.Parallel()
	const both = "-metadata:s:a language=deu,eng"
	for name, s := range map[string]struct {
		source    func(*testing.T) string
		tracks    string
		languages []string
	}{
		"by the codec and the table": {mix("a.ts", dualChannel+both, "FL+FR"), "B. .B", []string{"de", "en"}},
		"by the codec alone":         {mix("a.mkv", dualChannel+"-metadata:s:a language=deu", "FL+FR"), "B. .B", []string{"de", ""}},
		"by the table alone":         {mix("a.ts", mpeg2+"-c:a ac3 "+both, "FL+FR"), "B. .B", []string{"de", "en"}},
		"in AAC":                     {dualAAC, "B. .B", []string{"", ""}},
		"one programme twice":        {mix("a.ts", dualChannel+"-af pan=stereo|c0=c0|c1=c0", "FL+FR"), "B.", []string{""}},
		"one language by two codes":  {mix("a.ts", mpeg2+"-c:a mp2 -metadata:s:a language=ger,deu", "FL+FR"), "LR", []string{"de"}},
		"stereo":                     {mix("a.ts", mpeg2+"-c:a mp2 -metadata:s:a language=deu,deu", "FL+FR"), "LR", []string{"de"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probe(t, e, s.source(t))
			assertTracks(t, e, plan, s.tracks)
			assert.Equal(t, s.languages, spokenIn(plan))
		})
	}
}

func TestBothProgrammesShareTheStereoBetweenThem(t *testing.T) {
	t.Parallel()
	stretch := func(mode string) []byte {
		return contents(t, videotest.Make(t, "a.mp2", "-c:a libtwolame -b:a 192k -t 2.4 -mode "+mode, chord(0, 2, "stereo")))
	}
	e := newEncoder(t)
	plan := probe(t, e, withPicture(t, written(t, "b.mp2", append(stretch("stereo"), stretch("dual_channel")...)), "c.ts"))
	assertTracks(t, e, plan, "LR LR")
	for n := range 2 {
		for _, side := range hear(t, e, plan, n) {
			side.Audio = side.Audio[2*videotest.Rate:]
			assert.Greater(t, strength(side, pitch(n))/quiet, 0.9)
			assert.Less(t, strength(side, pitch(1-n))/quiet, 0.05)
		}
	}
}

func withPicture(t *testing.T, audio, name string) string {
	path := written(t, name, nil)
	videotest.FFmpeg(t, "-f", "lavfi", "-i", picture("96:54", "25", 112), "-i", audio, "-c:v", "mpeg2video", "-c:a", "copy", path)
	return path
}

// dualAAC joins the frames of two mono streams, since FFmpeg's encoder always codes two channels as a pair.
func dualAAC(t *testing.T) string {
	const header = 7
	elements := func(channel int) (all []bitWriter) {
		for rest := contents(t, videotest.Make(t, "a.aac", "-flags +bitexact", chord(channel, 1, "FC"))); len(rest) > 0; {
			size := int(rest[3]&3)<<11 | int(rest[4])<<3 | int(rest[5]>>5)
			var w bitWriter
			w.fixed(3, 0)       // a single channel
			w.fixed(4, channel) // its tag
			w.fixed(1, int(rest[header]))
			for _, b := range rest[header+1 : size] {
				w.fixed(8, int(b))
			}
			all, rest = append(all, w[:len(bytes.TrimRight(w, "\x00"))-3]), rest[size:] // without its end
		}
		return all
	}
	var stream bitWriter
	second := elements(1)
	for n, first := range elements(0) {
		var w bitWriter
		w.fixed(3, 5) // a programme config element
		w.fixed(10, 1<<4|3)
		w.fixed(4, 2) // channels in front
		w.fixed(20, 0)
		w.fixed(5, 0, 1)
		w.fixed(9, 0)
		w = slices.Concat(w, first, second[n], bitWriter{1, 1, 1})
		w.fixed(-len(w)&7, 0)
		stream.fixed(30, 0xfff14c<<6)
		stream.fixed(13, header+len(w)/8)
		stream.fixed(13, math.MaxUint16&^3)
		stream = append(stream, w...)
	}
	return withPicture(t, written(t, "b.aac", stream.bytes()), "c.ts")
}

func TestAMuteTitleIsNamed(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for name, c := range map[string]struct {
		path string
		mute bool
	}{
		"no audio":      {videotest.Make(t, "a.mp4", h264, small), true},
		"silent audio":  {videotest.Make(t, "a.mp4", h264+aac+"-t 4", small, "anullsrc"), true},
		"ordinary film": {videotest.Make(t, "a.mp4", h264+aac, small, tone), false},
	} {
		_, notes, err := e.Probe(t.Context(), c.path)
		require.NoError(t, err)
		assert.Equal(t, c.mute, strings.Contains(fmt.Sprint(notes), "plays with no sound"), "%s: %s", name, notes)
	}
}
