package pool_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

// moments draws a bar that moves on by one of 22 places for each picture, below a scene that scrolls.
func moments(name, rate string, count int) string {
	return fmt.Sprintf("testsrc2=size=352x240:rate=%[2]s,trim=end_frame=%[3]d,scroll=h=0.004,pad=352:288[%[1]s0];color=white:size=16x32:rate=%[2]s[%[1]s1];"+
		"[%[1]s0][%[1]s1]overlay=y=248:x='16*mod(round(t*%[2]s),22)':shortest=1", name, rate, count)
}

// movesOf counts the moments that a title shows. It fails if the bar ever skips a place or goes back, except between scenes.
func movesOf(t *testing.T, path string, scenes, first int) (moves int) {
	rows := videotest.FFmpeg(t, "-i", path, "-vf", "crop=iw:16:0:256,scale=22:1:flags=area", "-fps_mode", "passthrough", "-pix_fmt", "gray", "-f", "rawvideo", "-")
	last, jumps := first-1, 0
	for row := range slices.Chunk(rows, 22) {
		place := slices.Index(row, slices.Max(row))
		if place != last {
			moves++
		}
		if place != last && place != (last+1)%22 {
			jumps++
		}
		last = place
	}
	assert.LessOrEqual(t, jumps, 2*(scenes-1), "moments that are lost or out of order")
	return moves
}

func TestNoSceneLosesItsMotionToTheCadenceOfTheRest(t *testing.T) {
	t.Parallel()
	const (
		ntsc   = "-r 30000/1001 " + broadcastVideo + "-g 15 "
		marked = ntsc + fields + "-top 1"
		join   = "[a][b][c]concat=3,setpts=N*1001/30000/TB"
	)
	film := func(name string, frames int) string {
		return moments(name, "24000/1001", frames) + ",telecine[" + name + "];"
	}
	video := func(name string, count int, order string) string {
		return moments(name, "60000/1001", count) + ",tinterlace=interleave_" + order + "[" + name + "];"
	}
	whole := func(name string, frames int) string { return moments(name, "30000/1001", frames) + "[" + name + "];" }
	for name, c := range map[string]struct {
		options, graph string
		moments        int
		rate           float64
	}{
		"only film, edited":                {marked, film("a", 96) + film("b", 50) + film("c", 96) + join, 242, 23.976},
		"a second of video in film":        {marked, film("a", 132) + video("b", 60, "top") + film("c", 120) + join, 312, 59.94},
		"the same, marked as progressive":  {ntsc, film("a", 132) + video("b", 60, "top") + film("c", 120) + join, 312, 59.94},
		"a second of 30p in film":          {marked, film("a", 132) + whole("b", 30) + film("c", 120) + join, 282, 59.94},
		"a scene in the other field order": {marked, video("a", 110, "top") + video("b", 110, "bottom") + video("c", 110, "top") + join, 330, 59.94},
		"unmarked video in 30p":            {ntsc, whole("a", 66) + video("b", 110, "top") + whole("c", 66) + join, 242, 59.94},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probeAllRungs(t, e, videotest.Make(t, "a.mkv", c.options, c.graph))
			require.InDelta(t, c.rate, plan.FrameRate(), 0.01)
			path, _ := track(t, e, plan, media.R360, 0)
			assert.InDelta(t, c.moments, movesOf(t, path, 3, 0), 3)
		})
	}
}

// A deinterlacer would blur the fine lines of a scene that moves.
func TestFilmBesideVideoIsShownInWholeFrames(t *testing.T) {
	t.Parallel()
	const scene = "nullsrc=size=352x288:rate=%s,trim=end_frame=%d,format=yuv420p,geq=lum='128+60*sin((X+5*N)/4)+30*sin(Y*1.9+N)':cb=128:cr=128"
	film := fmt.Sprintf(scene, "24000/1001", 96)
	e := newEncoder(t)
	plan := probeAllRungs(t, e, videotest.Make(t, "a.mkv", "-c:v ffv1 -r 30000/1001",
		film+",telecine[a];"+moments("b", "60000/1001", 60)+",tinterlace=interleave_top[b];[a][b]concat,setpts=N*1001/30000/TB,setfield=tff"))
	require.InDelta(t, 59.94, plan.FrameRate(), 0.01)
	path, _ := track(t, e, plan, media.R1080, 0)
	const size = 352 * 288
	luma := func(input ...string) [][]byte {
		return slices.Collect(slices.Chunk(videotest.FFmpeg(t, append(input, "-vf", "extractplanes=y", "-f", "rawvideo", "-")...), size))
	}
	originals, shown := luma("-f", "lavfi", "-i", film), luma("-i", path)
	for field := 2; field < 236; field++ {
		original := originals[field/5*2+min(1, field%5/2)]
		squares := 0
		for i, sample := range shown[field] {
			d := int(sample) - int(original[i])
			squares += d * d
		}
		require.Less(t, squares/size, 16, "field %d", field)
	}
}

// Transfers to PAL often put the two fields of a frame into different pictures, so that every picture has combs.
func TestFilmWhoseFieldsAreShiftedIsShownWithoutCombs(t *testing.T) {
	t.Parallel()
	for _, delayed := range []string{"t", "b"} {
		t.Run(delayed, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probeAllRungs(t, e, videotest.Make(t, "a.mkv", "-c:v ffv1", moments("a", "25", 25)+",phase="+delayed))
			path, _ := track(t, e, plan, media.R360, 0)
			// A bar with combs lies in two places, at half of its brightness.
			rows := videotest.FFmpeg(t, "-i", path, "-vf", "crop=iw:16:0:256,scale=22:1:flags=area", "-pix_fmt", "gray", "-f", "rawvideo", "-")
			for row := range slices.Chunk(rows, 22) {
				require.Greater(t, slices.Max(row), byte(200))
			}
			assert.InDelta(t, 25, movesOf(t, path, 1, 0), 1)
		})
	}
}

