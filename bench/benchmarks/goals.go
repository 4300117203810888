//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
)

// A goal is a figure that a scenario aims for. It needs only the record, so that shards can be judged together.
// Unlike a promise, a goal that is missed does not fail the run.
type goal func(rec *record.Record) (what, got string, met bool)

func (o *setup) printGoals(rec *record.Record, goals []goal) {
	for _, g := range goals {
		what, got, met := g(rec)
		o.printGoal(what, got, met)
	}
}

func (o *setup) printGoal(what, got string, met bool) {
	o.printf("%-11s%s: %s", map[bool]string{true: "goal met", false: "MISSED"}[met], what, got)
}

// settling is how long after nodes were lost for good the run still counts as being in a fault.
const settling = 10 * time.Second

// startsOutside sums up the starts that touch none of some kinds of stated fault.
func startsOutside(rec *record.Record, kinds ...record.StatedKind) bench.Starts {
	calm := *rec
	calm.Starts = slices.DeleteFunc(slices.Clone(rec.Starts), func(s record.Start) bool {
		return slices.ContainsFunc(rec.Stated, func(f record.Stated) bool {
			if f.To == record.Forever {
				f.To = f.From + record.TimeOf(settling)
			}
			return slices.Contains(kinds, f.Kind) && f.From <= s.Began+s.Took && s.Began <= f.To
		})
	})
	return bench.SummarizeStarts(&calm)
}

var quickStarts = coldP99AtMost(500)

func coldP99AtMost(limit bench.Millis) goal {
	return func(rec *record.Record) (what, got string, met bool) {
		cold := startsOutside(rec, record.Down, record.CutOff, record.NoRoom).Cold
		return fmt.Sprintf("cold p99 at most %s outside faults", limit), fmt.Sprintf("%s, of %d", cold.P99, cold.Count), cold.Count > 0 && cold.P99 <= limit
	}
}

func isSeek(s record.Start) bool  { return s.Seek }
func isStart(s record.Start) bool { return !s.Seek && s.Outcome != record.TurnedAway }

var noStartLate = noneLate("start or seek", func(record.Start) bool { return true })

// noneLate holds some starts to the promised 3 s cold and 1 s warm, as the checker does. One that was admitted
// and never played is a miss too.
func noneLate(name string, counts func(record.Start) bool) goal {
	return func(rec *record.Record) (what, got string, met bool) {
		var all, late, lost int
		var slowest record.Start
		for _, s := range rec.Starts {
			if !rec.Run.Window.Has(s.Began) || !counts(s) {
				continue
			}
			all++
			if s.Outcome == record.Refused || s.Outcome == record.Failed {
				lost++
			}
		}
		for _, s := range check.Late(rec) {
			if !counts(s) {
				continue
			}
			late++
			if s.Took > slowest.Took {
				slowest = s
			}
		}
		got = fmt.Sprintf("of %d, %d were late, and %d were refused or failed once admitted", all, late, lost)
		if late > 0 {
			got += fmt.Sprintf("; the slowest took %s at %s, on %s", slowest.Took, slowest.Began, rec.Run.Name(slowest.Node))
		}
		return "no " + name + " late", got, late+lost == 0
	}
}

func no503ToWatchers(rec *record.Record) (what, got string, met bool) {
	w := rec.Waits.Sum(rec.Run.Window)
	return "no 503 to anyone watching", fmt.Sprintf("%d on later segments, and %d on seeks", w.RefusedLater, w.RefusedSeeks), w.RefusedLater+w.RefusedSeeks == 0
}

func everyWaitBounded(rec *record.Record) (what, got string, met bool) {
	w := rec.Waits.Sum(rec.Run.Window)
	return "no request waits over 3 s", fmt.Sprintf("%d did, and the longest waited %s", w.Slow, w.Longest), w.Slow == 0
}

func loopBusyAtMost(percent float64) goal {
	return func(rec *record.Record) (what, got string, met bool) {
		what = fmt.Sprintf("no loop over %g%% busy for 10 s", percent)
		c := bench.CoordinatorIn(rec, rec.Run.Window)
		if c == nil || c.Loop == nil {
			return what, "not measured", false
		}
		return what, fmt.Sprintf("%.1f%%", 100*c.Loop.Busiest), 100*c.Loop.Busiest <= percent
	}
}

func total(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func noRefusal(rec *record.Record) (what, got string, met bool) {
	s := startsOutside(rec, record.NoRoom)
	missed, all := s.TurnedAway.Count+s.Refused+s.Failed, s.Cold.Count+s.Warm.Count+s.Premiere.Count
	return "no refusal", fmt.Sprintf("%d of %d starts and seeks missed", missed, all), missed == 0
}

func noStartOver3s(rec *record.Record) (what, got string, met bool) {
	s := bench.SummarizeStarts(rec)
	slowest := max(s.Cold.Max, s.Warm.Max, s.Premiere.Max)
	return "no start over 3 s", slowest.String(), slowest <= 3000
}

func stallsUnder(percent float64) goal {
	return func(rec *record.Record) (what, got string, met bool) {
		stalls := 100 * bench.QualityIn(rec, rec.Run.Window).StallRatio
		return fmt.Sprintf("stalls under %g%%", percent), fmt.Sprintf("%.3f%%", stalls), stalls < percent
	}
}

// lastPart is the quality in the given share of the window, at its end.
func lastPart(rec *record.Record, share float64) bench.Quality {
	window := rec.Run.Window
	return bench.QualityIn(rec, record.Interval{From: window.To - record.Time(share*float64(window.Length())), To: window.To})
}

func halfGetTheWholeLadder(rec *record.Record) (what, got string, met bool) {
	share := lastPart(rec, 2.0/3).WholeLadder
	return "in the last two thirds, the whole ladder for half", fmt.Sprintf("%.1f%%", 100*share), share >= 0.5
}

func mostOfTheBitrate(rec *record.Record) (what, got string, met bool) {
	q := lastPart(rec, 2.0/3)
	return "in the last two thirds, 68% of the bitrate wanted", fmt.Sprintf("%.1f%%, %.2f of %.2f Mbit/s", 100*q.GotShare, q.GotBitrate/1e6, q.Wanted/1e6), q.GotShare >= 0.68
}

func allGetTheWholeLadder(rec *record.Record) (what, got string, met bool) {
	share := bench.QualityIn(rec, rec.Run.Window).WholeLadder
	return "the whole ladder for everybody", fmt.Sprintf("%.2f%%", 100*share), share == 1
}

func crowdGetsTheWholeLadder(rec *record.Record) (what, got string, met bool) {
	crowd := *rec
	crowd.Starts = slices.DeleteFunc(slices.Clone(rec.Starts), func(s record.Start) bool { return s.Audience != record.Crowd })
	_, got, met = allGetTheWholeLadder(&crowd)
	return "the whole ladder for the crowd", got, met
}

// survivorsCarry has no figure to reach. It is met if those whom the survivors carry do not stall.
func survivorsCarry(rec *record.Record) (what, got string, met bool) {
	q := lastPart(rec, 0.1)
	return "the survivors carry their viewers with stalls under 0.5%",
		fmt.Sprintf("in the last tenth %.0f played, with %.2f%% of stalls, and %d starts missed; %s", q.Playing, 100*q.StallRatio, q.Missed, q), q.StallRatio < 0.005
}
