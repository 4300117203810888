package dash

import (
	"encoding/xml"

	"github.com/wick-cluster/wick/internal/media"
)

// Each of a title's cues is an event of SCTE-35, as a break of no length, which is how a stitcher is told to insert and
// not to replace.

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
