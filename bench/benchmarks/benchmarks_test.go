//go:build linux

package main

import (
	"encoding/xml"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/record"
)

func resolved(t *testing.T, s scenario, args ...string) setup {
	var given setup
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	given.addFlags(flags)
	require.NoError(t, flags.Parse(args))
	o, err := resolve(s, &given, flags)
	require.NoError(t, err)
	return o
}

func TestEveryScenarioIsValidOnEveryTier(t *testing.T) {
	for _, s := range scenarios {
		for tier := range tiers {
			o := resolved(t, s, "--tier", tier)
			assert.NoError(t, o.Validate(), "%s on the %s tier", s.name, tier)
		}
	}
}

func TestFlagsOverrideTheScenarioAndItTheTier(t *testing.T) {
	s := scenario{tier: "fleet", defaults: func(o *setup) { o.Duration, o.Ramp, o.loads = time.Hour, time.Hour, []float64{1} }}
	o := resolved(t, s, "--tier", "machine", "--ramp", "0s", "--loads", "0.1,0.2")
	assert.Equal(t, 3, o.nodes)
	assert.Equal(t, time.Hour, o.Duration)
	assert.Zero(t, o.Ramp)
	assert.Equal(t, []float64{0.1, 0.2}, o.loads)
}

func TestScalesKeepEachSlotsShareOfTheEvening(t *testing.T) {
	o := resolved(t, scenario{tier: "fleet", defaults: evening}, "--scale", "0.1", "--time-scale", "0.2", "--duration", "7m")
	assert.Equal(t, []int{20, 4000, 2500}, []int{o.nodes, o.titles, int(o.Viewers)})
	assert.Equal(t, []time.Duration{4 * time.Minute, 7 * time.Minute, 5 * time.Minute}, []time.Duration{o.Rise, o.Duration, o.Session})
	assert.Zero(t, o.Fold)
}

func TestGoalsCountARefusalAsAMiss(t *testing.T) {
	const second = record.Step
	rec := &record.Record{Run: record.Run{Window: record.Interval{To: 90 * second}, Nodes: make([]record.Node, 1)}}
	rec.Starts = []record.Start{{Began: 40 * second, Took: 1000, Cold: true, Rungs: 4}}
	rec.Timeline.Spread(rec.Run.Window, func(t record.Time) record.Moment { return record.Moment{Played: t, Got: 8, Wanted: 10} })
	goals := []goal{noRefusal, quickStarts, noStartOver3s, allGetTheWholeLadder, halfGetTheWholeLadder, mostOfTheBitrate}
	expect := func(want bool) {
		for _, g := range goals {
			what, got, met := g(rec)
			assert.Equal(t, want, met, "%s: %s", what, got)
		}
	}
	expect(true)
	refused := record.Start{Began: 50 * second, Took: 1000, Outcome: record.TurnedAway}
	rec.Starts = append(rec.Starts, refused, refused)
	rec.Timeline.Spread(record.Interval{From: 50 * second, To: 90 * second}, func(t record.Time) record.Moment { return record.Moment{Missed: t, Wanted: 10} })
	expect(false)
}

func TestThePlannerBringsThePeakDown(t *testing.T) {
	var out strings.Builder
	o := resolved(t, scenarios[slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == "planner" })], "--scale", "0.02")
	o.out = &out
	require.NoError(t, plan(t.Context(), o))
	assert.Contains(t, out.String(), "the peak offers 80% after")
}

const sweepOutput = "earlier figures\n" + sweepHeader + "\n0.9,310,+Inf,30,900,4,0,2.2\n0.5,300,350,9.5,500,0,0,1.2\n"

