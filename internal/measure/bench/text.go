package bench

import (
	"fmt"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
)

// String lays the report out for a terminal.
func (r *Report) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-11s"+format+"\n", append([]any{label}, args...)...)
	}
	line("run", "seed %d; %d nodes, %.0f live slots, %d titles; %.0f s after a ramp of %.0f s", r.Seed, r.Nodes, r.LiveSlots, r.Titles, r.Seconds, r.RampSeconds)
	line("viewers", "%.0f, of them %.0f cold (%.2f a slot); sessions %.0f s, buffer %.0f s, %s players",
		r.Viewers, r.ColdViewers, r.ColdViewersASlot, r.SessionSeconds, r.BufferSeconds, r.Players)
	if r.Fold > 0 {
		line("warm head", "the top %d ranks, folded onto %d warmed titles", r.Head, r.Fold)
	}
	line("load", "%.1f%% offered, %.1f%% fetched", 100*r.OfferedLoad, 100*r.FetchedLoad)
	b.WriteString(r.Starts.String())
	if r.Waits != nil {
		line("waits", "%s", r.Waits)
	}
	if r.Quality.Wanted > 0 {
		line("quality", "%s", r.Quality)
	}
	line("stalls", "%.3f%% of cold viewers' time, %.3f%% of all; %d stalls; %.3f%% with no allowance for starts in mid-segment",
		100*r.ColdStallRatio, 100*r.StallRatio, r.Stalls, 100*r.StrictStallRatio)
	line("fetched", "%.2f times what was watched", r.FetchedOverWatched)
	if r.LiteShare+r.SourceShare > 0 {
		line("standby", "%.1f%% of the play time was the rung lite, and %.1f%% the rung source", 100*r.LiteShare, 100*r.SourceShare)
	}
	line("lookahead", "%.1f%% of cold viewers' later segments were ready", 100*r.LaterReady)
	b.WriteString(r.Groups.String())
	if w := r.Work; w != nil {
		line("slot time", "playback %.1f%%, lookahead %.1f%%, of which %.1f%% fetched; prewarm %.1f%%, yield %.1f%%",
			100*w.Playback, 100*w.Lookahead, 100*w.FetchedShare, 100*w.Prewarm, 100*w.PrewarmYield)
		line("encodes", "%.0f for %.0f saved (%.3f a segment); %.0f stale epochs rejected", w.Encodes, w.Saved, ratio(w.Encodes, w.Saved), w.StaleRejections)
		line("nodes", "%.2f cores, most on %s (%.2f); memory grew by up to %.0f MB", w.Cores, w.Busiest, w.BusiestCores, w.MemoryGrowth/1e6)
	}
	if r.Coordinator != nil {
		line("leader", "%s", r.Coordinator)
	}
	line("elections", "%d; longest gap in dispatch %s, in saves %s; up to %d leases", r.Elections, r.DispatchGap, r.SaveGap, r.PeakLeases)
	g := r.Generator
	line("generator", "%d requests, %d moved; %.2f cores; late by %s at p99, %s at most", g.Requests, g.Moves, g.Cores, g.LateP99, g.LateMax)
	for _, warning := range r.Warnings {
		line("WARNING", "%s", warning)
	}
	return b.String()
}

// String lays the start times out for a terminal.
func (s *Starts) String() string {
	var b strings.Builder
	const columns = "%-14s%7v%10v%10v%10v%10v\n"
	fmt.Fprintf(&b, columns, "start time", "count", "p50", "p90", "p99", "max")
	row := func(name string, s Spread) {
		if s.Count > 0 {
			fmt.Fprintf(&b, columns, name, s.Count, s.P50, s.P90, s.P99, s.Max)
		}
	}
	rows := func(name string, all Spread, renditions map[string]Spread, seeks, admitted Spread) {
		row(name, all)
		for _, r := range media.Ladder {
			row("  "+r.String(), renditions[r.String()])
		}
		row("  seeks", seeks)
		if admitted.Count < all.Count {
			row("  admitted", admitted)
		}
	}
	rows("cold", s.Cold, s.ColdByRendition, s.ColdSeeks, s.ColdAdmitted)
	rows("warm", s.Warm, s.WarmByRendition, s.WarmSeeks, s.WarmAdmitted)
	row("crowd", s.Premiere)
	row("  cold", s.PremiereCold)
	row("turned away", s.TurnedAway)
	fmt.Fprintf(&b, "starts     %.1f%% cold; %d turned away, %d refused later, %d failed\n", 100*s.ColdShare, s.TurnedAway.Count, s.Refused, s.Failed)
	if s.Breakdown[parts[0]].Count > 0 {
		var stages []string
		for _, name := range parts {
			stages = append(stages, fmt.Sprintf("%s %.0f/%.0f", name, float64(s.Breakdown[name].P50), float64(s.Breakdown[name].P99)))
		}
		fmt.Fprintf(&b, "p50/p99 ms %s\n", strings.Join(stages, ", "))
	}
	if len(s.Slowest) > 0 {
		slow := s.Slowest[0]
		fmt.Fprintf(&b, "slowest    %s at %.1f s, %s on %s, %d moves (%s)\n", slow.Took, slow.At, slow.Segment, slow.Node, slow.Moves, slow.Parts)
	}
	return b.String()
}
