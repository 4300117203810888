package pool_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/dash"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

func probePrepared(t *testing.T, e *pool.Encoder, path string, preparation recipe.Preparation) (_ *media.Plan, notes string) {
	t.Helper()
	options := recipe.Options{Profile: profile.Profile{Rungs: "144,source", PassAC3: true}, Preparation: preparation}
	plan, said, err := e.ProbeWith(t.Context(), path, options)
	require.NoError(t, err)
	require.NoError(t, plan.CheckTracks())
	return &plan, strings.Join(said, "\n")
}

// listenTo decodes a track of audio, whatever its codec.
func listenTo(t *testing.T, path string) (heard videotest.Viewing) {
	start := videotest.Probe(t, "-show_entries", "stream=start_time", "-of", "default=nw=1:nk=1", path)
	var err error
	heard.AudioAt, err = strconv.ParseFloat(strings.TrimSpace(start), 64)
	require.NoError(t, err)
	for sample := range slices.Chunk(videotest.FFmpeg(t, "-xerror", "-i", path, "-af", "pan=mono|c0=c0", "-f", "s16le", "-"), 2) {
		heard.Audio = append(heard.Audio, float64(int16(binary.LittleEndian.Uint16(sample)))/(1<<15))
	}
	return heard
}

func TestAC3IsPassedThroughFrameForFrame(t *testing.T) {
	t.Parallel()
	for name, codec := range map[string]string{"a.mkv": "ac3", "a.ts": "ac3", "a.mp4": "eac3", "b.ts": "eac3"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			source := videotest.Make(t, name, h264+"-c:a "+codec, picture("160:90", "24000/1001", 310), audio(48000, 10)+",pan=5.1(side)|FL=c0")
			plan, notes := probePrepared(t, e, source, recipe.Preparation{})
			passed := media.Audio.Track(2)
			require.NotNil(t, plan.Track(passed), notes)

			path, _ := track(t, e, plan, passed, 0)
			frames := func(path string) []byte {
				return videotest.FFmpeg(t, "-i", path, "-vn", "-c", "copy", "-f", codec, "-")
			}
			const beforeThePicture = 4096
			assert.True(t, bytes.Contains(frames(path), frames(source)[beforeThePicture:]))

			heard := listenTo(t, path)
			assert.InDelta(t, 8.5, heard.Beep(8.2, 8.9), 0.012)
			assert.InDelta(t, plan.Length().Seconds(), heard.AudioAt+float64(len(heard.Audio))/videotest.Rate, 0.033, "silence fills the rest")

			tracks, err := offer.Of(&media.Title{Plan: *plan}, e, 0)
			require.NoError(t, err)
			assert.Regexp(t, `CODECS="avc1\.\w+,[ae]c-3".*AUDIO="[ae]c-3"`, string(hls.Master(tracks)))
		})
	}
}

func TestATrimmedTitleHasAllItsTracksInStep(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	source := videotest.Make(t, "a.mp4", fixedGOPs+"-c:a aac", picture("160:90", "24", 336), audio(48000, 14))
	sidecar := strings.TrimSuffix(source, "mp4") + "en.srt"
	require.NoError(t, os.WriteFile(sidecar, []byte("1\n00:00:01,000 --> 00:00:02,000\nSlate\n\n2\n00:00:06,000 --> 00:00:07,000\nHello\n"), 0o600))
	plan, _ := probePrepared(t, e, source, recipe.Preparation{Start: 5250 * time.Millisecond, End: 11 * time.Second})

	viewing := watch(t, e, plan, media.R144, 0)
	require.Len(t, viewing.Frames, 138)
	assert.Equal(t, []int{126, 263}, []int{viewing.Frames[0].Number, viewing.Frames[137].Number})
	assert.InDelta(t, 4.25, viewing.Beep(4, 4.8), 0.003)

	addedText, _, err := e.ProbeTracks(t.Context(), plan, sidecar)
	require.NoError(t, err)
	for _, of := range []*media.Plan{plan, &addedText} {
		text := string(segment(t, e, of, media.Key{Rendition: media.Subtitles.Track(0)}))
		assert.Contains(t, text, "00:00.750 --> ")
		assert.NotContains(t, text, "Slate")
	}
	dub, _, err := e.ProbeTracks(t.Context(), plan, videotest.Make(t, "dub.wav", "", audio(48000, 14)))
	require.NoError(t, err)
	video, _ := track(t, e, plan, media.R144, 0)
	dubbed, _ := track(t, e, &dub, media.Audio.Track(0), 0)
	assert.InDelta(t, 4.25, videotest.Watch(t, video, dubbed).Beep(4, 4.8), 0.003)

	t.Log("a trim between GOPs keeps the source as a rung")
	plan, notes := probePrepared(t, e, source, recipe.Preparation{Start: 2 * time.Second, End: 8 * time.Second})
	require.NotNil(t, plan.Track(media.RSource), notes)
	copied, _ := track(t, e, plan, media.RSource, 0)
	assert.Equal(t, pictureHashes(t, source)[48:192], pictureHashes(t, copied))

	for why, beyond := range map[string]recipe.Preparation{"leaves no frame": {Start: time.Minute}, "lasts only 14s": {End: time.Minute}} {
		_, _, err = e.ProbeWith(t.Context(), source, recipe.Options{Preparation: beyond})
		assert.ErrorContains(t, err, why)
	}
}

