package pool_test

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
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

func TestALoudnessThatNeedsTheLimiterIsMetOrRefused(t *testing.T) {
	t.Parallel()
	const cymbals = "aevalsrc='0.5*exp(-30*mod(t,0.5))*(2*random(0)-1)+0.05*sin(1400*t)':s=48000:d=4"
	for _, bitrate := range []int{32_000, 160_000} {
		t.Run(fmt.Sprint(bitrate), func(t *testing.T) {
			t.Parallel()
			e, source := newEncoder(t), videotest.Make(t, "a.mkv", h264+"-c:a flac -ac 2", picture("160:90", "10", 40), cymbals)
			options := lowestRung
			options.Preparation.Loudness, options.Profile.StereoBitrate = -5, bitrate
			_, _, err := e.ProbeWith(t.Context(), source, options)
			require.ErrorIs(t, err, encode.ErrSource)
			_, advice, _ := strings.Cut(err.Error(), "ask for ")
			loudest, err := strconv.ParseFloat(strings.TrimSuffix(advice, " or less"), 64)
			require.NoError(t, err)

			for _, target := range []float64{loudest, -16} {
				options.Preparation.Loudness = target
				plan, notes, err := e.ProbeWith(t.Context(), source, options)
				require.NoError(t, err)
				path, _ := track(t, e, &plan, media.Audio.Track(0), 0)
				report, err := exec.CommandContext(t.Context(), "ffmpeg", "-i", path, "-af", "ebur128=peak=sample", "-f", "null", "-").CombinedOutput()
				require.NoError(t, err)
				found := loudnessSummary.FindStringSubmatch(string(report))
				require.NotNil(t, found, string(report))
				lufs, _ := strconv.ParseFloat(found[1], 64)
				peak, _ := strconv.ParseFloat(found[2], 64)
				assert.InDelta(t, target, lufs, 1, notes)
				assert.Negative(t, peak, "at %g LUFS", target)
			}
		})
	}
}
