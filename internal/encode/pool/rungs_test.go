package pool_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

// fixedGOPs has an IDR picture every 2 s at 24 frames a second, and three B-frames in a row.
const fixedGOPs = "-c:v libx264 -preset veryfast -g 48 -sc_threshold 0 -bf 3 -b_strategy 0 "

func probeLadder(t *testing.T, e *pool.Encoder, path, rungs string) (_ *media.Plan, notes string) {
	t.Helper()
	plan, said, err := e.ProbeWith(t.Context(), path, recipe.Options{Profile: profile.Profile{Rungs: rungs}})
	require.NoError(t, err)
	require.NoError(t, plan.CheckTracks())
	return &plan, strings.Join(said, "\n")
}

func namesOf(tracks []media.Track) string {
	var names []string
	for _, track := range tracks {
		names = append(names, track.Rendition.String())
	}
	return strings.Join(names, ",")
}

// pictureHashes lists a hash of each decoded picture.
func pictureHashes(t *testing.T, path string) (hashes []string) {
	listing := videotest.FFmpeg(t, "-xerror", "-i", path, "-an", "-fps_mode", "passthrough", "-f", "framemd5", "-")
	for line := range strings.Lines(string(listing)) {
		if !strings.HasPrefix(line, "#") {
			hashes = append(hashes, line[strings.LastIndex(line, " "):])
		}
	}
	return hashes
}

func TestTheSourceRungHasTheSourcesPicturesAtTheTitlesTimes(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"a.mp4": "", "a.mkv": "", "a.ts": "-slices 3", "fragments.mp4": "-movflags frag_keyframe+delay_moov", "long.mp4": "-g 96",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			source := videotest.Make(t, name, fixedGOPs+"-c:a aac "+options, picture("320:180", "24000/1001", 230), audio(48000, 10.3))
			plan, notes := probeLadder(t, e, source, "144,source")
			require.Equal(t, "144p,source", namesOf(plan.Rungs()), notes)

			path, _ := track(t, e, plan, media.RSource, 0)
			assert.Equal(t, pictureHashes(t, source), pictureHashes(t, path))
			var times []float64
			for _, frame := range videotest.Watch(t, path).Frames {
				times = append(times, frame.At)
			}
			slices.Sort(times)
			require.Len(t, times, 230)
			for n, at := range times {
				require.InDelta(t, plan.Time(uint32(n)).Seconds(), at, 1e-4)
			}
		})
	}
}

func TestASourceThatWasCutBeforeItsLastBFramesIsARung(t *testing.T) {
	t.Parallel()
	e, cut := newEncoder(t), filepath.Join(t.TempDir(), "cut.mkv")
	videotest.FFmpeg(t, "-i", videotest.Make(t, "a.mp4", fixedGOPs, picture("320:180", "24", 120)), "-frames:v", "102", "-c", "copy", cut)
	plan, notes := probeLadder(t, e, cut, "source")
	require.Equal(t, "source", namesOf(plan.Rungs()), notes)
	require.EqualValues(t, 105, plan.Frames)
	path, _ := track(t, e, plan, media.RSource, 0)
	assert.Equal(t, pictureHashes(t, cut), pictureHashes(t, path))
}

func TestASourceThatPlayersCouldNotSwitchToIsEncoded(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ options, filters, why string }{
		"GOPs of 3 s":   {options: "-g 72", why: "has none at 4s"},
		"one late IDR":  {options: "-g 999 -force_key_frames 4,8.1", why: "has none at 8s"},
		"open GOPs":     {options: "-x264-params open-gop=1", why: "has none at 4s"},
		"a lost frame":  {options: "-fps_mode passthrough", filters: ",select='not(eq(n,100))'", why: "has none at 8s"},
		"ten bits":      {options: "-pix_fmt yuv420p10le", why: "8-bit"},
		"monochrome":    {options: "-pix_fmt gray -color_range tv", why: "4:2:0"},
		"wide pixels":   {filters: ",setsar=4/3", why: "stretched"},
		"HDR":           {options: "-color_trc smpte2084", why: "colours"},
		"coded fields":  {options: "-flags +ildct", why: "interlaced"},
		"another codec": {options: "-c:v mpeg4", why: "not H.264"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := videotest.Make(t, "a.mp4", fixedGOPs+c.options, picture("320:180", "24", 230)+c.filters)
			plan, notes := probeLadder(t, newEncoder(t), source, "144,source")
			assert.Equal(t, "144p,360p", namesOf(plan.Rungs()))
			assert.Contains(t, notes, c.why)
		})
	}
}

