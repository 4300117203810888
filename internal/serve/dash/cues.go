package dash

import (
	"encoding/xml"

	"github.com/wick-cluster/wick/internal/media"
)

// A title with cues has segments of several lengths, so its manifest lists them in a timeline. Each cue is also an
// event of SCTE-35, as a break of no length, which is how a stitcher is told to insert and not to replace.

type timeline struct {
	Runs []timelineRun `xml:"S"`
}

type timelineRun struct {
	Start    *uint64 `xml:"t,attr"`
	Duration uint64  `xml:"d,attr"`
	Repeats  int     `xml:"r,attr,omitempty"`
}

// timelineOf is in the plan's own ticks.
func timelineOf(plan *media.Plan) *timeline {
	var runs []timelineRun
	for index := range plan.Segments() {
		ticks := uint64(plan.Segment(index).Count) * uint64(plan.FrameTicks)
		if index > 0 && runs[len(runs)-1].Duration == ticks {
			runs[len(runs)-1].Repeats++
		} else {
			runs = append(runs, timelineRun{Duration: ticks})
		}
	}
	runs[0].Start = new(uint64)
	return &timeline{runs}
}

type eventStream struct {
	Scheme    string `xml:"schemeIdUri,attr"`
	Timescale uint32 `xml:"timescale,attr"`
	Event     []event
}

type event struct {
	ID       int    `xml:"id,attr"`
	Time     uint64 `xml:"presentationTime,attr"`
	Duration int    `xml:"duration,attr"`
	Splice   spliceSection
}

type spliceSection struct {
	XMLName      xml.Name `xml:"urn:scte:scte35:2013:xml SpliceInfoSection"`
	SpliceInsert spliceInsert
}

type spliceInsert struct {
	ID            int  `xml:"spliceEventId,attr"`
	OutOfNetwork  bool `xml:"outOfNetworkIndicator,attr"`
	Immediate     bool `xml:"spliceImmediateFlag,attr"`
	Program       struct{}
	BreakDuration breakDuration
}

type breakDuration struct {
	AutoReturn bool `xml:"autoReturn,attr"`
	Duration   int  `xml:"duration,attr"`
}

// cuesOf is nil for a title without any.
func cuesOf(plan *media.Plan) *eventStream {
	if len(plan.Cues) == 0 {
		return nil
	}
	stream := &eventStream{Scheme: "urn:scte:scte35:2013:xml", Timescale: plan.Timescale}
	for i, cue := range plan.Cues {
		insert := spliceInsert{ID: i + 1, OutOfNetwork: true, Immediate: true, BreakDuration: breakDuration{AutoReturn: true}}
		stream.Event = append(stream.Event, event{ID: i + 1, Time: uint64(cue) * uint64(plan.FrameTicks), Splice: spliceSection{SpliceInsert: insert}})
	}
	return stream
}
