package pool_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
)

// requireCues makes a track's segments in a random order. Each must have just the cues that overlap it.
func requireCues(t *testing.T, e *pool.Encoder, plan *media.Plan, n int, want []cue.Cue) {
	t.Helper()
	for _, index := range rand.New(rand.NewPCG(1, uint64(n))).Perm(int(plan.Segments())) {
		key := media.Key{Rendition: media.Subtitles.Track(n), Index: uint32(index)}
		require.Equal(t, string(cue.Segment(want, cue.WindowOf(plan, key.Index, recipeOf(t, plan).Rules().Stitchable))), string(segment(t, e, plan, key)), key)
	}
}

// talk is cues with some long pauses among them, and some that show for long. None overlap.
func talk(seed uint64, length, usualPause time.Duration) (cues []cue.Cue) {
	random := rand.New(rand.NewPCG(seed, 0))
	upTo := func(usual, rare time.Duration) time.Duration {
		if random.IntN(10) == 0 {
			usual = rare
		}
		return time.Duration(1+random.Int64N(int64(usual))).Truncate(10*time.Millisecond) + 10*time.Millisecond
	}
	for at := upTo(usualPause, usualPause); at < length-time.Second; {
		end := min(at+upTo(4*time.Second, 30*time.Second), length-time.Second)
		cues, at = append(cues, cue.Cue{Start: at, End: end, Payload: fmt.Sprint("Cue ", len(cues))}), end+upTo(usualPause, time.Minute)
	}
	return cues
}

// saved writes cues as a file of WebVTT.
func saved(t *testing.T, cues []cue.Cue) string {
	_, text, _ := bytes.Cut(cue.Segment(cues, cue.Window{To: media.MaxLength}), []byte("\n"+"\n"))
	return written(t, "a.vtt", append([]byte("WEBVTT\n\n"), text...))
}

func mkvmerge(t *testing.T, args ...string) string {
	path := filepath.Join(t.TempDir(), "merged.mkv")
	out, err := exec.CommandContext(t.Context(), need.Program(t, "mkvmerge"), append([]string{"-o", path}, args...)...).CombinedOutput()
	require.NoError(t, err, "%s", out)
	return path
}

func muxed(t *testing.T, name, options string, inputs ...string) string {
	var args []string
	for _, input := range inputs {
		args = append(args, "-i", input)
	}
	for i := range inputs {
		args = append(args, "-map", fmt.Sprint(i))
	}
	path := filepath.Join(t.TempDir(), name)
	videotest.FFmpeg(t, slices.Concat(args, []string{"-c", "copy"}, strings.Fields(options), []string{path})...)
	return path
}

func TestEveryCueIsInEverySegmentThatItOverlaps(t *testing.T) {
	t.Parallel()
	const length = 5 * time.Minute
	film := videotest.Make(t, "film.mp4", "-c:v libx264 -preset ultrafast -g 15 -b:v 100k", "testsrc2=size=96x54:rate=5:duration=300")
	full, forced := talk(1, length, 2*time.Second), talk(2, length, 50*time.Second)
	// Only Matroska can hold cues that overlap.
	layered := append([]cue.Cue{{Start: 10 * time.Millisecond, End: length - time.Second, Payload: "A logo"}}, full...)
	layered = append(layered, cue.Cue{Start: full[20].Start, End: full[24].End, Payload: "A sign"})

	byFFmpeg := func(name, options string) func(*testing.T, ...string) string {
		return func(t *testing.T, inputs ...string) string { return muxed(t, name, options, inputs...) }
	}
	for name, c := range map[string]struct {
		mux   func(*testing.T, ...string) string
		first []cue.Cue
	}{
		"ffmpeg":                {byFFmpeg("a.mkv", "-c:s srt"), layered},
		"ffmpeg, as ASS":        {byFFmpeg("a.mkv", "-c:s ass"), layered},
		"hardly interleaved":    {byFFmpeg("a.mkv", "-c:s srt -max_interleave_delta 1"), layered},
		"with no index":         {byFFmpeg("a.mkv", "-c:s srt -live 1"), layered},
		"a clock that is late":  {byFFmpeg("a.mkv", "-c:s webvtt -output_ts_offset 1000"), layered},
		"mkvmerge":              {mkvmerge, layered},
		"an index with no cues": {func(t *testing.T, in ...string) string { return mkvmerge(t, in[0], "--cues", "0:none", in[1], in[2]) }, layered},
		"mov_text":              {byFFmpeg("a.mp4", "-c:s mov_text"), full},
		"TTML":                  {byFFmpeg("a.mp4", "-c:s ttml -time_base:s 1:1000"), full},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probe(t, e, c.mux(t, film, saved(t, c.first), saved(t, forced)))
			requireCues(t, e, plan, 0, c.first)
			requireCues(t, e, plan, 1, forced)
		})
	}
}

