package pool_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/abema/go-mp4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/source"
)

// preparingEncoder skips the test on a machine whose libraries don't make both forms.
func preparingEncoder(t *testing.T) *pool.Encoder {
	e := newEncoder(t)
	builds, err := e.Builds(t.Context())
	require.NoError(t, err)
	if !strings.Contains(builds[0], debian12) {
		need.Missing(t, "the libraries of Debian 12")
	}
	return e
}

func probeRungs(t *testing.T, e *pool.Encoder, path, rungs string, edit recipe.Preparation) *media.Plan {
	plan, _, err := e.ProbeWith(t.Context(), path, recipe.Options{Profile: profile.Profile{Rungs: rungs}, Preparation: edit})
	require.NoError(t, err)
	return &plan
}

func TestPreparedTracksShowTheQuickPicturesAtTheirTimes(t *testing.T) {
	t.Parallel()
	e := preparingEncoder(t)
	for name, c := range map[string]struct {
		options, graph, rungs string
		edit                  recipe.Preparation
	}{
		"a trim and a cue":                         {h264, picture("96:64", "6", 100), "144p", recipe.Preparation{Start: time.Second, Cues: "6.5s"}},
		"a third of the frames, and a last of one": {options: h264, graph: picture("96:64", "25", 101), rungs: "144p:9fps"},
		"an edit list, and half of the frames":     {options: h264, graph: picture("96:64", "50", 211), rungs: "144p:25fps"},
		"interlaced":                               {options: mpeg2 + "-flags +ilme+ildct", graph: picture("96:64", "10", 30) + ",interlace=lowpass=0", rungs: "144p"},
		"HDR, and too small for AV1": {
			options: "-c:v ffv1 -pix_fmt yuv420p10le -color_trc smpte2084 -color_primaries bt2020 -colorspace bt2020nc",
			graph:   picture("72:42", "30000/1001", 12), rungs: "144p",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := probeRungs(t, e, videotest.Make(t, "a.mkv", c.options, c.graph), c.rungs, c.edit)
			path, _ := track(t, e, plan, media.R144, 0)
			want := videotest.Watch(t, path).Frames
			for _, form := range media.PreparedForms {
				path, _ := track(t, e, plan, media.R144.In(form), 0)
				viewing := videotest.Watch(t, path)
				variant, err := e.Variant(plan, media.R144.In(form))
				require.NoError(t, err)
				require.Equal(t, [2]int{variant.Width, variant.Height}, [2]int{viewing.Width, viewing.Height})
				require.Len(t, viewing.Frames, len(want))

				var times []float64 // which are those of packets, in the order of decoding
				for _, f := range viewing.Frames {
					times = append(times, f.At)
				}
				require.Equal(t, form == media.AV1, slices.IsSorted(times), "only H.264 reorders its samples")
				slices.Sort(times)
				for i, f := range viewing.Frames {
					require.Equal(t, want[i].Number, f.Number, "%s, picture %d", form, i)
					require.InDelta(t, want[i].At, times[i], 1e-6, "%s, picture %d", form, i)
					require.InDeltaSlice(t, want[i].Colour[:], f.Colour[:], 8, "%s, picture %d", form, i)
				}
				require.GreaterOrEqual(t, shortestSample(t, path), plan.FrameTicks/3)
			}
		})
	}
}

// shortestSample is in ticks.
func shortestSample(t *testing.T, path string) uint32 {
	runs, err := mp4.ExtractBoxWithPayload(bytes.NewReader(contents(t, path)), nil, mp4.BoxPath{mp4.BoxTypeMoof(), mp4.BoxTypeTraf(), mp4.BoxTypeTrun()})
	require.NoError(t, err)
	var durations []uint32
	for _, run := range runs {
		for _, sample := range run.Payload.(*mp4.Trun).Entries {
			durations = append(durations, sample.SampleDuration)
		}
	}
	return slices.Min(durations)
}