func TestTheStandardLadderTakesTheSourceOnlyIfItsBitrateIsNear(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	atQuality := func(crf string) *media.Plan {
		return probeAllRungs(t, e, videotest.Make(t, "a.mp4", fixedGOPs+"-crf "+crf, "testsrc2=size=1920x1080:rate=24:duration=2"))
	}
	lean, rich := atQuality("32"), atQuality("18")
	assert.Equal(t, "360p,480p,720p,1080p,lite", namesOf(lean.Rungs()))
	assert.True(t, lean.Track(media.R1080).Copied)
	track(t, e, lean, media.R1080, 0)

	assert.Equal(t, "360p,480p,720p,1080p", namesOf(rich.Ladder()))
	assert.False(t, rich.Track(media.R1080).Copied)
	assert.Equal(t, "lite,source", namesOf(rich.Offered(media.LastResort)))
}

func TestARungKeepsToItsCaps(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	hard := videotest.Make(t, "a.mp4", h264, picture("426:240", "50", 330)+",noise=alls=40:allf=t:enable='gt(t,3)'")
	plan, _ := probeLadder(t, e, hard, "144:60k:12fps,240:300k:30fps")
	for r, c := range map[media.Rendition]struct{ bitrate, stride int }{media.R144: {60_000, 5}, media.R240: {300_000, 2}} {
		variant, err := e.Variant(plan, r)
		require.NoError(t, err)
		assert.LessOrEqual(t, variant.Bandwidth, c.bitrate)
		assert.InDelta(t, 50/float64(c.stride), variant.FrameRate, 0.001)

		path, _ := track(t, e, plan, r, 0)
		var wanted, shown []int
		for n := range 330 {
			if n%c.stride == 0 {
				wanted = append(wanted, n)
			}
		}
		for _, frame := range videotest.Watch(t, path).Frames {
			require.InDelta(t, float64(frame.Number)/50, frame.At, 1e-4)
			shown = append(shown, frame.Number)
		}
		assert.Equal(t, wanted, shown, r)
	}
}

func TestA2160pRungStatesALevelThatHoldsIt(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan, _ := probeLadder(t, e, videotest.Make(t, "a.mp4", h264, picture("3840:2160", "24", 3)), "2160")
	variant, err := e.Variant(plan, media.R2160)
	require.NoError(t, err)
	assert.Equal(t, "avc1.640033", variant.Codecs)
	assert.Equal(t, 2160, watch(t, e, plan, media.R2160, 0).Height)

	small, _ := probeLadder(t, e, videotest.Ordinary(t, 1), "720,1440,2160")
	assert.Equal(t, "720p", namesOf(small.Ladder()))
}

func TestTheLiteRungHasTheSameBytesByAnyWayIn(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"closed.mp4": fixedGOPs + "-g 250",
		"open.mkv":   fixedGOPs + "-g 41 -x264-params open-gop=1",
		"hevc.mp4":   "-c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=41:bframes=3:b-adapt=0",
		"mpeg2.ts":   "-c:v mpeg2video -g 15 -bf 2",
		"prores.mov": "-c:v prores_aw -profile:v 0",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan, _ := probeLadder(t, e, videotest.Make(t, name, options, picture("1920:1080", "24", 110)), "1080")
			r, n, err := recipe.OfTrack(plan, media.RLite)
			require.NoError(t, err)
			assert.True(t, r.Rungs[n].Method.Sparse)
			assert.Equal(t, strings.Contains(options, "libx26"), r.Rungs[n].Method.Unfiltered)

			for index := range plan.Segments() {
				key := media.Key{Rendition: media.RLite, Index: index}
				playingOn := videotest.Together(t, e, plan, encode.Pace{Width: 1}, key)[0]
				assert.Equal(t, media.Sum(playingOn), media.Sum(segment(t, newEncoder(t), plan, key)))
			}
			path, _ := track(t, e, plan, media.RLite, 0)
			frames := videotest.Watch(t, path).Frames
			require.Len(t, frames, 55)
			for i, frame := range frames {
				require.InDelta(t, float64(i)/12, frame.At, 1e-4)
				require.InDelta(t, float64(2*i)-1.5, frame.Number, 1.5, "it shows one of the last four pictures")
			}

			t.Log("the same process then shows every picture in an ordinary rung")
			for i, frame := range watch(t, e, plan, media.R1080, 1).Frames {
				require.Equal(t, 96+i, frame.Number)
			}
		})
	}
}

