package pool_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/media"
)

var samples = flag.String("samples", "", "a `folder` of media files for TestAgainstFFmpeg")

// TestAgainstFFmpeg holds what wick makes of each file against the ffmpeg command's own decode of it:
// the shape, each frame and its time, the audio and the subtitles. A refusal is only logged.
func TestAgainstFFmpeg(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(*samples, "*"))
	require.NoError(t, err)
	if *samples == "" {
		paths = []string{videotest.Make(t, "a.mkv", h264+aac, "testsrc2=size=320x180:rate=25:duration=5", audio(44_100, 5))}
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan, notes, err := e.Probe(t.Context(), path)
			if err != nil {
				require.ErrorIs(t, err, encode.ErrSource)
				t.Logf("refused: %v", err)
				return
			}
			t.Log(notes)
			r, err := recipe.Of(&plan)
			require.NoError(t, err)
			made, _ := track(t, e, &plan, media.R360, 0)
			require.True(t, bytes.HasSuffix(contents(t, made), inOrder(t, newEncoder(t), &plan, media.R360)), "the bytes in sequence")
			turns := comparePictures(t, &plan, r, path, made, strings.Contains(notes[0], "converted"))
			for n, s := range r.AudioTracks {
				made, _ := track(t, e, &plan, media.Audio.Track(n), 0)
				require.True(t, bytes.HasSuffix(contents(t, made), inOrder(t, e, &plan, media.Audio.Track(n))), "the sound's bytes in sequence")
				compareAudio(t, r, s.Feeds[0].Stream, path, made, turns)
			}
			for n, s := range r.Subtitles {
				if s.Sidecar == "" {
					compareCues(t, &plan, r, s.Stream, path, cues(t, e, &plan, n))
				}
			}
		})
	}
}

// inOrder makes a track as a viewer who plays on has it made.
func inOrder(t *testing.T, e encode.Encoder, plan *media.Plan, r media.Rendition) (all []byte) {
	for index := range plan.Segments() {
		key := media.Key{Rendition: r, Index: index}
		all = append(all, videotest.Together(t, e, plan, encode.Pace{Width: 1, Priority: media.Lookahead}, key)[0]...)
	}
	return all
}

// thumbnail is a picture in grey, with its mean taken away and its contrast evened out.
type thumbnail struct {
	at      float64
	samples []float64
}

const side = 24

// tolerant runs ffmpeg on a file that it may well complain of.
func tolerant(t *testing.T, args ...string) []byte {
	output, _ := exec.CommandContext(t.Context(), "ffmpeg", append([]string{"-nostdin", "-y", "-copyts", "-threads", "1"}, args...)...).Output()
	return output
}

func thumbnails(t *testing.T, path, stream string) (all []thumbnail, shape float64) {
	index := filepath.Join(t.TempDir(), "index")
	filters := fmt.Sprintf("scale=%d:%[1]d:flags=area,format=gray", side)
	pixels := tolerant(t, "-i", path, "-map", stream, "-fps_mode", "passthrough", "-vf", filters, "-enc_time_base", "1/100000", "-f", "framecrc", index,
		"-map", stream, "-fps_mode", "passthrough", "-vf", filters, "-f", "rawvideo", "-")
	lines, _ := os.ReadFile(index) // there is none if nothing decodes
	for line := range strings.Lines(string(lines)) {
		var across, down float64
		if n, _ := fmt.Sscanf(line, "#sar 0: %f/%f", &across, &down); n == 2 {
			shape = across / down
		}
		var dts, pts float64
		if n, _ := fmt.Sscanf(line, "0, %f, %f", &dts, &pts); n == 2 && len(pixels) >= side*side {
			all, pixels = append(all, thumbnail{pts / 1e5, evened(pixels[:side*side])}), pixels[side*side:]
		}
	}
	return all, shape
}

func evened(pixels []byte) (samples []float64) {
	var sum, squares float64
	for _, p := range pixels {
		sum, squares = sum+float64(p), squares+float64(p)*float64(p)
	}
	mean := sum / float64(len(pixels))
	spread := max(20, math.Sqrt(max(0, squares/float64(len(pixels))-mean*mean)))
	for _, p := range pixels {
		samples = append(samples, (float64(p)-mean)/spread)
	}
	return samples
}

func (a thumbnail) distance(b thumbnail) (sum float64) {
	for i, x := range a.samples {
		sum += math.Abs(x - b.samples[i])
	}
	return sum / side / side
}

func mapOf(c *recipe.Container, s recipe.Stream) string {
	switch c.Format {
	case "mpegts", "mpeg":
		return fmt.Sprintf("0:i:%d", s.ID)
	case "flv":
		return "0:" + "va"[s.Kind:][:1]
	}
	return fmt.Sprintf("0:%d", s.Index)
}

