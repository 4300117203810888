package audio

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/seeded"
)

// stream is frames whose samples count from 1, with times rounded to milliseconds as in Matroska.
func stream(rate, size, start, count int64) []frame {
	frames := make([]frame, count)
	for i := range count {
		millis := math.Round(float64(start+i*size) * 1000 / float64(rate))
		frames[i].at = int64(math.Round(millis * float64(rate) / 1000))
		for k := range size {
			frames[i].pcm = binary.LittleEndian.AppendUint32(frames[i].pcm, uint32(1+i*size+k))
		}
	}
	return frames
}

// findGrid is how the import of release 0.1 chose a recipe's grid: where the longest run's frames end.
func findGrid(frames []frame, rate int64) (grid, phase int64) {
	var longest run
	for _, r := range runs(frames, rate) {
		if len(r.frames) > len(longest.frames) {
			longest = r
		}
	}
	for i := 1; i < len(longest.frames)-1; i++ {
		grid = recipe.GCD(grid, longest.frames[i].samples())
	}
	whole := max(1, grid)
	for grid = min(whole, max(1, samples(32*time.Millisecond, rate))); whole%grid != 0; {
		grid--
	}
	return grid, mod(longest.anchor, grid)
}

func TestEverySeekPlacesSamplesAlike(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		rate := rapid.SampledFrom([]int64{22_050, 44_100, 48_000, 96_000}).Draw(t, "rate")
		size := rapid.SampledFrom([]int64{512, 960, 1024, 1152, 1536, 4608}).Draw(t, "frame size")
		start := rapid.Int64Range(-rate, 3600*rate).Draw(t, "start")
		frames := stream(rate, size, start, 40)
		s := &recipe.Audio{Rate: int(rate)}
		s.Grid, s.Phase = findGrid(frames[:10], rate)

		want := place(frames, s, start+30*size, 5*size)
		require.InDelta(t, 1+30*size, binary.LittleEndian.Uint32(want), float64(rate)/1000)
		landed := rapid.IntRange(1, 28).Draw(t, "first frame")
		require.Equal(t, want, place(frames[landed:], s, start+30*size, 5*size))
	})
}

func TestLostFrameLeavesSilence(t *testing.T) {
	frames := stream(48_000, 1024, 0, 8)
	s := &recipe.Audio{Rate: 48_000, Grid: 1024}
	want := place(frames, s, 0, 8*1024)
	clear(want[3*1024*sampleBytes : 4*1024*sampleBytes])
	require.Equal(t, want, place(append(frames[:3:3], frames[4:]...), s, 0, 8*1024))
}

func TestSegmentsShareOutEveryFrame(t *testing.T) {
	plan := &media.Plan{Timescale: 60_000, FrameTicks: 1001, Frames: 5_178_721, SegmentFrames: 240} // a day
	var next int64
	for index := range plan.Segments() {
		first, count := Frames(plan, index)
		require.Equal(t, next, first)
		require.InDelta(t, plan.Time(plan.Segment(index).First).Seconds(), float64(Start(plan, index))/Rate, 0.022)
		next += count
	}
}

func FuzzSplit(f *testing.F) {
	f.Add(12, "#tb 0: 1/48000\n0, -8, -8, 2, 8, 0x0\n0, 5, 5, 1, 4, 0x0\n")
	f.Fuzz(func(t *testing.T, size int, index string) {
		pcm := make([]byte, size&0xffff)
		frames, err := split(pcm, index)
		if err != nil {
			return
		}
		var total int64
		for _, f := range frames {
			total += f.samples()
		}
		require.EqualValues(t, len(pcm), total*sampleBytes)
		require.Len(t, place(frames, &recipe.Audio{Rate: Rate, Grid: 1024}, 0, 100), 100*sampleBytes)
	})
}
