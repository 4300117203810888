package hls

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/stills"
	"github.com/wick-cluster/wick/test/seeded"
)

// breaksIn gives the second of each ad break in a media playlist, and then that of its end.
func breaksIn(t require.TestingT, playlist []byte) (marks []float64, files []string) {
	var at, target float64
	for line := range strings.Lines(string(playlist)) {
		tag, value, _ := strings.Cut(strings.TrimRight(line, ",\n"), ":")
		number, _ := strconv.ParseFloat(value, 64)
		switch {
		case tag == "#EXT-X-TARGETDURATION":
			target = number
		case tag == "#EXT-X-CUE-OUT", tag == "#EXT-X-ENDLIST":
			marks = append(marks, at)
		case tag == "#EXTINF":
			require.True(t, number > 0 && number < target+0.5, "%s under a target of %v", line, target)
			at += number
		case tag[0] != '#':
			files = append(files, tag)
		}
	}
	return marks, files
}

func drawPlanWithBreaks(t *rapid.T) *media.Plan {
	rate := rapid.SampledFrom([][3]uint32{{24000, 1001, 48}, {90000, 3600, 50}, {90000, 1500, 120}}).Draw(t, "rate")
	plan := &media.Plan{Timescale: rate[0], FrameTicks: rate[1], PartFrames: rate[2], SegmentFrames: 2 * rate[2]}
	plan.Frames = rapid.Uint32Range(1, 50_000).Draw(t, "frames")
	for _, cue := range slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.Uint32Range(0, plan.Frames-1), 1, 6, rapid.ID).Draw(t, "cues"))) {
		plan.Cues = append(plan.Cues, cue)
		if plan.CheckCues() != nil {
			plan.Cues = plan.Cues[:len(plan.Cues)-1]
		}
	}
	return plan
}

func TestEveryPlaylistHasTheSameAdBreaks(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		plan, rung := drawPlanWithBreaks(t), media.Variant{Width: 640, Height: 360, Stitchable: true}
		var want []float64
		for _, frame := range append(slices.Clone(plan.Cues), plan.Frames) {
			want = append(want, plan.Time(frame).Seconds())
		}
		tiles := stills.TilesOf(plan, rung)
		for _, playlist := range [][]byte{TimelineOf(plan, media.R360).AppendPlaylist(nil, "", ""), IFrames(stills.IFramePlan(plan, rung), nil), Sheets(tiles)} {
			marks, files := breaksIn(t, playlist)
			require.Len(t, marks, len(want))
			require.InDeltaSlice(t, want, marks, 0.002)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(files))), len(files))
		}
		entries := tiles.Entries()
		for _, e := range entries {
			require.True(t, tiles.Has(e.Sheet))
		}
		require.False(t, tiles.Has(uint32(len(entries)+tiles.Count())))
	})
}

// They were cached without any.
func TestTheStillsOfAnEarlierRecipeIgnoreAdBreaks(t *testing.T) {
	plain, rung := media.StandInPlan(time.Minute, media.StandIn{}), media.Variant{Width: 640, Height: 360}
	broken := plain
	broken.Cues = []uint32{400}
	require.Equal(t, Sheets(stills.TilesOf(&plain, rung)), Sheets(stills.TilesOf(&broken, rung)))
	require.Equal(t, IFrames(stills.IFramePlan(&plain, rung), nil), IFrames(stills.IFramePlan(&broken, rung), nil))
}
