package pool_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

func TestBytesNeverDependOnPace(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	path := videotest.Make(t, "a.mp4", h264+aac, "testsrc2=size=640x360:rate=30:duration=4", audio(44_100, 4))
	plan, key := probeAllRungs(t, e, path), media.Key{Rendition: media.R480}
	require.Equal(t, plan, probeAllRungs(t, newEncoder(t), path), "a second import")
	want, err := tryPart(e, plan, key, 0)
	require.NoError(t, err)

	for _, paces := range [][]encode.Pace{
		{{Width: 1}},
		{{Width: 8}, {}, {Width: 2}, {}, {Width: 8}},
		{{Width: 1, Priority: media.Prewarm}, {}, {Width: 4}},
		{{Width: 1}, {Width: 1, Priority: media.Prewarm}, {Width: 3}},
	} {
		task, done := videotest.Prepare(newEncoder(t), plan, key, 0)
		for _, pace := range paces {
			task.SetPace(pace)
			time.Sleep(100 * time.Millisecond) // any moment will do
		}
		got := <-done
		require.NoError(t, got.Err)
		require.Equal(t, media.Sum(want), media.Sum(got.Output), "%v", paces)
		require.Empty(t, done, "a second call of done")
	}
}

func TestSuspendedTaskWaitsAndCancelledTaskIsSilent(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probeAllRungs(t, e, videotest.Ordinary(t, 1))
	suspended, suspendedDone := videotest.Prepare(e, plan, media.Key{}, 0)
	suspended.SetPace(videotest.Wide)
	suspended.SetPace(encode.Pace{})
	cancelled, cancelledDone := videotest.Prepare(e, plan, media.Key{}, 0)
	cancelled.SetPace(videotest.Wide)
	cancelled.Cancel()

	segment(t, e, plan, media.Key{Rendition: media.R720}) // more work than either had
	require.Empty(t, suspendedDone)
	require.NoError(t, e.Close())
	require.Error(t, (<-suspendedDone).Err)
	require.Empty(t, cancelledDone)
}

func TestNoisyPartKeepsToThePeakBitrate(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	// Every picture of the source has the same size, so nothing leads the import to the noise.
	path := videotest.Make(t, "a.mov", "-c:v rawvideo -pix_fmt uyvy422",
		picture("192:108", "10", 1200)+",noise=alls=60:allf=t:enable='between(t,114,118)'")
	viewing := watch(t, e, probeAllRungs(t, e, path), media.R360, 28) // which holds each segment to the declared bandwidth
	for i, f := range viewing.Frames {
		require.Equal(t, 1120+i, f.Number)
	}
}

func TestJoinRefusesTheWrongParts(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probeAllRungs(t, e, videotest.Ordinary(t, 4))
	first, err := tryPart(e, plan, media.Key{}, 0)
	require.NoError(t, err)
	for _, parts := range [][][]byte{{first}, {first, first}, {first, first[:len(first)/2]}} {
		_, err := e.Join(plan, media.Key{}, parts)
		require.Error(t, err)
	}
}

func TestBytesAreTheSameAloneInSequenceAndBesideOtherRungs(t *testing.T) {
	t.Parallel()
	const moving = "testsrc2=size=960x540:rate=25:duration=9"
	for name, make := range map[string]func(*testing.T) string{
		"long GOPs":    file("a.mp4", h264+"-g 200", moving),
		"open GOPs":    file("a.mkv", hevc, "testsrc2=size=640x360:rate=25:duration=9"),
		"interlaced":   file("a.ts", "-c:v mpeg2video -q:v 4 -bf 2 -flags +ildct+ilme", "testsrc2=size=352x288:rate=50:duration=9,interlace"),
		"telecined":    file("a.mkv", h264, "testsrc2=size=352x240:rate=24000/1001:duration=9,telecine"),
		"damaged HEVC": damaged(file("a.mkv", hevc, "testsrc2=size=640x360:rate=25:duration=9")),
		"damaged":      damaged(file("a.mp4", h264, "testsrc2=size=640x360:rate=25:duration=9")),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, warming := newEncoder(t), newEncoder(t)
			plan := probeAllRungs(t, e, make(t))
			for index := range plan.Segments() {
				keys := []media.Key{{Rendition: media.R360, Index: index}, {Rendition: media.R1080, Index: index}}
				beside := videotest.Together(t, warming, plan, encode.Pace{Width: 1, Priority: media.Prewarm}, keys...)
				for i, key := range keys {
					require.Equal(t, media.Sum(segment(t, newEncoder(t), plan, key)), media.Sum(beside[i]), "%s", key)
				}
				watched := videotest.Together(t, e, plan, encode.Pace{Width: 1, Priority: media.Lookahead}, keys[1])
				require.Equal(t, media.Sum(beside[1]), media.Sum(watched[0]))
			}
		})
	}
}

func TestViewerNeverWaitsForOtherRungs(t *testing.T) {
	t.Parallel()
	encoder := videotest.Tamper(t, program(t))
	e := newEncoder(t, encoder.Path)
	plan := probeAllRungs(t, e, videotest.Ordinary(t, 1))
	want, err := tryPart(e, plan, media.Key{Rendition: media.R480}, 0)
	require.NoError(t, err)

	encoder.Misbehave(videotest.Hang)
	before := encoder.Encodes()
	warmed, warmedDone := videotest.Prepare(e, plan, media.Key{Rendition: media.R360}, 0)
	watched, watchedDone := videotest.Prepare(e, plan, media.Key{Rendition: media.R480}, 0)
	warmed.SetPace(encode.Pace{Width: 1, Priority: media.Prewarm})
	require.Eventually(t, func() bool { return encoder.Encodes() == before+2 }, time.Minute, 10*time.Millisecond, "one part takes the other along")

	encoder.Misbehave(videotest.Behave)
	watched.SetPace(videotest.Wide)
	require.Equal(t, videotest.Result{Output: want}, <-watchedDone)
	require.Empty(t, warmedDone)
}