func TestAZeroEndsTheTextOfACue(t *testing.T) {
	t.Parallel()
	film, e := videotest.Make(t, "a.mp4", h264, decoder), newEncoder(t)
	text := saved(t, []cue.Cue{{Start: time.Second, End: 2 * time.Second, Payload: "Said@stale"}})
	for _, codec := range []string{"srt", "ass", "webvtt"} {
		data := bytes.Replace(contents(t, muxed(t, "a.mkv", "-c:s "+codec, film, text)), []byte("Said@"), []byte("Said\x00"), 1)
		requireCues(t, e, probe(t, e, written(t, "b.mkv", data)), 0, []cue.Cue{{Start: time.Second, End: 2 * time.Second, Payload: "Said"}})
	}
}

func TestRecipeStaysSmallWhereNothingListsTheCues(t *testing.T) {
	t.Parallel()
	const length = 40 * time.Minute
	inputs := []string{videotest.Make(t, "film.mp4", "-c:v libx264 -preset ultrafast -g 2", "color=size=32x18:rate=1:duration=2400")}
	for n := range 16 {
		inputs = append(inputs, saved(t, talk(uint64(n), length, 9*time.Second)))
	}
	e := newEncoder(t)
	plan := probe(t, e, muxed(t, "a.mkv", "-c:s srt -live 1", inputs...))
	r, err := recipe.Of(plan)
	require.NoError(t, err)
	var runs, size int
	for _, track := range r.Subtitles {
		runs, size = runs+len(track.Runs.List()), size+len(track.Runs)
	}
	assert.LessOrEqual(t, runs, recipe.MaxRuns)
	assert.Less(t, size, 5000)
	requireCues(t, e, plan, 15, talk(15, length, 9*time.Second))
}

func TestSegmentReadsOnlyWhereItsCuesLie(t *testing.T) {
	t.Parallel()
	film := videotest.Make(t, "film.mkv", "-c:v rawvideo", picture("320:180", "5", 600)) // 50 MiB
	want := []cue.Cue{{Start: time.Second, End: 119 * time.Second, Payload: "Long"}, {Start: 101 * time.Second, End: 102 * time.Second, Payload: "Far"}}
	url, sent := serve(t, muxed(t, "a.mkv", "-c:s srt -allow_raw_vfw 1", film, saved(t, want)))
	plan := probe(t, newEncoder(t), url)
	before := sent.Load()
	assert.Equal(t, string(cue.Segment(want, cue.WindowOf(plan, 25, true))), string(segment(t, newEncoder(t), plan, media.Key{Rendition: media.Subtitles.Track(0), Index: 25})))
	assert.Less(t, sent.Load()-before, int64(16<<20))
}

func TestKaraokeInMatroskaBecomesLines(t *testing.T) {
	t.Parallel()
	script := "[Script Info]\nScriptType: v4.00+\n\n[Events]\nFormat: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n" +
		`Comment: 0,0:00:01.00,0:00:12.00,Song,,0,0,0,karaoke,{\k1}ki{\k1}mi {\k1}no` + "\n"
	for i, syllable := range []string{"ki", "mi", "no"} {
		for _, times := range []string{"01.00,0:00:0%d.00", "0%d.00,0:00:12.00"} {
			script += fmt.Sprintf("Dialogue: 0,0:00:"+times+`,Song,,0,0,0,fx,{\pos(%d,280)}%s`+"\n", 3+3*i, 100+30*i, syllable)
		}
	}
	film, e := videotest.Make(t, "film.mp4", "-c:v libx264 -preset ultrafast -g 25", decoder), newEncoder(t)
	for _, path := range []string{muxed(t, "a.mkv", "", film, written(t, "a.ass", []byte(script))), mkvmerge(t, film, written(t, "a.ass", []byte(script)))} {
		requireCues(t, e, probe(t, e, path), 0, []cue.Cue{{Start: time.Second, End: 12 * time.Second, Payload: "kimi no"}})
	}
}

