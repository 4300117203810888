package bench

import (
	"fmt"
	"strings"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// Quality is what viewers got in some part of a run, beside what they wanted. A viewer who was refused counts
// as one who got nothing, for as long as it would have stayed.
type Quality struct {
	From    float64 `json:"from_s"`
	To      float64 `json:"to_s"`
	Playing float64 `json:"playing"` // viewers at once, on average
	// Arrivals counts the sessions that began, and Missed the starts and seeks that were refused or failed.
	Arrivals int `json:"arrivals"`
	Missed   int `json:"missed"`
	// WholeLadder is the share of arrivals who were offered every rung, and Rungs counts them by the number offered, from 0.
	WholeLadder float64              `json:"whole_ladder"`
	Rungs       [media.Tiers + 1]int `json:"arrivals_by_rungs"`
	GotBitrate  float64              `json:"got_bit_s"`
	Wanted      float64              `json:"wanted_bit_s"`
	GotShare    float64              `json:"got_share"`
	StallRatio  float64              `json:"stall_ratio"`
}

// QualityIn sums up an interval of a merged record.
func QualityIn(r *record.Record, i record.Interval) Quality {
	sum := r.Timeline.Sum(i)
	due := (sum.Played + sum.Stalled + sum.Missed).Seconds()
	q := Quality{
		From: i.From.Seconds(), To: i.To.Seconds(), Playing: ratio(sum.Played, i.Length()),
		GotBitrate: ratio(sum.Got, due), Wanted: ratio(sum.Wanted, due), GotShare: ratio(sum.Got, sum.Wanted),
		StallRatio: ratio(sum.Stalled, sum.Played+sum.Stalled),
	}
	for at := range r.Starts {
		s := &r.Starts[at]
		if !i.Has(s.Began) {
			continue
		}
		if s.Outcome != record.Played {
			q.Missed++
		}
		if !s.Seek {
			q.Arrivals++
			q.Rungs[s.Rungs]++
		}
	}
	q.WholeLadder = ratio(q.Rungs[media.Tiers], q.Arrivals)
	return q
}

func (q Quality) String() string {
	return fmt.Sprintf("%.2f of the %.2f Mbit/s wanted (%.1f%%); the whole ladder for %.1f%% of %d viewers",
		q.GotBitrate/1e6, q.Wanted/1e6, 100*q.GotShare, 100*q.WholeLadder, q.Arrivals)
}

// Course is a run's quality in equal parts of its window, in which a policy that swings shows.
type Course []Quality

func courseOf(r *record.Record) (c Course) {
	const parts = 15
	window := r.Run.Window
	steps := max(1, (window.Length()/record.Step+parts-1)/parts)
	for from := window.From; from < window.To && len(c) <= parts; from += steps * record.Step {
		c = append(c, QualityIn(r, record.Interval{From: from, To: min(window.To, from+steps*record.Step)}))
	}
	return c
}

// String lays the course out for a terminal.
func (c Course) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%-9s%9s%10s%8s%14s%9s%9s\n", "from", "playing", "arrivals", "missed", "whole ladder", "bitrate", "stalls")
	for _, q := range c {
		fmt.Fprintf(&b, "%-9s%9.0f%10d%8d%13.1f%%%8.1f%%%8.2f%%\n",
			fmt.Sprintf("%.0f s", q.From), q.Playing, q.Arrivals, q.Missed, 100*q.WholeLadder, 100*q.GotShare, 100*q.StallRatio)
	}
	return b.String()
}