var ssimOfFrame = regexp.MustCompile(`All:([0-9.]+)`)

// worstSSIM is that of the worst picture, in decibels.
func worstSSIM(t *testing.T, path, original string) float64 {
	const compare = "[0]settb=1,setpts=N[a];[1]settb=1,setpts=N[b];[a][b]ssim=stats_file=-"
	worst := 1.0
	for _, match := range ssimOfFrame.FindAllSubmatch(videotest.FFmpeg(t, "-i", path, "-i", original, "-lavfi", compare, "-f", "null", "/dev/null"), -1) {
		ssim, err := strconv.ParseFloat(string(match[1]), 64)
		require.NoError(t, err)
		worst = min(worst, ssim)
	}
	require.Less(t, worst, 1.0)
	return -10 * math.Log10(1-worst)
}

func TestPreparedTracksAreSmallerAndNoWorse(t *testing.T) {
	t.Parallel()
	e := preparingEncoder(t)
	original := videotest.Make(t, "a.mkv", "-c:v ffv1 -pix_fmt yuv420p", "mandelbrot=s=192x108:r=12:end_pts=3000,trim=duration=4")
	plan := probeRungs(t, e, original, "144p", recipe.Preparation{})
	quick, quickPeak := track(t, e, plan, media.R144, 0)
	for _, form := range media.PreparedForms {
		path, peak := track(t, e, plan, media.R144.In(form), 0)
		assert.Less(t, peak, quickPeak, form)
		assert.Greater(t, worstSSIM(t, path, original), worstSSIM(t, quick, original)-0.5, form)
	}
}

func TestPreparedNoiseKeepsToItsRungsCap(t *testing.T) {
	t.Parallel()
	e := preparingEncoder(t)
	noise := videotest.Make(t, "a.mkv", "-c:v ffv1 -pix_fmt yuv420p", "color=gray:s=256x144:r=12:d=2,geq=255*gt(random(1)\\,0.5)")
	plan := probeRungs(t, e, noise, "144p:50k", recipe.Preparation{})
	for _, form := range media.PreparedForms {
		_, peak := track(t, e, plan, media.R144.In(form), 0)
		assert.LessOrEqual(t, peak, 50_000.0, form)
	}
}

// otherMachine has no vector code in either encoder, and fills fresh memory with rubbish.
const otherMachine = `
#include <dlfcn.h>
#include <malloc.h>
#include <stdint.h>
#include <x264.h>
#define QUOTE(name) #name
#define NAME(name) QUOTE(name)
__attribute__((constructor)) static void litter(void) { mallopt(M_PERTURB, 0x5a); }
x264_t *x264_encoder_open(x264_param_t *p) {
	p->cpu = 0;
	return ((x264_t *(*)(x264_param_t *))dlsym(RTLD_NEXT, NAME(x264_encoder_open)))(p);
}
int svt_av1_enc_parse_parameter(void *config, const char *name, const char *value);
int svt_av1_enc_set_parameter(void *encoder, void *config) {
	if (svt_av1_enc_parse_parameter(config, "asm", "c")) return -1;
	return ((int (*)(void *, void *))dlsym(RTLD_NEXT, "svt_av1_enc_set_parameter"))(encoder, config);
}`