func TestWhatContainersSayOfATrack(t *testing.T) {
	t.Parallel()
	film, e := videotest.Make(t, "film.mov", h264+"-c:a pcm_s16le", decoder, audio(48_000, 13)), newEncoder(t)
	want := []cue.Cue{{Start: time.Second, End: 5 * time.Second, Settings: "line:0", Payload: "Olá\n<i>você</i>"}}
	plan := probe(t, e, mkvmerge(t, "--language", "1:es-419", film, "--language", "0:pt-BR", "--forced-display-flag", "0", "--default-track-flag", "0:no", saved(t, want)))
	assert.Equal(t, []media.Track{{Language: "pt-BR", Name: "português (forced)", Forced: true}}, labels(plan, media.Subtitles))
	assert.Equal(t, "es-419", labels(plan, media.Audio)[0].Language)
	requireCues(t, e, plan, 0, want)

	text := saved(t, want)
	data := contents(t, muxed(t, "a.mp4", `-an -c:s mov_text -metadata:s:s language=eng -metadata:s:s:0 title=Signs -metadata:s:s:1 handler_name=Songs
		-disposition:s:2 forced`, film, text, text, text, text))
	data[bytes.LastIndex(data, []byte("tx3g"))+12] |= 0xc0 // as Apple's tools mark a forced track
	assert.Equal(t, []media.Track{
		{Language: "en", Name: "Signs", Default: true},
		{Language: "en", Name: "Songs"},
		{Language: "en", Name: "English (forced)", Forced: true},
		{Language: "en", Name: "English (forced)", Forced: true},
	}, labels(probe(t, e, written(t, "a.mp4", data)), media.Subtitles))
}

// line21 is the pairs of CEA-608 that go with each frame, for both fields.
type line21 map[[2]int][2]byte

// send sends text and codes from a frame on. Each code goes twice.
func (l line21) send(field, frame int, pieces ...string) {
	for _, piece := range pieces {
		if piece[0] < ' ' {
			piece += piece
		}
		for pair := range slices.Chunk([]byte(piece), 2) {
			l[[2]int{field, frame}] = [2]byte{pair[0], append(pair, 0)[1]}
			frame++
		}
	}
}

func (l line21) pair(field, frame int) (pair []byte) {
	for _, b := range l[[2]int{field, frame}] {
		pair = append(pair, b|byte(1-bits.OnesCount8(b)%2)<<7)
	}
	return pair
}

// captioned is a stream of H.264 at 25 frames a second, with captions in it.
func (l line21) captioned(t *testing.T, frames int) string {
	const delimiter = "\x00\x00\x00\x01\x09"
	plain := contents(t, videotest.Make(t, "a.h264", "-c:v libx264 -preset ultrafast -x264-params aud=1", picture("160:90", "25", frames)))
	var stream []byte
	for frame, unit := range bytes.Split(plain, []byte(delimiter))[1:] {
		stream = fmt.Appendf(stream, "%s%s\x00\x00\x01\x06\x04\x11\xb5\x00\x31GA94\x03\x42\xff\xfc%s\xfd%s\xff\x80%s", delimiter, unit[:1], l.pair(0, frame), l.pair(1, frame), unit[1:])
	}
	return written(t, "a.h264", stream)
}

