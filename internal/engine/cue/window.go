package cue

import (
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Both headers say that the cues' clock is the video's. But hls.js takes two zeros to mean that it need not wait for
// that clock, and after a stitched advertisement it then shows cues late by the time of the break.
const (
	header           = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000\n\n"
	stitchableHeader = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:90000,LOCAL:00:00:01.000\n\n"
)

// Window is the time of one segment.
type Window struct {
	From, To time.Duration

	stitchable bool
	// No cue of a stitchable window shows outside these, which are the ad breaks around it. Zero is no bound.
	earliest, latest time.Duration
}

// WindowOf gives that of a plan's segment. A stitchable one stays right when advertisements go into the plan's breaks.
func WindowOf(plan *media.Plan, index uint32, stitchable bool) Window {
	span := plan.Segment(index)
	w := Window{From: plan.Time(span.First), To: plan.Time(span.First + span.Count), stitchable: stitchable}
	if !stitchable {
		return w
	}
	for _, frame := range plan.Cues {
		if frame > span.First {
			w.latest = plan.Time(frame)
			break
		}
		w.earliest = plan.Time(frame)
	}
	return w
}

func (w Window) header() string {
	if w.stitchable {
		return stitchableHeader
	}
	return header
}

// bound gives a cue's times as a segment states them.
func (w Window) bound(c Cue) (start, end time.Duration) {
	if w.latest > 0 {
		c.End = min(c.End, w.latest)
	}
	return max(w.earliest, c.Start).Round(time.Millisecond), c.End.Round(time.Millisecond)
}