func TestTheLiteRungKeepsTheLoopFilterOfASourceThatWouldDrift(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	goesUnfiltered := func(quality string) bool {
		source := videotest.Make(t, "a.mp4", "-c:v libx264 -preset veryfast -bf 3 -b_strategy 0 "+quality, "testsrc2=size=1920x1080:rate=30:duration=2")
		plan, _ := probeLadder(t, e, source, "720")
		r, n, err := recipe.OfTrack(plan, media.RLite)
		require.NoError(t, err)
		return r.Rungs[n].Method.Unfiltered
	}
	assert.True(t, goesUnfiltered("-qp 20"))
	assert.False(t, goesUnfiltered("-qp 48 -deblock 6:6"))
}

func TestTheLiteRungOpensWithTheTitlesFirstPicture(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		options      string
		frames, kept int
	}{
		"prores.mov": {"-c:v prores_aw -profile:v 0", 102, 51}, // its second segment begins on a picture that is left out
		"h264.ts":    {fixedGOPs + "-bf 1", 47, 23},            // one GOP, in which every odd picture is a B-frame
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			source := videotest.Make(t, name, c.options, picture("1920:1080", "25", c.frames))
			trimmed := recipe.Options{Profile: profile.Profile{Rungs: "1080"}, Preparation: recipe.Preparation{Start: time.Second / 25}}
			plan, _, err := e.ProbeWith(t.Context(), source, trimmed)
			require.NoError(t, err)
			path, _ := track(t, e, &plan, media.RLite, 0)
			frames := videotest.Watch(t, path).Frames
			require.Len(t, frames, c.kept)
			for i, frame := range frames {
				require.Equal(t, max(1, 2*i), frame.Number, "it leaves out the other odd pictures")
			}
		})
	}
}

func TestTheLiteRungShowsEverySlide(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	const slides = ",select='lt(n,25)+not(mod(n,25))'" // a second of motion, and then a picture a second
	plan, _ := probeLadder(t, e, videotest.Make(t, "a.mkv", fixedGOPs+"-fps_mode passthrough", picture("1920:1080", "25", 176)+slides), "1080")
	path, _ := track(t, e, plan, media.RLite, 0)
	for _, frame := range videotest.Watch(t, path).Frames {
		if frame.At >= 1 {
			require.Equal(t, 25*int(frame.At), frame.Number, "at %g s", frame.At)
		}
	}
}

func TestACopiedRungDeclaresWhatItSends(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	const filled = "-slices 8 -b:v 2M -maxrate 2M -bufsize 2M -qmin 22 -x264-params nal-hrd=cbr"
	plan, _ := probeLadder(t, e, videotest.Make(t, "a.mkv", fixedGOPs+filled, "testsrc2=size=320x180:rate=24:duration=4"), "source")
	variant, err := e.Variant(plan, media.RSource)
	require.NoError(t, err)
	_, sent := track(t, e, plan, media.RSource, 0)
	assert.InEpsilon(t, sent, variant.AverageBandwidth, 0.05)
	furtherSlices := cenc.CENC.Overhead(24, 8) - cenc.CENC.Overhead(24, 1)
	assert.GreaterOrEqual(t, variant.Bandwidth, int(sent)+8*furtherSlices, "the peak leaves room for encryption")
}

// A part may be short because it is the title's last, or because a cue cuts a segment that has only one.
func TestGrainInAShortPartCostsNoOtherPartItsQuality(t *testing.T) {
	t.Parallel()
	const limit = 300_000
	for name, c := range map[string]struct {
		frames     int
		grainy     string
		partFrames uint32
		cues       recipe.Times
	}{
		"the second part of the last segment": {frames: 295, grainy: "gte(n,250)"},
		"a short last segment":                {frames: 245, grainy: "gte(n,200)"},
		"a last frame":                        {frames: 251, grainy: "gte(n,250)"},
		"a last segment of one part":          {frames: 260, grainy: "gte(n,200)", partFrames: 100},
		"a segment before a cue":              {frames: 400, grainy: "between(n,100,159)", partFrames: 100, cues: "6.4s"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			source := videotest.Make(t, "a.mp4", "-c:v libx264 -preset ultrafast -crf 18 -g 50",
				fmt.Sprintf("testsrc2=size=426x240:rate=25,trim=end_frame=%d,noise=alls=60:allf=t:enable='%s'", c.frames, c.grainy))
			for rungs, most := range map[string]int{"240:300k": limit, "240": 3 * media.R240.Bitrate()} {
				options := recipe.Options{Profile: profile.Profile{Rungs: rungs}, PartFrames: c.partFrames, Preparation: recipe.Preparation{Cues: c.cues}}
				plan, _, err := e.ProbeWith(t.Context(), source, options)
				require.NoError(t, err)
				variant, err := e.Variant(&plan, media.R240)
				require.NoError(t, err)
				assert.LessOrEqual(t, variant.Bandwidth, most, rungs)
				track(t, e, &plan, media.R240, 0)
				opening := segment(t, e, &plan, media.Key{Rendition: media.R240})
				assert.Greater(t, 8*len(opening)/4, limit/2, "the bitrate of the first segment of %s", rungs)
			}
		})
	}
}

