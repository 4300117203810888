package dash_test

import (
	"testing"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/dash"
	"github.com/wick-cluster/wick/internal/serve/offer/offertest"
)

// The work is counted in allocations.
func TestTracksWithOneTimelineShareItsWork(t *testing.T) {
	work := func(subtitles int) float64 {
		plan := offertest.Film([]media.Track{{}}, make([]media.Track, subtitles))
		plan.Frames, plan.Cues = 5000*plan.SegmentFrames, []uint32{1000}
		o := offerOf(t, plan)
		return testing.AllocsPerRun(1, func() { dash.Manifest(o) })
	}
	known.Excess(t, work(64)/work(1), 2, 20)
}
