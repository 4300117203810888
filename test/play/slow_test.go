//go:build linux

package play_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

const slowFrames = 4 * 24

// slowFilm has one segment, whose encode takes 5 s.
func slowFilm(t *testing.T) (*rig.Cluster, string) {
	encoder := videotest.Tamper(t, rig.Encoder(t))
	c := rig.Up(t, rig.Options{Slots: 8, Flags: []string{"--public", "--encoder", encoder.Path}, Catalog: "id,source\nfilm," + rig.Clip(t, "320x180", 4) + "\n"})
	encoder.Misbehave(videotest.ToilLong)
	return c, c.Nodes[0].URL + "/titles/film/"
}

func TestPlayersGetThroughAStartThatIsRefusedForItsSlowEncode(t *testing.T) {
	t.Parallel()
	for _, way := range ways {
		t.Run(way[0]+" "+way[1], func(t *testing.T) {
			rig.Parallel(t)
			c, title := slowFilm(t)
			require.GreaterOrEqual(t, inBrowser[int](t, 0, "viewings.js", "waitForOpening", way[0], title+way[1]), slowFrames)
			require.Positive(t, c.Metric(`wick_origin_refusals_total{reason="encoding"}`)+c.Metric(`wick_origin_refusals_total{reason="timeout"}`))
		})
	}
}

func TestFFmpegLosesNoOpeningToASlowEncode(t *testing.T) {
	rig.Parallel(t)
	_, title := slowFilm(t)
	frames, complaints := rig.Run(t, need.Program(t, "ffmpeg"), "-v", "warning", "-user_agent", "another player", "-i", title+"360p/index.m3u8", "-fps_mode", "passthrough", "-f", "framecrc", "-")
	require.Empty(t, complaints)
	require.Equal(t, slowFrames, strings.Count(frames, "\n0,"))
}
