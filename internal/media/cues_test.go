package media_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/seeded"
)

func TestEachCueBeginsASegmentAndEveryFrameIsInOnePart(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		plan := media.Plan{Timescale: 25, FrameTicks: 1, SegmentFrames: 100}
		plan.PartFrames = rapid.SampledFrom([]uint32{50, 100}).Draw(t, "part")
		plan.Frames = rapid.Uint32Range(300, 3000).Draw(t, "frames")
		// The manual allows cues that are 10 s apart, and 10 s before the end.
		for cue := rapid.Uint32Range(50, 500).Draw(t, "first"); cue+250 <= plan.Frames; cue += rapid.Uint32Range(250, 900).Draw(t, "gap") {
			plan.Cues = append(plan.Cues, cue)
		}
		require.NoError(t, plan.CheckCues())

		var next uint32
		var marked []uint32
		for index := range plan.Segments() {
			require.Equal(t, next, plan.Segment(index).First)
			if plan.HasCue(index) {
				marked = append(marked, next)
			}
			key := media.Key{Index: index}
			require.LessOrEqual(t, plan.Parts(key), 2)
			for n := range plan.Parts(key) {
				require.Equal(t, next, plan.Part(key, n).First)
				next += plan.Part(key, n).Count
			}
			require.Equal(t, plan.Segment(index), plan.Part(media.Key{Rendition: media.Audio.Track(0), Index: index}, 0))
		}
		require.Equal(t, plan.Frames, next)
		require.True(t, slices.Equal(plan.Cues, marked))
	})
}