func TestPlotDrawsASweep(t *testing.T) {
	points, err := readPoints(strings.NewReader(sweepOutput))
	require.NoError(t, err)
	assert.Equal(t, point{load: 0.5, millis: [3]float64{300, 350, 9.5}}, points[0])
	assert.True(t, points[1].turnedAway)

	var svg struct {
		Circles []struct{} `xml:"circle"`
		Texts   []string   `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal([]byte(plot("<a> & b", points)), &svg))
	assert.Len(t, svg.Circles, 6)
	assert.Equal(t, "<a> & b", svg.Texts[0])
}

func FuzzPlot(f *testing.F) {
	f.Add(sweepOutput)
	f.Fuzz(func(t *testing.T, text string) {
		if points, err := readPoints(strings.NewReader(text)); err == nil {
			assert.NotContains(t, plot("", points), "NaN")
		}
	})
}

func TestOneSlowTroubleMissesTheGoal(t *testing.T) {
	const apart = 100 * time.Millisecond
	o := resolved(t, scenario{tier: "fleet", defaults: troubles})
	rec := &record.Record{Run: record.Run{Window: record.Interval{To: record.TimeOf(o.Duration)}, Nodes: make([]record.Node, 1)}}
	rec.Figures.Add(burstPlayed, 1)
	for at := time.Duration(0); at < o.Duration; at += apart {
		rec.Starts = append(rec.Starts, record.Start{Began: record.TimeOf(at), Took: 1000, Cold: true, Rungs: 4})
	}
	misses := func() int {
		var out strings.Builder
		o.out = &out
		o.printParts(rec)
		return strings.Count(out.String(), "MISSED")
	}
	assert.Zero(t, misses())
	for i := range 5 { // under 1% of the whole run
		rec.Starts[int(troubleLasts/apart)+i].Took = record.Step
	}
	assert.Equal(t, 1, misses())
}

func TestAShortRiseLeavesSessionsAndEpisodesAlone(t *testing.T) {
	s := scenario{tier: "fleet", defaults: longEvening}
	whole, short := resolved(t, s), resolved(t, s, "--rise", "4m", "--hold", "1m")
	assert.Equal(t, 5*time.Minute+whole.episodesTake(), short.Duration)
	assert.Equal(t, whole.Session, short.Session)
	assert.Equal(t, 5*time.Minute+short.episodes[0].lasts, short.Premiere.At)
}

func TestAFloodIsAMultipleOfTheSlots(t *testing.T) {
	o := resolved(t, scenario{tier: "machine", defaults: flood}, "--slots", "4", "--flood", "2.5")
	assert.Equal(t, []int{60, 12}, []int{o.Flood, int(o.Viewers)}, "a viewer of 1080p takes half a slot")
	assert.Greater(t, o.titles, o.Flood)
}

func TestLateStartsAndSeeksAreJudgedApart(t *testing.T) {
	const second = record.Step
	rec := &record.Record{Run: record.Run{Window: record.Interval{To: 90 * second}, Nodes: []record.Node{{ID: "n1"}}}}
	met := func(starts ...record.Start) (all []bool) {
		rec.Starts = starts
		for _, g := range []goal{noneLate("start", isStart), noneLate("seek", isSeek), noStartLate} {
			_, _, ok := g(rec)
			all = append(all, ok)
		}
		return all
	}
	assert.Equal(t, []bool{true, true, true}, met(record.Start{Took: 3 * second}, record.Start{Outcome: record.TurnedAway}))
	assert.Equal(t, []bool{false, true, false}, met(record.Start{Took: 3*second + 1}))
	assert.Equal(t, []bool{false, true, false}, met(record.Start{Outcome: record.Refused}))
	assert.Equal(t, []bool{true, false, false}, met(record.Start{Took: 3*second + 1, Seek: true}))
	assert.Equal(t, []bool{true, true, false}, met(record.Start{Took: 3*second + 1, Outcome: record.TurnedAway}))
	rec.Segments = []record.Segment{{}}
	assert.Equal(t, []bool{false, true, false}, met(record.Start{Took: second + 1}), "it was warm")
}

func TestWhatWasNotMeasuredIsNoGoalMet(t *testing.T) {
	rec := &record.Record{Run: record.Run{Window: record.Interval{To: 90 * record.Step}}, Shards: make([]record.Shard, 1)}
	for _, g := range []goal{everyOpeningWasSaved, packetsWereLost, importEndedInItsEpisode, burstInTime, survivorsAreBusy, watchersStallLittle, loopBusyAtMost(25)} {
		what, _, met := g(rec)
		assert.False(t, met, what)
	}
}
