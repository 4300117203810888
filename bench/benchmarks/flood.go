//go:build linux

package main

import (
	"fmt"
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// watchersLoad is the share of the slots that those who are watching want before a flood.
const watchersLoad = 0.5

// flood is the hardest case for admission: more than a buffer of every title is saved, so a newcomer's first requests
// say nothing of what it will cost. Everybody wants 1080p and stays.
func flood(o *setup) {
	o.flood, o.opened, o.Impatient, o.mix = 3, true, impatientShare, []float64{0, 0, 0, 1}
	o.opening, o.evenly = 10, true
	o.Viewers, o.Load, o.Fold, o.titles = 0, 0, 0, 0
	o.Session, o.Ramp, o.FloodOver, o.Duration = 24*time.Hour, 45*time.Second, time.Second, 4*time.Minute // well past the saved part
	o.goals = []goal{everyOpeningWasSaved, noneLate("admitted start", isStart), watchersStallLittle, no503ToWatchers, everyWaitBounded}
	o.derive = func(o *setup) {
		viewersAFullLoad := float64(o.nodes*o.slots) / o.slotsAViewer()
		o.Flood = int(math.Round(o.flood * viewersAFullLoad))
		if o.Viewers == 0 {
			o.Viewers = watchersLoad * viewersAFullLoad
		}
		if o.titles == 0 {
			o.titles = o.Flood + int(o.Viewers)
		}
	}
}

// slotsAViewer is what a viewer of an unsaved title takes, at list price.
func (o *setup) slotsAViewer() (slots float64) {
	for _, r := range media.Ladder {
		slots += o.Mix[r] / total(o.Mix[:]) * r.Price().Seconds() / media.SegmentLength.Seconds()
	}
	return slots
}

func watchersStallLittle(rec *record.Record) (what, got string, met bool) {
	watchers, newcomers := rec.Viewing[record.WarmViewer], rec.Viewing[record.Crowd]
	watchers.Add(rec.Viewing[record.ColdViewer])
	stalls := func(v record.Viewing) float64 { return 100 * v.Stalled.Seconds() / max(1, v.Watched.Seconds()) }
	return "those who were watching stall under 0.1%",
		fmt.Sprintf("%.3f%% of %.0f s; the newcomers stalled for %.3f%% of %.0f s", stalls(watchers), watchers.Watched.Seconds(), stalls(newcomers), newcomers.Watched.Seconds()),
		watchers.Watched > 0 && stalls(watchers) < 0.1
}
