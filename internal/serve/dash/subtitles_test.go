package dash_test

import (
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/dash"
)

var minute = media.StandInPlan(time.Minute, media.StandIn{})

func TestBoxedSubtitlesAreTheSameFromAnyOffset(t *testing.T) {
	a, b := fmp4.Cue{Payload: "One\nTwo"}, fmp4.Cue{Settings: "line:0", Payload: "Three"}
	boxed, err := dash.BoxSubtitles(&minute, 1, []byte("WEBVTT\n\n00:00:03.000 --> 00:00:06.000\nOne\nTwo\n\n00:00:05.000 --> 00:00:07.500 line:0\nThree\n\n"))
	require.NoError(t, err)
	require.NoError(t, iotest.TestReader(boxed, fmp4.Fragment(2, fmp4.Run{Track: fmp4.CuesTrack, Start: 4000, Samples: []fmp4.Sample{
		fmp4.CuesSample(1000, []fmp4.Cue{a}), fmp4.CuesSample(1000, []fmp4.Cue{a, b}), fmp4.CuesSample(1500, []fmp4.Cue{b}), fmp4.CuesSample(500, nil),
	}})))
}

func TestOverlappingCuesTakeLittleMemory(t *testing.T) {
	text := []byte("WEBVTT\n\n")
	for n := range 3000 {
		text = fmt.Appendf(text, "00:00:%02d.%03d --> 00:00:04.000\n%s\n\n", n/1000, n%1000, strings.Repeat("x", 48))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	boxed, err := dash.BoxSubtitles(&minute, 0, text)
	require.NoError(t, err)
	size, err := io.Copy(io.Discard, boxed)
	require.NoError(t, err)
	runtime.ReadMemStats(&after)
	require.Greater(t, size, int64(250<<20))
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8<<20))
}