func TestACueLosesNoPictureAndNoSample(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	source := videotest.Make(t, "a.mp4", fixedGOPs+"-c:a aac", picture("160:90", "24", 528), audio(48000, 22))
	plan, notes := probePrepared(t, e, source, recipe.Preparation{Cues: "0s 5.75s 14.125s"})
	assert.Equal(t, []uint32{138, 339}, []uint32{plan.Segment(1).First, plan.Segment(4).First})
	assert.Contains(t, notes, "has none at 5.75s")
	viewing := watch(t, e, plan, media.R144, 0)
	require.Len(t, viewing.Frames, 528)
	for n, frame := range viewing.Frames {
		require.Equal(t, n, frame.Number)
	}
	_, click := viewing.Tone(5.65, 5.9)
	assert.Less(t, click, 0.02)

	plan, _ = probePrepared(t, e, source, recipe.Preparation{Cues: "6s"})
	copied, _ := track(t, e, plan, media.RSource, 0)
	assert.Equal(t, pictureHashes(t, source), pictureHashes(t, copied))

	for cues, why := range map[recipe.Times]string{"1m0s": "past its end", "21s": "too near its end", "1s": "very start", "5s 9s": "the one before"} {
		_, _, err := e.ProbeWith(t.Context(), source, recipe.Options{Preparation: recipe.Preparation{Cues: cues}})
		assert.ErrorContains(t, err, why)
	}
}

var loudnessSummary = regexp.MustCompile(`(?s)Summary:.*I: +(\S+) LUFS.*Peak: +(\S+) dBFS`)

func TestEachTrackComesToItsLoudnessWithoutClipping(t *testing.T) {
	t.Parallel()
	const likeMusic = ",lowpass=8000" // which has little where AAC cuts off
	const pink = "anoisesrc=color=pink:seed=1:r=48000:d=10"
	for name, graph := range map[string]string{
		"quiet, with a pause": pink + ":a=0.03,volume=0:enable='between(t,2,6)'",
		"loud surround":       pink + ",pan=5.1(side)|FL=c0|FC=c0|LFE=c0|SL=c0",
		"quiet, with bangs":   pink + ":a=0.1,aeval='val(0)+0.8*lt(mod(t,1),0.001)'",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan, notes := probePrepared(t, e, videotest.Make(t, "a.mkv", h264+"-c:a flac", picture("160:90", "10", 100), graph+likeMusic), recipe.Preparation{Loudness: -20})
			for _, audio := range plan.Tracks()[len(plan.Rungs()):] {
				path, _ := track(t, e, plan, audio.Rendition, 0)
				report, err := exec.CommandContext(t.Context(), "ffmpeg", "-i", path, "-af", "ebur128=peak=true", "-f", "null", "-").CombinedOutput()
				require.NoError(t, err)
				found := loudnessSummary.FindStringSubmatch(string(report))
				require.NotNil(t, found, string(report))
				lufs, _ := strconv.ParseFloat(found[1], 64)
				truePeak, _ := strconv.ParseFloat(found[2], 64)
				assert.InDelta(t, -20, lufs, 1, notes)
				assert.Less(t, truePeak, -1.0, audio.Rendition)
			}
		})
	}
}

func TestAC3OfAProgramStreamLosesNoFrame(t *testing.T) {
	t.Parallel()
	for _, bitrate := range []string{"192k", "448k"} {
		t.Run(bitrate, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			source := videotest.Make(t, "a.vob", "-c:v mpeg2video -c:a ac3 -b:a "+bitrate,
				picture("96:48", "25", 900), "anoisesrc=d=36:r=48000:seed=1,pan=5.1(side)|FL=c0|SL=c0")
			plan, _ := probePrepared(t, e, source, recipe.Preparation{})
			path, _ := track(t, e, plan, media.Audio.Track(2), 0)
			frames := func(path string) []byte {
				return videotest.FFmpeg(t, "-i", path, "-vn", "-c", "copy", "-bsf:a", "setts=N*2880", "-f", "ac3", "-")
			}
			const ends = 4096
			own := frames(source)
			assert.True(t, bytes.Contains(frames(path), own[ends:len(own)-ends]))
		})
	}
}

func TestPassedAtmosIsLabelled(t *testing.T) {
	t.Parallel()
	// FFmpeg makes no Atmos, so each frame only gets its mark. That pushes out some of the padding of silence.
	const frameBytes, addbsie = 1536, 53
	const sixteenObjects = "1" + "000001" + "00000001" + "00010000"
	frames := contents(t, videotest.Make(t, "a.eac3", "-b:a 384k", "anullsrc=r=48000:cl=5.1(side):d=1"))
	for frame := range slices.Chunk(frames, frameBytes) {
		bits := fmt.Sprintf("%0*b", 8*frameBytes, new(big.Int).SetBytes(frame))
		marked, _ := new(big.Int).SetString((bits[:addbsie] + sixteenObjects + bits[addbsie+1:])[:len(bits)], 2)
		marked.FillBytes(frame)
	}
	e, source := newEncoder(t), filepath.Join(t.TempDir(), "a.mkv")
	videotest.FFmpeg(t, "-i", muteFilm(t, 1), "-f", "eac3", "-i", written(t, "b.eac3", frames), "-c", "copy", source)
	plan, notes := probePrepared(t, e, source, recipe.Preparation{})

	head, err := e.Init(plan, plan.Listed[len(plan.Listed)-1].Rendition)
	require.NoError(t, err)
	assert.Contains(t, string(head), "dec3\x0c\x00\x20\x0f\x00\x01\x10", notes)
	tracks, err := offer.Of(&media.Title{Plan: *plan}, e, 0)
	require.NoError(t, err)
	assert.Contains(t, string(hls.Master(tracks)), `CHANNELS="16/JOC"`)
	assert.Contains(t, string(dash.Manifest(tracks)), `EC3_ExtensionComplexityIndex:2018" value="16"`)
}
