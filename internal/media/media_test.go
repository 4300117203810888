package media

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPartsTileATitle(t *testing.T) {
	ntsc := Plan{Timescale: 24_000, FrameTicks: 1001, SegmentFrames: 96, PartFrames: 96}
	for _, plan := range []Plan{StandInPlan(time.Second, StandIn{}), ntsc} {
		for plan.Frames = 1; plan.Frames < 400; plan.Frames++ {
			next := uint32(0)
			for index := range plan.Segments() {
				whole := plan.Segment(index)
				require.Equal(t, next, whole.First)
				require.Contains(t, []int{1, 2}, plan.Parts(Key{Index: index}))
				for part := range plan.Parts(Key{Index: index}) {
					span := plan.Part(Key{Index: index}, part)
					require.Equal(t, next, span.First)
					require.Positive(t, span.Count)
					next += span.Count
				}
				require.Equal(t, whole.First+whole.Count, next)
			}
			require.Equal(t, plan.Frames, next)
		}
	}
}

func TestStandInPlanRoundsToWholeFrames(t *testing.T) {
	for length, want := range map[time.Duration][2]uint32{
		time.Millisecond:           {1, 1},
		12 * time.Second:           {360, 3},
		12010 * time.Millisecond:   {360, 3},
		12020 * time.Millisecond:   {361, 4},
		5412500 * time.Millisecond: {162_375, 1354},
	} {
		plan := StandInPlan(length, StandIn{})
		assert.Equal(t, want, [2]uint32{plan.Frames, plan.Segments()}, length)
	}
}

func TestLongTitlesKeepExactTime(t *testing.T) {
	plan := StandInPlan(1000*time.Hour, StandIn{})
	assert.Equal(t, 1000*time.Hour, plan.Length())
	ntsc := Plan{Timescale: 24_000, FrameTicks: 1001}
	assert.Equal(t, 12012*time.Millisecond, ntsc.Time(288))
}

func TestThePriceListIsFixed(t *testing.T) {
	plan := StandInPlan(5*time.Second, StandIn{})
	var mix float64
	for name, price := range map[string]time.Duration{"360p": 500, "480p": 700, "720p": 1200, "1080p": 2000} {
		r, err := ParseRendition(name)
		require.NoError(t, err)
		price *= time.Millisecond
		assert.Equal(t, name, r.String())
		assert.Equal(t, price, plan.Price(r, plan.Segment(0)))
		assert.Equal(t, price/2, plan.Price(r, plan.Part(Key{Rendition: r}, 1)))
		assert.Equal(t, price/4, plan.Price(r, plan.Segment(1)), "a short segment costs in proportion")
		mix += r.Share() * price.Seconds()
	}
	assert.InDelta(t, 1.375, mix, 1e-9)
	assert.Equal(t, time.Second, TimeAt(time.Second, 1))
	assert.Equal(t, 300*time.Millisecond, TimeAt(time.Second, MaxWidth))
}

func TestNames(t *testing.T) {
	_, err := ParseRendition("720")
	require.ErrorContains(t, err, "not a rendition")
	assert.False(t, Rendition(len(rungs)).Valid())
	assert.Equal(t, "film/720p/9", Key{Title: "film", Rendition: R720}.At(9).String())
	assert.Equal(t, "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad", Sum([]byte("abc")).String())
}