func TestACapThatCannotBeMetIsRefusedWithOneThatCan(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	source := videotest.Make(t, "a.mp4", h264, picture("426:240", "60", 2))
	_, _, err := e.ProbeWith(t.Context(), source, recipe.Options{Profile: profile.Profile{Rungs: "144:40k"}})
	require.ErrorIs(t, err, encode.ErrSource)
	_, needed, found := strings.Cut(err.Error(), "it needs ")
	require.True(t, found, err)
	probeLadder(t, e, source, "144:"+needed)
}

// Both the lite rung and a seek pass over B-pictures.
func TestAMatrixThatABPictureLoadsHoldsForLaterPictures(t *testing.T) {
	t.Parallel()
	const startCode = "\x00\x00\x01"
	stream := videotest.Make(t, "a.m2v", "-c:v mpeg2video -g 250 -bf 2 -q:v 4 -sc_threshold 1000000000", "testsrc2=size=160x90:rate=25:duration=5")
	pictures := strings.SplitAfter(string(contents(t, stream)), startCode+"\x00")
	// The extension loads only the matrix for predicted blocks, with 16 + 8 in each place. It precedes the first slice.
	matrix := startCode + "\xb5\x34" + strings.Repeat("\x60", 64)
	afterSeek := func(loader int) string {
		edited := slices.Clone(pictures)
		edited[loader] = strings.Replace(edited[loader], startCode+"\x01", matrix+startCode+"\x01", 1)
		source := filepath.Join(t.TempDir(), "a.ts")
		videotest.FFmpeg(t, "-fflags", "+genpts", "-r", "25", "-i", written(t, "b.m2v", []byte(strings.Join(edited, ""))), "-c", "copy", source)
		return media.Sum(segment(t, newEncoder(t), probe(t, newEncoder(t), source), media.Key{Rendition: media.R360, Index: 1})).String()
	}
	const firstB, nextP = 3, 5
	assert.Equal(t, afterSeek(nextP), afterSeek(firstB))
}

func TestNoTwoRungsOfTheStandardLadderHaveOneSize(t *testing.T) {
	t.Parallel()
	plan := probeAllRungs(t, newEncoder(t), videotest.Make(t, "a.mp4", h264, picture("1280:720", "25", 2)))
	var heights []int
	for _, rung := range plan.Ladder() {
		heights = append(heights, recipeOf(t, plan).Rungs[rung.InRecipe()].Height)
	}
	known.Bug(t, "360, 480, 720, 720", func(t require.TestingT) { assert.Equal(t, []int{360, 480, 720}, heights) })
}

func TestTheLiteRungKeepsTheLoopFilterForASceneThatWasNotSampled(t *testing.T) {
	t.Parallel()
	scene := func(quality string) string {
		const options = "-c:v libx264 -preset veryfast -bf 3 -b_strategy 0 "
		return "file " + videotest.Make(t, "a.ts", options+quality, "testsrc2=size=1920x1080:rate=30:duration=2") + "\n"
	}
	source := filepath.Join(t.TempDir(), "a.ts")
	const drifting = "-qp 48 -deblock 6:6" // as in TestTheLiteRungKeepsTheLoopFilterOfASourceThatWouldDrift
	videotest.FFmpeg(t, "-f", "concat", "-safe", "0", "-i", written(t, "list", []byte(scene("-qp 20")+scene(drifting))), "-c", "copy", source)
	plan, _ := probeLadder(t, newEncoder(t), source, "720")
	r, n, err := recipe.OfTrack(plan, media.RLite)
	require.NoError(t, err)
	known.Bug(t, "it drifts", func(t require.TestingT) { assert.False(t, r.Rungs[n].Method.Unfiltered, "it drifts") })
}
