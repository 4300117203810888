package dash

import (
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

type timeline struct {
	Runs []timelineRun `xml:"S"`
}

type timelineRun struct {
	Start    *uint64 `xml:"t,attr"`
	Duration uint64  `xml:"d,attr"`
	Repeats  int     `xml:"r,attr,omitempty"`
}

// timed gives a template with a track's times: one duration, from which segments may stray by half, or else a timeline.
// A player takes a timeline as exact, so that has the times in the track's own segments.
func timed(o offer.Offer, t offer.Track) template {
	plan := o.Plan
	scale, own, ticks := uint64(plan.Timescale), uint64(t.Timescale), uint64(plan.SegmentFrames)*uint64(plan.FrameTicks)
	switch {
	case len(plan.Cues) == 0 && ticks*own%scale == 0:
		return template{Timescale: own, Duration: ticks * own / scale}
	case o.Exact:
		return template{Timescale: own, SegmentTimeline: timelineOf(plan, t.Variant)}
	case len(plan.Cues) == 0:
		return template{Timescale: scale, Duration: ticks}
	}
	return template{Timescale: scale, SegmentTimeline: timelineOf(plan, media.Variant{Timescale: plan.Timescale})}
}

func timelineOf(plan *media.Plan, track media.Variant) *timeline {
	var runs []timelineRun
	for index := range plan.Segments() {
		start, end := ticksOf(plan, track, index)
		switch {
		case index == 0:
			runs = append(runs, timelineRun{Start: &start, Duration: end - start})
		case runs[len(runs)-1].Duration == end-start:
			runs[len(runs)-1].Repeats++
		default:
			runs = append(runs, timelineRun{Duration: end - start})
		}
	}
	return &timeline{runs}
}

// ticksOf is when a track's segment starts and ends, in its own timescale.
func ticksOf(plan *media.Plan, track media.Variant, index uint32) (start, end uint64) {
	at := func(frame uint32) uint64 {
		return uint64(frame) * uint64(plan.FrameTicks) * uint64(track.Timescale) / uint64(plan.Timescale)
	}
	span, grid := plan.Segment(index), track.Grid
	if grid.Frame == 0 {
		return at(span.First), at(span.First + span.Count)
	}
	first, count := recipe.FramesStartingIn(plan, index, grid.Frame, grid.Phase)
	start, end = uint64(grid.Phase+first*grid.Frame), uint64(grid.Phase+(first+count)*grid.Frame)
	if grid.Flush && index == plan.Segments()-1 {
		end = min(max(end-uint64(grid.Frame)+1, at(plan.Frames)), end)
	}
	return start, end
}
