package pool_test

import (
	"fmt"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
)

func TestLoudnessAllowsForTheTrebleThatAACDrops(t *testing.T) {
	t.Parallel()
	for bitrate, layout := range map[int]string{32_000: "stereo", 64_000: "stereo", 160_000: "5.1(side)"} {
		t.Run(fmt.Sprint(bitrate), func(t *testing.T) {
			t.Parallel()
			noise := "anoisesrc=color=pink:seed=1:r=48000:d=5:a=0.05,pan=" + layout + "|FL=c0|FR=c0"
			var options recipe.Options
			options.Preparation.Loudness, options.Profile.StereoBitrate = -23, bitrate
			e := newEncoder(t)
			plan, notes, err := e.ProbeWith(t.Context(), videotest.Make(t, "a.mkv", h264+"-c:a flac", picture("160:90", "10", 50), noise), options)
			require.NoError(t, err)
			for _, audio := range plan.Tracks()[len(plan.Rungs()):] {
				path, _ := track(t, e, &plan, audio.Rendition, 0)
				report, err := exec.CommandContext(t.Context(), "ffmpeg", "-i", path, "-af", "ebur128=peak=true", "-f", "null", "-").CombinedOutput()
				require.NoError(t, err)
				found := loudnessSummary.FindStringSubmatch(string(report))
				require.NotNil(t, found, string(report))
				lufs, _ := strconv.ParseFloat(found[1], 64)
				t.Log(audio.Rendition, lufs)
				require.InDelta(t, -23, lufs, 0.25, notes)
			}
		})
	}
}
