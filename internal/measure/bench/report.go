package bench

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
)

// Report is the figures of a run's window. docs/cluster/bench.md defines them.
type Report struct {
	Version int `json:"version"`

	Seed           uint64  `json:"seed"`
	Nodes          int     `json:"nodes"`
	LiveSlots      float64 `json:"live_slots"`
	Titles         int     `json:"titles"`
	Head           int     `json:"head"`
	Fold           int     `json:"fold"`
	RampSeconds    float64 `json:"ramp_s"`
	Seconds        float64 `json:"duration_s"`
	SessionSeconds float64 `json:"session_s"`
	BufferSeconds  float64 `json:"buffer_s"`
	Players        string  `json:"players"`

	Viewers          float64 `json:"viewers"`
	ColdViewers      float64 `json:"cold_viewers"`
	ColdViewersASlot float64 `json:"cold_viewers_a_slot"`
	OfferedLoad      float64 `json:"offered_load"`
	FetchedLoad      float64 `json:"fetched_load"`

	Starts
	Waits *Waits `json:"waits"` // nil for a record that did not keep them

	Quality Quality `json:"quality"`
	Course  Course  `json:"course"`
	Groups  Groups  `json:"clients,omitempty"`

	ColdStallRatio float64 `json:"cold_stall_ratio"`
	StallRatio     float64 `json:"stall_ratio"`
	Stalls         int64   `json:"stalls"`
	LaterReady     float64 `json:"later_ready"`
	// StrictStallRatio makes no allowance for a start in mid-segment.
	StrictStallRatio   float64 `json:"strict_stall_ratio"`
	FetchedOverWatched float64 `json:"fetched_over_watched"`
	// These are the shares of the play time that came from the standby rungs.
	LiteShare   float64 `json:"lite_share"`
	SourceShare float64 `json:"source_share"`

	// These are nil without the nodes' metrics.
	Work        *Work        `json:"work"`
	Coordinator *Coordinator `json:"coordinator"`

	Elections   int    `json:"elections"`
	SaveGap     Millis `json:"save_gap_ms"`
	DispatchGap Millis `json:"dispatch_gap_ms"`
	PeakLeases  int    `json:"peak_leases"`
	Faults      int    `json:"faults"`

	Generator Generator `json:"generator"`
	Warnings  []string  `json:"warnings"`
}

// Generator is the load generator's account of itself, over all shards.
type Generator struct {
	Requests int64   `json:"requests"`
	Moves    int64   `json:"moves"`
	Cores    float64 `json:"cores"`
	LateP99  Millis  `json:"late_p99_ms"`
	LateMax  Millis  `json:"late_max_ms"`
}

// Past this lateness, the load was not the script's.
const tooLate Millis = 50