func TestPreparedBytesAreTheSameOnAnyMachineAtAnyPace(t *testing.T) {
	t.Parallel()
	e, other := preparingEncoder(t), newEncoder(t, preloaded(t, otherMachine))
	plan := probeRungs(t, e, videotest.Make(t, "a.mkv", h264, "testsrc2=s=134x74:r=12:d=2,noise=alls=5:allf=t"), "144p,240p", recipe.Preparation{})
	for _, form := range media.PreparedForms {
		low, high := media.Key{Rendition: media.R144.In(form)}, media.Key{Rendition: media.R240.In(form)}
		want := [][]byte{segment(t, e, plan, low), segment(t, e, plan, high)}
		background := encode.Pace{Width: 1, Priority: media.Prewarm}
		require.Equal(t, want, videotest.Together(t, e, plan, background, low, high), "%s from one decode", form)
		require.Equal(t, want[:1], videotest.Together(t, other, plan, encode.Pace{Width: 1}, low), "%s on another machine", form)

		task, done := videotest.Prepare(e, plan, low, 0)
		for len(done) == 0 {
			task.SetPace(encode.Pace{Width: 2})
			time.Sleep(30 * time.Millisecond)
			task.SetPace(encode.Pace{})
			time.Sleep(5 * time.Millisecond)
		}
		suspended := <-done
		require.NoError(t, suspended.Err)
		body, err := e.Join(plan, low, [][]byte{suspended.Output})
		require.NoError(t, err)
		require.Equal(t, want[0], body, "%s with suspensions", form)

		_, err = e.Join(plan, media.Key{Rendition: media.R144.In(media.SlowH264 + media.AV1 - form)}, [][]byte{suspended.Output})
		require.ErrorContains(t, err, "other frames", "one form must not pass for the other")
	}

	tall := probeRungs(t, e, videotest.Make(t, "tall.mkv", h264, "testsrc2=s=98x194:r=12:d=1,noise=alls=5:allf=t"), "144p", recipe.Preparation{})
	for _, form := range media.PreparedForms {
		key := media.Key{Rendition: media.R144.In(form)}
		variant, err := e.Variant(tall, key.Rendition)
		require.NoError(t, err)
		require.Equal(t, 194, variant.Height)
		require.Equal(t, [][]byte{segment(t, e, tall, key)}, videotest.Together(t, other, tall, encode.Pace{Width: 2}, key), "%s, tried on a strip first", form)
	}
}