func comparePictures(t *testing.T, plan *media.Plan, r *recipe.Recipe, source, made string, converted bool) (turns float64) {
	want, wantShape := thumbnails(t, source, mapOf(&r.Container, r.Container.Video))
	got, _ := thumbnails(t, made, "0:0")
	require.NotEmpty(t, want, "ffmpeg decodes nothing")
	require.Len(t, got, int(plan.Frames))
	if rung := r.Rungs[media.R360]; wantShape > 0 {
		assert.InEpsilon(t, wantShape, float64(rung.Width)/float64(rung.Height), 0.03, "the shape")
	}
	const turn = (1 << 33) / 90_000.0 // of MPEG's clock, which ffmpeg may count from below zero
	turns = turn * math.Round((want[0].at-r.Origin.Seconds())/turn)
	origin, frame := (r.Origin+r.Video.Lag).Seconds()+turns, 1/plan.FrameRate()
	first := want[0].at
	if r.Container.Format == "mov" { // an edit list hides what comes before
		first = max(0, first)
	}
	assert.Greater(t, first-origin, -0.1-frame, "the start is cut")
	assert.Less(t, want[len(want)-1].at-origin, plan.Length().Seconds()+0.1, "the end is cut")
	due := func(at float64) int {
		return max(0, sort.Search(len(want), func(i int) bool { return want[i].at > at })-1)
	}
	allowed := 0.12                                          // coarse coding gives up to 0.1, and another picture 0.2 or more
	if r.Video.Scan != recipe.FramePerPicture || converted { // the reference is neither deinterlaced nor tone-mapped
		allowed = 0.3
	}
	var wrong []string
	for n, g := range got {
		nearest := math.Inf(1)
		for _, w := range want[due(origin+g.at-0.6*frame) : max(due(origin+g.at-0.6*frame), due(origin+g.at+0.6*frame))+1] {
			nearest = min(nearest, g.distance(w))
		}
		if nearest > allowed {
			wrong = append(wrong, fmt.Sprintf("%d:%.2f", n, nearest))
		}
	}
	assert.Zero(t, len(wrong), "frames of %d that differ: %.100s", len(got), strings.Join(wrong, " "))
	return turns
}

// loudness is that of each hundredth of a second.
func loudness(t *testing.T, path, stream string, origin float64) (levels []float64) {
	const rate, step = 48_000, 480
	data := tolerant(t, "-i", path, "-map", stream, "-ac", "2", "-f", "f32le", "-af",
		fmt.Sprintf("asetpts=PTS-(%f)/TB,aresample=%d:async=1:min_hard_comp=0.05:first_pts=0", origin, rate), "-")
	pcm := make([]float32, len(data)/4)
	_, err := binary.Decode(data, binary.LittleEndian, pcm)
	require.NoError(t, err)
	for chunk := range slices.Chunk(pcm, 2*step) {
		var sum float64
		for _, x := range chunk {
			sum += float64(x * x)
		}
		levels = append(levels, math.Sqrt(sum/2/step))
	}
	return levels
}

func compareAudio(t *testing.T, r *recipe.Recipe, stream recipe.Stream, source, made string, turns float64) {
	want := loudness(t, source, mapOf(&r.Container, stream), r.Origin.Seconds()+turns)
	got := loudness(t, made, "0:0", 0)
	require.NotEmpty(t, want, "ffmpeg hears nothing")
	assert.Greater(t, len(got), len(want)-15, "the sound is cut")
	if slices.Max(want) < 0.002 {
		assert.Less(t, slices.Max(got), 0.01, "it should be silent")
		return
	}
	best, gain := 0.0, 0.0
	for lag := -4; lag <= 4; lag++ {
		var both, wants, gots float64
		for i := max(2, -lag); i < min(len(want), len(got)-lag); i++ { // AAC's first frame fades in
			both, wants, gots = both+want[i]*got[i+lag], wants+want[i]*want[i], gots+got[i+lag]*got[i+lag]
		}
		if likeness := both / math.Sqrt(wants*gots); likeness > best {
			best, gain = likeness, math.Sqrt(gots/wants)
		}
	}
	assert.Greater(t, best, 0.97, "the likeness of the sound, within 40 ms")
	assert.InDelta(t, 0, math.Log2(gain), 1.4, "its loudness")
}

// compareCues requires each of ffmpeg's cues in the segment where it starts, with the same letters.
func compareCues(t *testing.T, plan *media.Plan, r *recipe.Recipe, stream recipe.Stream, source string, segments []string) {
	want, _ := cue.Parse2(tolerant(t, "-i", source, "-map", mapOf(&r.Container, stream), "-f", "srt", "-")) // it may have none
	markup := regexp.MustCompile(`<[^>]*>|\s`)
	for _, c := range want {
		if index := int(max(0, c.Start-r.Origin) / plan.Time(plan.SegmentFrames)); c.Start-r.Origin < plan.Length() && c.End > r.Origin {
			assert.Contains(t, markup.ReplaceAllString(segments[index], ""), markup.ReplaceAllString(c.Payload, ""), "the cue at %s", c.Start)
		}
	}
}
