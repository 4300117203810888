package bench

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// Starts sums up start times. Cold and Warm cover starts, resumes and seeks, but no premiere crowd.
type Starts struct {
	Cold            Spread            `json:"cold"`
	ColdByRendition map[string]Spread `json:"cold_by_rendition"`
	ColdSeeks       Spread            `json:"cold_seeks"`
	Warm            Spread            `json:"warm"`
	WarmByRendition map[string]Spread `json:"warm_by_rendition"`
	WarmSeeks       Spread            `json:"warm_seeks"`
	Premiere        Spread            `json:"premiere"`
	PremiereCold    Spread            `json:"premiere_cold"`
	ColdShare       float64           `json:"cold_share"`
	// Breakdown is where the time of the cold starts that played went.
	Breakdown map[string]Spread `json:"cold_breakdown"`
	// ColdAdmitted and WarmAdmitted leave out those who were turned away by admission.
	ColdAdmitted Spread `json:"cold_admitted"`
	WarmAdmitted Spread `json:"warm_admitted"`
	TurnedAway   Spread `json:"turned_away"` // time to the 503
	Refused      int    `json:"refused"`
	Failed       int    `json:"failed"`
	Slowest      []Slow `json:"slowest"`
}

// Slow is one of the slowest starts that played.
type Slow struct {
	Took    Millis  `json:"ms"`
	At      float64 `json:"at_s"`
	Segment string  `json:"segment"`
	Node    string  `json:"node"`
	Cold    bool    `json:"cold"`
	Moves   int     `json:"moves"`
	Parts   string  `json:"parts"`
}

// parts names the stages of a cold start, in order.
var parts = [...]string{"playlists", "queue", "encode", "copy", "commit", "fetch", "other"}

func partsOf(s *record.Start) [len(parts)]record.Time {
	t := s.Timing
	other := s.Took - s.Lead - t.Queue - t.Encode - t.Copy - t.Commit - t.Fetch
	return [...]record.Time{s.Lead, t.Queue, t.Encode, t.Copy, t.Commit, t.Fetch, max(0, other)}
}

// tally sorts start times into groups.
type tally struct {
	cold, warm       group
	crowd, coldCrowd sample
	turnedAway       sample
	breakdown        [len(parts)]sample
	refused, failed  int
	slowest          []Slow
}

type group struct {
	all, seeks, admitted sample
	renditions           [media.Tiers]sample
}

func (g *group) byRendition() map[string]Spread {
	spreads := map[string]Spread{}
	for _, r := range media.Ladder {
		spreads[r.String()] = g.renditions[r].spread()
	}
	return spreads
}

// SummarizeStarts pools the starts in the windows of one or more runs.
func SummarizeStarts(runs ...*record.Record) Starts {
	var t tally
	for _, r := range runs {
		for i := range r.Starts {
			if s := &r.Starts[i]; r.Run.Window.Has(s.Began) {
				t.add(r, s)
			}
		}
	}
	out := Starts{
		Cold: t.cold.all.spread(), ColdByRendition: t.cold.byRendition(), ColdSeeks: t.cold.seeks.spread(),
		Warm: t.warm.all.spread(), WarmByRendition: t.warm.byRendition(), WarmSeeks: t.warm.seeks.spread(),
		Premiere: t.crowd.spread(), PremiereCold: t.coldCrowd.spread(),
		ColdShare: ratio(len(t.cold.all), len(t.cold.all)+len(t.warm.all)), Breakdown: map[string]Spread{},
		ColdAdmitted: t.cold.admitted.spread(), WarmAdmitted: t.warm.admitted.spread(),
		TurnedAway: t.turnedAway.spread(), Refused: t.refused, Failed: t.failed, Slowest: t.slowest,
	}
	for i, name := range parts {
		out.Breakdown[name] = t.breakdown[i].spread()
	}
	return out
}

func (t *tally) add(r *record.Record, s *record.Start) {
	took, cold := Miss, r.WasCold(s)
	switch s.Outcome {
	case record.Played:
		took = millis(s.Took)
		t.rank(r, s, cold)
	case record.TurnedAway:
		t.turnedAway.add(s.Took)
	case record.Refused:
		t.refused++
	case record.Failed:
		t.failed++
	}
	if s.Audience == record.Crowd {
		t.crowd = append(t.crowd, took)
		if cold {
			t.coldCrowd = append(t.coldCrowd, took)
		}
		return
	}
	g := &t.warm
	if cold {
		g = &t.cold
	}
	g.all, g.renditions[s.Key.Rendition.Tier()] = append(g.all, took), append(g.renditions[s.Key.Rendition.Tier()], took)
	if s.Seek {
		g.seeks = append(g.seeks, took)
	}
	if s.Outcome != record.TurnedAway {
		g.admitted = append(g.admitted, took)
	}
	if s.Cold && s.Outcome == record.Played {
		for i, part := range partsOf(s) {
			t.breakdown[i].add(part)
		}
	}
}

// rank keeps the start if it is among the slowest.
func (t *tally) rank(r *record.Record, s *record.Start, cold bool) {
	const keep = 10
	if len(t.slowest) == keep && millis(s.Took) <= t.slowest[keep-1].Took {
		return
	}
	slow := Slow{Took: millis(s.Took), At: s.Began.Seconds(), Segment: s.Key.String(), Node: r.Run.Name(s.Node), Cold: cold, Moves: int(s.Moves)}
	for i, part := range partsOf(s) {
		if ms := millis(part); ms >= 1 {
			slow.Parts += fmt.Sprintf(", %s %.0f", parts[i], float64(ms))
		}
	}
	slow.Parts = slow.Parts[min(2, len(slow.Parts)):]
	t.slowest = append(t.slowest, slow)
	slices.SortFunc(t.slowest, func(a, b Slow) int { return cmp.Compare(b.Took, a.Took) })
	t.slowest = t.slowest[:min(keep, len(t.slowest))]
}