// Summarize works out the figures of a merged record.
func Summarize(r *record.Record) *Report {
	run := &r.Run
	window := (run.Window.To - run.Window.From).Seconds()
	rep := &Report{
		Version: 1, Seed: run.Seed, Nodes: len(run.Nodes), Titles: run.Titles, Head: run.Head, Fold: run.Fold,
		RampSeconds: run.Window.From.Seconds(), Seconds: window, SessionSeconds: run.Session.Seconds(), BufferSeconds: run.Buffer.Seconds(),
		Starts: SummarizeStarts(r), Faults: len(r.Faults), Elections: elections(r), Warnings: []string{},
		Players: cmp.Or(run.Players, string(Fixed)), Quality: QualityIn(r, run.Window), Course: courseOf(r),
		Waits: WaitsIn(r, run.Window), Coordinator: CoordinatorIn(r, run.Window), Groups: groupsOf(r),
	}
	var all record.Viewing
	for _, v := range r.Viewing {
		all.Add(v)
	}
	cold := r.Viewing[record.ColdViewer]
	rep.Viewers, rep.ColdViewers = ratio(all.Watched.Seconds(), window), ratio(cold.Watched.Seconds(), window)
	rep.StallRatio, rep.ColdStallRatio, rep.Stalls = ratio(all.Stalled, all.Watched), ratio(cold.Stalled, cold.Watched), all.Stalls
	rep.StrictStallRatio = ratio(all.Stalled+all.Excused, all.Watched)
	played := r.Timeline.Sum(run.Window).Played
	rep.FetchedOverWatched = ratio(all.Fetched, played)
	rep.LiteShare, rep.SourceShare = ratio(all.Lite, played), ratio(all.Source, played)
	rep.LaterReady = ratio(cold.LaterReady, cold.Later)
	rep.SaveGap = millis(r.LongestSaveGap(run.Window).Length())
	rep.DispatchGap = millis(r.LongestDispatchGap(run.Window).Length())
	if c := r.Cluster; c != nil {
		fetched := fetchedPrice(r)
		rep.LiveSlots, rep.PeakLeases = ratio(c.SlotSeconds, window), c.PeakLeases
		rep.OfferedLoad, rep.FetchedLoad = ratio(c.Offered, c.SlotSeconds), ratio(fetched, c.SlotSeconds)
		rep.ColdViewersASlot = ratio(rep.ColdViewers, rep.LiveSlots)
		rep.Work = summarizeWork(r, fetched)
	}
	rep.account(r)
	return rep
}

func (rep *Report) account(r *record.Record) {
	warn := func(format string, args ...any) { rep.Warnings = append(rep.Warnings, fmt.Sprintf(format, args...)) }
	g := &rep.Generator
	for _, s := range r.Shards {
		g.Requests, g.Moves, g.Cores = g.Requests+s.Requests, g.Moves+s.Moves, g.Cores+s.Cores
		g.LateP99, g.LateMax = max(g.LateP99, millis(s.LateP99)), max(g.LateMax, millis(s.LateMax))
		if s.CutShort {
			warn("shard %d was interrupted", s.Number)
		}
	}
	// Buffers take about that long to fill at the steady rate of requests.
	if run := r.Run; rep.OfferedLoad > 0.5 && run.Rise == 0 && run.Window.From < min(run.Session, 3*run.Buffer) {
		warn("the ramp was short for this load, so the window may have begun with a backlog")
	}
	if g.LateP99 > tooLate {
		warn("the generator could not keep its schedule (%s late at p99), which inflates start times: give it more cores or shards", g.LateP99)
	}
	if len(r.Shards) < r.Run.Shards {
		warn("this is %d of %d shards: give all their records to wick bench report", len(r.Shards), r.Run.Shards)
	}
	if w := rep.Work; w != nil && w.Nodes < rep.Nodes {
		warn("slot time and encodes are from the %d of %d nodes that could be read throughout", w.Nodes, rep.Nodes)
	}
	if rep.Faults > 0 {
		warn("%d replies were wrong or withheld: run wick check on the record", rep.Faults)
	}
}

// fetchedPrice is the list price of the segments, unsaved before the run, that were first fetched in the window.
func fetchedPrice(r *record.Record) (price float64) {
	for _, s := range r.Segments {
		if r.Run.Window.Has(s.Served()) && !r.Cluster.SavedBefore.Has(s.Key) {
			price += listPrice(s.Key.Rendition, time.Duration(s.Millis)*time.Millisecond)
		}
	}
	return price
}

// elections counts the epochs with a coordinator that were first seen after the ramp.
func elections(r *record.Record) (n int) {
	var highest uint64
	for _, s := range r.Statuses {
		if s.Coordinator == "" || s.Epoch <= highest {
			continue
		}
		if highest > 0 && s.At >= r.Run.Window.From {
			n++
		}
		highest = s.Epoch
	}
	return n
}

func ratio[N ~int | ~int64 | ~float64](part, whole N) float64 {
	if whole <= 0 {
		return 0
	}
	return float64(part) / float64(whole)
}
