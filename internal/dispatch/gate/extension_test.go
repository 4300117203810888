package gate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
)

// extended is a gate that has been given some segments from the first.
func extended(t *testing.T, count uint32) *gate.Gate {
	g := newGate(8)
	e := wire.Extension{Span: wire.Span{First: key(0), Count: count}, Plan: &plan, Width: 1}
	require.True(t, g.Obey(start, wire.Orders{Epoch: 1, Extensions: []wire.Extension{e}}))
	return g
}

// finishRunning encodes and saves the one segment that has just been given slots.
func finishRunning(t *testing.T, g *gate.Gate) (next [][3]int, results []wire.Result) {
	for _, pace := range g.Effects().Paces {
		g.Encoded(start, pace.Task, nil)
	}
	e := g.Effects()
	require.Len(t, e.Saves, 1)
	g.Saved(start, e.Saves[0].Task, ledger.Claim{})
	return widths(e), g.Effects().Results
}

func TestAnExtensionsSegmentsAreMadeInTurnClaimedOnceAndLapse(t *testing.T) {
	g := extended(t, 3)
	next, results := finishRunning(t, g)
	require.Equal(t, [][3]int{{1, 0, 1}, {1, 1, 1}}, next)
	require.True(t, results[0].Extended)

	var report wire.Report
	g.Describe(start, &report)
	require.Empty(t, report.Held)
	require.Equal(t, 2, report.Extended)

	g.Tick(start.Add(time.Second))
	require.Empty(t, g.Effects().Results)
	g.Tick(start.Add(wire.ExtendedFor + time.Second))
	g.Tick(start.Add(2 * (wire.ExtendedFor + time.Second))) // the third began only then
	require.True(t, g.Idle())
}

func TestOnlyAGrantThatTakesOverGetsAFinishedExtensionsResult(t *testing.T) {
	for _, takesOver := range []bool{false, true} {
		g := extended(t, 1)
		finishRunning(t, g)
		again := grant(0, 1, ahead(0))
		again.TakesOver = takesOver
		e := obey(t, g, 1, again)
		require.Equal(t, takesOver, len(e.Results) == 1)
		require.Equal(t, takesOver, len(e.Paces) == 0)
	}
}

func TestRunsAreClaimedUnderANewEpochOnlyOnceAdopted(t *testing.T) {
	g := extended(t, 2)
	finishRunning(t, g)
	require.Empty(t, obey(t, g, 2).Results)
	var before, after wire.Report
	g.Describe(start, &before)
	require.Equal(t, []wire.Run{{Span: wire.Span{First: key(0), Count: 2}, Price: 2 * time.Second}}, before.Runs)

	require.False(t, g.Obey(start, wire.Orders{Epoch: 1, AdoptsRuns: true}))
	require.True(t, g.Obey(start, wire.Orders{Epoch: 2, AdoptsRuns: true}))
	results := g.Effects().Results
	require.Len(t, results, 1)
	require.EqualValues(t, 2, results[0].Claim.Epoch)
	g.Describe(start, &after)
	require.Empty(t, after.Runs)
}