func TestClosedCaptionsBecomeTracks(t *testing.T) {
	t.Parallel()
	const load, unload, flip, erase, rollUp, newRow, top, bottom, italics = "\x14\x20", "\x14\x2e", "\x14\x2f", "\x14\x2c", "\x14\x25", "\x14\x2d", "\x11\x40", "\x14\x60", "\x11\x2e"
	second := func(codes ...string) []string { // for a field's second channel
		for i := range codes {
			codes[i] = strings.Replace(codes[i], "\x14", "\x1c", 1)
		}
		return codes
	}
	l := line21{}
	l.send(0, 2, load, unload, bottom, "Hello", italics, "there")
	l.send(0, 25, flip)
	l.send(0, 30, load, unload, top, "Loaded early ", "\x11\x37")
	l.send(0, 60, second(load, unload, bottom, "Hola", flip)...)
	l.send(0, 150, second(erase)...)
	l.send(0, 225, erase)
	l.send(0, 450, flip) // and nothing erases it
	for i, row := range []string{"A.", "B.", "C."} {
		l.send(1, 96+250*i, rollUp, newRow, bottom, row)
	}
	l.send(1, 700, erase)
	at := func(frame int) time.Duration { return time.Duration(frame) * time.Second / 25 }
	want := [][]cue.Cue{
		{{Start: at(25), End: at(225), Payload: "Hello <i>there</i>"}, {Start: at(450), End: at(850), Settings: "line:0", Payload: "Loaded early ♪"}},
		{{Start: at(68), End: at(150), Payload: "Hola"}},
		{{Start: at(102), End: at(352), Payload: "A."}, {Start: at(352), End: at(602), Payload: "A.\nB."}, {Start: at(602), End: at(700), Payload: "B.\nC."}},
	}
	stream := l.captioned(t, 900)
	for name, options := range map[string]string{"a.ts": h264, "a.mp4": h264, "a.mkv": h264, "b.ts": "-c:v mpeg2video -bf 2", "a.mpg": "-c:v mpeg2video -bf 2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probe(t, e, muxed(t, name, options, stream))
			require.Equal(t, []media.Track{{Name: "CC1", Role: media.Captions}, {Name: "CC2", Role: media.Captions}, {Name: "CC3", Role: media.Captions}}, labels(plan, media.Subtitles))
			for n := range want {
				requireCues(t, e, plan, n, want[n])
			}
		})
	}
}

func TestLiveCaptionsAreTheSameFromWhereverTheyAreRead(t *testing.T) {
	t.Parallel()
	const frames = 5000
	l, random := line21{}, rand.New(rand.NewPCG(3, 4))
	var rows []string
	for frame := 0; frame < frames-400; frame += 20 + random.IntN(40) + 300*(random.IntN(12)/11) {
		rows = append(rows, fmt.Sprintf("Row %d of what is said", len(rows)))
		if row := rows[len(rows)-1]; frame/1000%3 == 1 {
			l.send(0, frame, "\x14\x20", "\x14\x2e", "\x14\x60", row, "\x14\x2f")
		} else {
			l.send(0, frame, "\x14\x27", "\x14\x2d", "\x14\x60", row)
		}
	}
	e := newEncoder(t)
	plan := probe(t, e, muxed(t, "a.ts", h264+"-g 12", l.captioned(t, frames)))
	all, err := cue.Parse("WEBVTT\n\n" + strings.Join(cues(t, e, plan, 0), ""))
	require.NoError(t, err)
	shown, text := slices.Compact(all[0].Cues), ""
	for i, c := range shown {
		require.True(t, i == 0 || shown[i-1].End <= c.Start, "%v follows %v", c, shown[max(0, i-1)])
		text += c.Payload + "\n"
	}
	requireCues(t, e, plan, 0, shown)
	for _, row := range rows {
		assert.Contains(t, text, row+"\n")
	}
}

func TestCueThatATrimCutsInto(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	data := contents(t, subtitled(t, "a.mp4", h264+"-map 1 -c:s mov_text -video_track_timescale 1000 -time_base:s 1:1000", decoder, subRip))
	for _, list := range bytes.Split(data, []byte("elst"))[1:] { // each has one edit: its length, and where it starts
		binary.BigEndian.PutUint32(list[8:], binary.BigEndian.Uint32(list[8:])-4000)
		binary.BigEndian.PutUint32(list[12:], binary.BigEndian.Uint32(list[12:])+4000)
	}
	plan := probe(t, e, written(t, "a.mp4", data))
	const ms = time.Millisecond
	requireCues(t, e, plan, 0, []cue.Cue{{End: 5250 * ms, Payload: "A long one"}, {Start: 8200 * ms, End: 8800 * ms, Payload: "終"}})
}

const scenarist = "Scenarist_SCC V1.0\n\n00:00:01:00\t9420 9420 94e0 94e0 c8e9 942f 942f\n\n00:00:09:00\t942c 942c\n\n00:00:11:00\t942c 942c\n\n"

func TestTrackOfClosedCaptionsInQuickTime(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, muxed(t, "a.mov", "-metadata:s:s language=eng -copyts", videotest.Make(t, "a.mp4", h264, decoder), written(t, "a.scc", []byte(scenarist))))
	assert.Equal(t, []media.Track{{Language: "en", Name: "English (SDH)", Role: media.Captions}}, labels(plan, media.Subtitles))
	requireCues(t, e, plan, 0, []cue.Cue{{Start: time.Second, End: 9 * time.Second, Payload: "Hi"}})
}
