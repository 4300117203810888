package pool_test

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

const master = "-c:v libx264 -preset ultrafast -crf 12 -g 30 -pix_fmt yuv420p "

// landscape is a pan across soft texture, as in something filmed.
func landscape(width, height, rate, seconds int) string {
	return fmt.Sprintf("color=gray:size=%dx%d:rate=%d,trim=end_frame=1,noise=c0s=70,gblur=1.2,scale=2*iw:2*ih,loop=-1:1,setpts=N,"+
		"scroll=h=0.0007:v=0.0003,scale=iw/2:ih/2,trim=end_frame=%d", width, height, rate, rate*seconds)
}

// scores gives each frame's SSIM in decibels, once it is scaled to the source's size.
func scores(t *testing.T, made, source string) (all []float64) {
	log := videotest.FFmpeg(t, "-i", made, "-i", source, "-lavfi", "[0]settb=1,setpts=N[m];[1]settb=1,setpts=N[s];[m][s]scale2ref[a][b];[a][b]ssim=f=-", "-f", "null", "-")
	for _, match := range regexp.MustCompile(`\((.+)\)`).FindAllStringSubmatch(string(log), -1) {
		score, err := strconv.ParseFloat(match[1], 64)
		require.NoError(t, err)
		all = append(all, score)
	}
	require.NotEmpty(t, all)
	return all
}

func mean(scores []float64) (m float64) {
	for _, s := range scores {
		m += s / float64(len(scores))
	}
	return m
}

func recipeOf(t *testing.T, plan *media.Plan) *recipe.Recipe {
	r, err := recipe.Of(plan)
	require.NoError(t, err)
	return r
}

// parts lists a rung's parts as they come from an encoder that runs at a width.
func parts(t *testing.T, e encode.Encoder, plan *media.Plan, width int, first, end uint32) (bodies [][]byte) {
	for index := first; index < end; index++ {
		bodies = append(bodies, videotest.Together(t, e, plan, encode.Pace{Width: width, Priority: media.Lookahead}, media.Key{Index: index})...)
	}
	return bodies
}

// Recipe 2 leaps by 4.6 dB at each keyframe of this source.
func TestPictureIsSteadyAcrossParts(t *testing.T) {
	t.Parallel()
	e, source := newEncoder(t), videotest.Make(t, "a.mp4", master, landscape(480, 270, 24, 8))
	plan := probeAllRungs(t, e, source)
	require.Equal(t, 2, plan.Parts(media.Key{}))
	made, _ := track(t, e, plan, media.R360, 0)
	all := scores(t, made, source)
	for n := 1; n < len(all); n++ {
		assert.InDelta(t, all[n-1], all[n], 0.35*4.6, "frame %d", n)
	}
	assert.Greater(t, slices.Min(all), 12.0)
}

// noisy is calm but for heavy noise whenever an expression of the time holds.
func noisy(t *testing.T, options string, seconds int, when string) string {
	return videotest.Make(t, "a.mkv", options, landscape(320, 180, 15, seconds)+",noise=c0s=80:c0f=t:enable='"+when+"'")
}

func TestHardSceneChangesNoOtherAndIsEncodedOnce(t *testing.T) {
	t.Parallel()
	const seconds, lossless = 120, "-c:v libx264 -preset ultrafast -qp 0 -g 15 "
	e := newEncoder(t)
	calm := probeAllRungs(t, e, noisy(t, lossless, seconds, "0"))
	want := parts(t, e, calm, 2, 0, calm.Segments())
	for name, c := range map[string]struct {
		when string
		hard func(segment int) bool
	}{
		"where a sample would lie": {"between(t,9,13)", func(i int) bool { return i == 2 || i == 3 }},
		"too many to measure":      {"between(mod(t,12),5.5,7.9)", func(i int) bool { return i%3 == 1 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan, counted := probeAllRungs(t, e, noisy(t, lossless, seconds, c.when)), videotest.Tamper(t, program(t))
			got := parts(t, newEncoder(t, counted.Path), plan, 2, 0, plan.Segments())
			assert.Equal(t, 2*len(got), counted.Encodes(), "one for each part")
			v, err := e.Variant(plan, media.R360)
			require.NoError(t, err)
			for i := range got {
				assert.Equal(t, !c.hard(i), slices.Equal(want[i], got[i]), "whether segment %d is as it would have been", i)
				assert.LessOrEqual(t, 8*len(got[i])/4, v.Bandwidth)
			}
			assert.Less(t, v.Bandwidth, 5*media.R360.Bitrate()/2)
		})
	}
}