func TestAMomentOfVideoInSoftTelecineKeepsItsFields(t *testing.T) {
	t.Parallel()
	const code = "-r 30000/1001 -c:v mpeg2video -q:v 2 -bf 0 -g 12 -seq_disp_ext never " + fields + "-top 1"
	film := contents(t, videotest.Make(t, "a.m2v", code, moments("a", "30000/1001", 88)))
	// Each picture's coding extension has its flags: top field first, repeat the first field, and progressive.
	n := 0
	for _, extension := range bytes.Split(film, []byte("\x00\x00\x01\xb5"))[1:] {
		if extension[0]>>4 == 8 {
			extension[3] = extension[3]&^0x82 | []byte{0x80, 0x82, 0x00, 0x02}[n%4]
			extension[4] |= 0x80
			n++
		}
	}
	video := contents(t, videotest.Make(t, "b.m2v", code, moments("b", "60000/1001", 22)+",tinterlace=interleave_top"))
	e := newEncoder(t)
	plan := probeAllRungs(t, e, remuxed(text("c.m2v", string(slices.Concat(film, video, film))), "-fflags +genpts", "d.ts", "")(t))
	require.InDelta(t, 59.94, plan.FrameRate(), 0.01)
	path, _ := track(t, e, plan, media.R360, 0)
	assert.InDelta(t, 198, movesOf(t, path, 3, 0), 3)
}

func TestAnInterlacedClipInProgressiveH264KeepsItsFields(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probeAllRungs(t, e, endingIn(fields+"-top 1", "50", ",tinterlace=interleave_top")(t))
	require.InDelta(t, 50, plan.FrameRate(), 0)
	path, _ := track(t, e, plan, media.R360, plan.Segments()-1)
	assert.InDelta(t, 24, movesOf(t, path, 2, 0), 1)
}

func TestAShortSceneOfUnmarkedVideoKeepsItsFields(t *testing.T) {
	t.Parallel()
	plan := probeAllRungs(t, newEncoder(t), videotest.Make(t, "a.ts", broadcastVideo+"-g 25",
		"color=size=352x288:rate=25:duration=24[a];"+moments("b", "50", 24)+",tinterlace=interleave_top,setfield=prog,setsar=1[b];[a][b]concat"))
	assert.InDelta(t, 50, plan.FrameRate(), 0)
}

// longWithUnmarkedVideo has a second of it, between two stretches that are too long to search.
func longWithUnmarkedVideo(t *testing.T, rest string) string {
	t.Helper()
	video := moments("b", "50", 48) + ",tinterlace=interleave_top,setfield=prog,setsar=1[b];"
	return videotest.Make(t, "a.ts", broadcastVideo+"-g 25",
		"color=gray:size=352x288:rate=25:duration=61"+rest+"[a];"+video+"color=gray:size=352x288:rate=25:duration=40"+rest+"[c];[a][b][c]concat=3")
}

func TestAShortSceneOfUnmarkedVideoIsFoundInALongTitleByItsBytes(t *testing.T) {
	t.Parallel()
	plan := probeAllRungs(t, newEncoder(t), longWithUnmarkedVideo(t, ""))
	assert.InDelta(t, 50, plan.FrameRate(), 0)
}

func TestAShortSceneOfUnmarkedVideoIsFoundAmongHeavierScenes(t *testing.T) {
	t.Parallel()
	plan := probeAllRungs(t, newEncoder(t), longWithUnmarkedVideo(t, ",noise=alls=30:allf=t"))
	assert.InDelta(t, 50, plan.FrameRate(), 0)
}

func TestAShortSceneOfUnmarkedVideoIsFoundThoughNoBytesBetrayIt(t *testing.T) {
	t.Parallel()
	onlyKeyframes := filepath.Join(t.TempDir(), "a.ts")
	videotest.FFmpeg(t, "-i", longWithUnmarkedVideo(t, ""), "-vf", "tpad=start_duration=60", "-q:v", "2", "-g", "1", onlyKeyframes)
	plan := probe(t, newEncoder(t), onlyKeyframes)
	known.Bug(t, "between 50 and 25", func(t require.TestingT) { assert.InDelta(t, 50, plan.FrameRate(), 0) })
}

func TestTelecineKeepsEveryFrameWhereverItsTitleStarts(t *testing.T) {
	t.Parallel()
	const frames, frameTime = 144, 1001 * time.Second / 24000
	e := newEncoder(t)
	film := videotest.Make(t, "a.mkv", "-r 30000/1001 "+broadcastVideo+"-g 15 "+fields+"-top 1", moments("a", "24000/1001", frames)+",telecine")
	shown := func(source string, start time.Duration) int {
		plan, _ := probePrepared(t, e, source, recipe.Preparation{Start: start})
		require.InDelta(t, 23.976, plan.FrameRate(), 0.01)
		path, _ := track(t, e, plan, media.R360, 0)
		return movesOf(t, path, 1, int(start.Round(frameTime)/frameTime))
	}
	for skipped := 9; skipped <= 11; skipped++ {
		assert.Equal(t, frames-skipped, shown(film, time.Duration(skipped)*frameTime), "with %d frames trimmed off", skipped)
	}
	led := filepath.Join(t.TempDir(), "led.mkv")
	videotest.FFmpeg(t, "-itsoffset", "0.25", "-i", film, "-f", "lavfi", "-i", audio(48000, 6), "-c:v", "copy", "-c:a", "flac", led)
	assert.Equal(t, frames, shown(led, 0), "with audio that begins six frames early")
}
