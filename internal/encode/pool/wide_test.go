package pool_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

func TestAStartsProcessGoesOnWithItsViewerAndIsReplaced(t *testing.T) {
	t.Parallel()
	e, plain := pool.New(pool.Config{Programs: []string{program(t)}, Slots: 4}), newEncoder(t)
	t.Cleanup(func() { require.NoError(t, e.Close()) })
	// The keyframes are at 0, 9 and 18 s, so the decoder changes its threads in each direction on the way.
	plan := probe(t, plain, videotest.Make(t, "a.mp4", h264+"-g 90 -sc_threshold 0", "testsrc2=size=320x180:rate=10:duration=24"))
	hasWide := func() bool {
		wide, _ := e.Idle()
		return wide == 1
	}
	_, err := e.Builds(t.Context())
	require.NoError(t, err)
	e.Warm()
	require.Eventually(t, hasWide, time.Minute, 10*time.Millisecond)

	narrow, hurried := encode.Pace{Width: 1, Priority: media.Lookahead}, encode.Pace{Width: 4, Priority: media.Playback}
	for index, pace := range []encode.Pace{videotest.Wide, narrow, narrow, narrow, hurried, narrow} {
		key := media.Key{Rendition: media.R360, Index: uint32(index)}
		require.Equal(t, videotest.Together(t, plain, plan, narrow, key), videotest.Together(t, e, plan, pace, key), "%s", key)
		_, used := e.Idle()
		require.Equal(t, 1, used, "processes that have had to decode from a keyframe, up to %s", key)
	}
	require.Eventually(t, hasWide, time.Minute, 10*time.Millisecond)
}

// A node that restarts with real titles may warm its pool before it has tested its encoder.
func TestAPoolThatIsWarmedBeforeItsTestGetsSpares(t *testing.T) {
	t.Parallel()
	e := pool.New(pool.Config{Programs: []string{program(t)}, Slots: 4})
	t.Cleanup(func() { require.NoError(t, e.Close()) })
	e.Warm()
	_, err := e.Builds(t.Context())
	require.NoError(t, err)
	const beforeItsFirstSweep = 50 * time.Second
	require.Eventually(t, func() bool {
		wide, _ := e.Idle()
		return wide == 1
	}, beforeItsFirstSweep, 10*time.Millisecond)
}

func TestAStartDoesNotWaitForTheOneThreadThatBeganItsSegment(t *testing.T) {
	t.Parallel()
	encoder := videotest.Tamper(t, program(t))
	e := newEncoder(t, encoder.Path)
	plan := probe(t, e, videotest.Ordinary(t, 1))
	plan.Listed[0].Price = time.Minute
	want, err := tryPart(e, plan, media.Key{}, 0)
	require.NoError(t, err)

	encoder.Misbehave(videotest.Hang)
	before := encoder.Encodes()
	task, done := videotest.Prepare(e, plan, media.Key{}, 0)
	task.SetPace(encode.Pace{Width: 1, Priority: media.Lookahead})
	require.Eventually(t, func() bool { return encoder.Encodes() > before }, time.Minute, 10*time.Millisecond)

	encoder.Misbehave(videotest.Behave)
	task.SetPace(videotest.Wide)
	require.Equal(t, videotest.Result{Output: want}, <-done)
}