func TestCalmFramesBesideAHardSceneKeepTheirQuality(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	var all [2][]float64
	for i, when := range []string{"0", "gte(n,40)"} {
		source := noisy(t, "-c:v ffv1", 4, when)
		made, _ := track(t, e, probeAllRungs(t, e, source), media.R360, 0)
		all[i] = scores(t, made, source)
	}
	assert.Equal(t, all[0][:40], all[1][:40])
}

// Raw video gives no sign of where it is hard, so the import misses these scenes.
func TestUnforeseenSceneKeepsToThePeakWithTheSameBytesAtAnyWidth(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		from          float64 // until 40 s
		calm, encodes int     // lines of the 288 that have noise at other times
	}{
		"twice as hard is steered":        {36, 144, 2},
		"far harder at its end is remade": {39.8, 32, 4},
		"far harder throughout is remade": {36, 32, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, counted := newEncoder(t), videotest.Tamper(t, program(t))
			plan := probeAllRungs(t, e, videotest.Make(t, "a.avi", "-c:v rawvideo", fmt.Sprintf(
				"color=gray:size=64x288:rate=30:duration=60,noise=c0s=40:c0f=t,drawbox=y=%d:color=gray:t=fill:enable='not(between(t,%g,39.99))'", c.calm, c.from)))
			require.Empty(t, recipeOf(t, plan).Scenes)
			body := parts(t, newEncoder(t, counted.Path), plan, 1, 9, 10)[0]
			assert.LessOrEqual(t, counted.Encodes(), c.encodes)
			v, err := e.Variant(plan, media.R360)
			require.NoError(t, err)
			assert.LessOrEqual(t, 8*len(body)/4, v.Bandwidth)
			assert.Greater(t, 8*len(body)/4, v.Bandwidth/3, "it is not crushed")
			for _, width := range []int{3, media.MaxWidth} {
				assert.Equal(t, media.Sum(body), media.Sum(parts(t, newEncoder(t), plan, width, 9, 10)[0]), "at a width of %d", width)
			}
		})
	}
}

// Scaling takes this grain out of 480p, and 720p would lose it all to keep under its ceiling.
func TestNoRungIsWorseThanTheOneBelow(t *testing.T) {
	t.Parallel()
	e, source := newEncoder(t), videotest.Make(t, "a.mp4", master, "testsrc=size=1280x720:rate=24:duration=2,gblur=3,format=yuv420p,noise=c0s=14:c0f=t")
	plan, below := probeAllRungs(t, e, source), 0.0
	for _, r := range media.Ladder {
		made, _ := track(t, e, plan, r, 0)
		score := mean(scores(t, made, source))
		assert.GreaterOrEqual(t, score, below, "%s", r)
		below = score
		v, err := e.Variant(plan, r)
		require.NoError(t, err)
		assert.Less(t, v.AverageBandwidth, 3*r.Bitrate()/2, "the bitrate of %s", r)
	}
}

// scrollingCost gives wick's bits for scrolling text, over those of x264's medium preset at the same score.
// Each of ffmpeg's threads draws its own random numbers, so the page depends on the cores that it is told of.
func scrollingCost(t *testing.T, speed, cores string) float64 {
	// Strokes of random length on a plain ground stand for lines of text.
	const page = "color=size=320x180:rate=24,trim=end_frame=1,geq=lum='if(gt(random(0),0.6)*lt(mod(Y,12),5)*between(X,40,280),235,16)':cb=128:cr=128," +
		"scale=2560:1440:flags=neighbor,format=yuv444p,loop=-1:1,setpts=N,trim=end_frame=96,"
	return costOverMedium(t, videotest.Make(t, "a.mp4", master+" -cpucount "+cores, page+"scroll=v="+speed+",scale=1280:720"), media.R720)
}

