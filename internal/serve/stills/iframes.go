package stills

import (
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// IFramePlan is a title's timeline with one of a rung's I-frames, in a file of its own, for each segment.
func IFramePlan(plan *media.Plan, rung media.Variant) *media.Plan {
	return &media.Plan{
		Timescale: plan.Timescale, FrameTicks: plan.FrameTicks, Frames: plan.Frames, SegmentFrames: plan.PartFrames,
		Cues: breaksOf(plan, rung),
	}
}

// breaksOf gives the ad breaks at which a rung's lists of stills begin an entry. An earlier recipe's are cached without.
func breaksOf(plan *media.Plan, rung media.Variant) []uint32 {
	if !rung.Stitchable {
		return nil
	}
	return plan.Cues
}

// IFrameBandwidth is the peak that a rung's I-frames keep to.
func IFrameBandwidth(rung media.Variant) int {
	if rung.IFramePeak > 0 {
		return rung.IFramePeak
	}
	return recipe.MostIFramePeak(rung.Bandwidth)
}

// iFrameBytes is the most that the picture of one segment of an IFramePlan may take.
func iFrameBytes(plan *media.Plan, rung media.Variant, index uint32) int {
	lasts, last := plan.Time(plan.Segment(index).Count), plan.Segments()-1
	switch {
	case rung.IFramePeak == 0:
		lasts = plan.Time(plan.SegmentFrames)
	case index+1 >= last && plan.CountsWithPrevious(last): // the two share their time
		lasts = plan.Time(plan.Frames-plan.Segment(last-1).First) / 2
	case last == 0:
		lasts = max(lasts, time.Second) // or the boxes would leave no room
	}
	return recipe.IFrameBytes(IFrameBandwidth(rung), lasts)
}