func TestAnEncoderThatLacksAFormMakesTheRest(t *testing.T) {
	t.Parallel()
	plan := probeRungs(t, preparingEncoder(t), videotest.Make(t, "a.mkv", h264, picture("96:64", "6", 6)), "144p", recipe.Preparation{})
	slow, av1 := media.Key{Rendition: media.R144.In(media.SlowH264)}, media.Key{Rendition: media.R144.In(media.AV1)}
	for name, library := range map[string]string{
		"no SVT-AV1":       "int svt_av1_enc_init_handle(void *encoder, void *data, void *config) { return -1; }",
		"one that crashes": "#include <stdlib.h>\nint svt_av1_enc_init(void *encoder) { abort(); }",
		"another version": `
#include <dlfcn.h>
int svt_av1_enc_parse_parameter(void *config, const char *name, const char *value);
int svt_av1_enc_set_parameter(void *encoder, void *config) {
	svt_av1_enc_parse_parameter(config, "enable-dlf", "0");
	return ((int (*)(void *, void *))dlsym(RTLD_NEXT, "svt_av1_enc_set_parameter"))(encoder, config);
}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lacking := preloaded(t, library)
			e := newEncoder(t, lacking)
			builds, err := e.Builds(t.Context())
			require.NoError(t, err)
			require.Subset(t, builds, []string{plan.Build, plan.BuildFor(slow.Rendition)})
			require.NotContains(t, builds, plan.BuildFor(av1.Rendition))
			segment(t, e, plan, slow)
			_, err = tryPart(e, plan, av1, 0)
			require.ErrorContains(t, err, "the title needs the build "+plan.BuildFor(av1.Rendition))
			require.NotErrorIs(t, err, encode.ErrSource)
			segment(t, newEncoder(t, lacking, program(t)), plan, av1) // as with a kept encoder
		})
	}
}

// Equal ciphertext shows that the same bytes stay clear, which is what a device relies on.
func TestPreparedTracksAreEncryptedAsShakaPackagerDoes(t *testing.T) {
	t.Parallel()
	e := preparingEncoder(t)
	plan := probeRungs(t, e, videotest.Make(t, "a.mkv", h264, "testsrc2=s=128x72:r=12:d=4"), "144p", recipe.Preparation{})
	key := cenc.Key{ID: cenc.KeyID{1}, Secret: cenc.Secret{2}, IV: [16]byte{3}}
	id, secret := fmt.Sprintf("%x", key.ID[:]), fmt.Sprintf("%x", key.Secret[:])
	samples := func(file []byte) []byte { return file[strings.LastIndex(string(file), "mdat"):] }
	for _, form := range media.PreparedForms {
		head, err := e.Init(plan, media.R144.In(form))
		require.NoError(t, err)
		body := segment(t, e, plan, media.Key{Rendition: media.R144.In(form)})
		for _, scheme := range []cenc.Scheme{cenc.CBCS, cenc.CENC} {
			encrypter, err := cenc.New(scheme, key, "film", head, nil)
			require.NoError(t, err)
			read, err := encrypter.Read(body, 0)
			require.NoError(t, err)
			encrypted := make([]byte, read.Size())
			read.Encrypt(encrypted)
			require.Equal(t, samples(body), samples(videotest.Decrypt(t, slices.Concat(encrypter.Init(), encrypted), "video", id+":"+secret)))

			iv := map[cenc.Scheme][]byte{cenc.CBCS: key.IV[:], cenc.CENC: key.Secret.Derive("first IV of film")[:8]}[scheme]
			theirs := videotest.Repackage(t, slices.Concat(head, body), "video", "--enable_raw_key_encryption", "--clear_lead", "0",
				"--protection_scheme", string(scheme), "--iv", fmt.Sprintf("%x", iv), "--keys", "key_id="+id+":key="+secret)
			require.Equal(t, samples(theirs), samples(encrypted), "%s in %s", form, scheme)
		}
	}
}

// A prepared track is named by its quick rung and its form alone. If this fails, undo the change, or add a form.
func TestTitlesOfEarlierRecipesKeepTheirPreparedBytes(t *testing.T) {
	t.Parallel()
	e := preparingEncoder(t)
	for _, c := range []struct {
		version   int
		source    string
		h264, av1 string
	}{
		{2, "../ffmpeg/testdata/trimmed.mp4", "2057bf6e163670d0", "608a9d2fd0e983ef"},
		{3, "../ffmpeg/testdata/interlaced.vob", "bd559fcf9b3abe77", "8093f50041df0913"},
		{4, "../ffmpeg/testdata/pq.mkv", "d90e2ffc055d7cb3", "40fe2536f1ca45d1"},
		{7, "testdata/damaged.mov", "6ae1ddae2de7576f", "82c7e7e566ef37b2"},
		{9, "../ffmpeg/testdata/film.mp4", "e34b222205953ea1", "da9bf200ebb7fac1"},
		{9, "testdata/telecine.ts", "7f812f330f1f673c", "4f81adba3799fc9c"}, // tall enough to be tried on a strip first
	} {
		t.Run(fmt.Sprint(c.source, " in recipe ", c.version), func(t *testing.T) {
			t.Parallel()
			var titles map[string]*released
			require.NoError(t, json.Unmarshal(contents(t, fmt.Sprintf("testdata/recipe%d.json", c.version)), &titles))
			path, err := filepath.Abs(c.source)
			require.NoError(t, err)
			s, err := source.NewLibrary(source.Config{}).Examine(t.Context(), path)
			require.NoError(t, err)
			defer s.Close()
			plan := titles[c.source].Plan.Relocated(new(s.Record()))
			for form, want := range map[media.Form]string{media.SlowH264: c.h264, media.AV1: c.av1} {
				rung := plan.Ladder()[0].Rendition.In(form)
				head, err := e.Init(&plan, rung)
				require.NoError(t, err)
				assert.Equal(t, want, media.Sum(append(head, segment(t, e, &plan, media.Key{Rendition: rung})...)).String()[:16], form)
			}
		})
	}
}