// costOverMedium gives a rung's bits over those of x264's medium preset at the same score.
func costOverMedium(t *testing.T, source string, r media.Rendition) float64 {
	e := newEncoder(t)
	plan := probeAllRungs(t, e, source)
	require.InDelta(t, 24, plan.FrameRate(), 0, "scrolling is no interlacing")
	made, _ := track(t, e, plan, r, 0)
	point := func(path string) (logBytes, score float64) {
		return math.Log(float64(len(contents(t, path)))), mean(scores(t, path, source))
	}
	anchor := func(crf string) (logBytes, score float64) {
		path := written(t, "medium.mp4", nil)
		videotest.FFmpeg(t, append([]string{"-i", source}, append(strings.Fields("-preset medium -threads 1 -crf "+crf), path)...)...)
		return point(path)
	}
	bytes, score := point(made)
	fineBytes, fine := anchor("20")
	coarseBytes, coarse := anchor("32")
	return math.Exp(bytes - coarseBytes - (fineBytes-coarseBytes)*(score-coarse)/(fine-coarse))
}

const wholeLines, halfLines = "0.00278", "0.00209" // speeds of scrolling

// By half lines, recipe 2 takes 11 times the bits.
func TestScrollingTextTakesFewBits(t *testing.T) {
	t.Parallel()
	for name, speed := range map[string]string{"by whole lines": wholeLines, "by half lines": halfLines} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			assert.Less(t, scrollingCost(t, speed, "1"), 1.5)
		})
	}
}

func TestTextThatScrollsByNinthsOfALineTakesFewBits(t *testing.T) {
	t.Parallel()
	page := "color=size=160x90:rate=24,trim=end_frame=1,geq=lum='if(gt(random(0),0.6)*lt(mod(Y,12),5),235,16)':cb=128:cr=128," +
		"scale=640:3240:flags=neighbor,format=yuv444p,loop=-1:1,setpts=N,trim=end_frame=96"
	source := videotest.Make(t, "a.mp4", master+" -cpucount 1", page+",split,vstack,crop=640:3240:0:14*n,scale=640:360,setsar=1")
	assert.Less(t, costOverMedium(t, source, media.R360), 1.0)
}

// This page costs 1.55, where those of 1, 4 and 32 cores cost about 0.9.
func TestEveryPageOfScrollingTextTakesFewBits(t *testing.T) {
	t.Parallel()
	cost := scrollingCost(t, halfLines, "14")
	known.Excess(t, cost, 1.5, 1.6)
}

// Each part begins with a keyframe, which codes the whole background again.
func TestAStillCameraTakesFewBits(t *testing.T) {
	t.Parallel()
	const (
		background = "color=gray:size=480x270:rate=24,trim=end_frame=1,noise=c0s=70,gblur=1.2,loop=-1:1,setpts=N"
		passerBy   = "testsrc2=size=48x96:rate=24"
	)
	scene := background + "[back];" + passerBy + "[front];[back][front]overlay=x=2*n:y=100,trim=end_frame=192"
	cost := costOverMedium(t, videotest.Make(t, "a.mp4", master, scene), media.R360)
	known.Excess(t, cost, 1.5, 3.7)
}

func TestBlackCardsDoNotMisleadTheDeclaredAverage(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	// The cards cover the middle of each sixth of the title, where samples would fall.
	plan := probeAllRungs(t, e, videotest.Make(t, "a.mp4", h264, "testsrc2=size=320x180:rate=10:duration=96,drawbox=c=black:t=fill:enable='between(mod(t,16),7.95,11.95)'"))
	v, err := e.Variant(plan, media.R360)
	require.NoError(t, err)
	path, _ := track(t, e, plan, media.R360, 0)
	assert.InEpsilon(t, 8*len(contents(t, path))/96, v.AverageBandwidth, 0.2)
}

func TestSceneThatAMastersBytesHideMayUseItsRungsLimit(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probeAllRungs(t, e, videotest.Make(t, "a.avi", "-c:v rawvideo", "color=gray:size=320x180:rate=10:duration=60,noise=c0s=30:c0f=t:enable='between(t,36,39.99)'"))
	require.Empty(t, recipeOf(t, plan).Scenes, "the samples miss it")
	limit := media.R360.Bitrate() / 4 // of its pixels
	assert.GreaterOrEqual(t, recipeOf(t, plan).Rungs[media.R360].Peak, limit)
	assert.Greater(t, 8*len(segment(t, e, plan, media.Key{Index: 9}))/4, limit/3)
}
