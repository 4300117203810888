package gate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
)

// leaveUnused has some tasks report again and again that they leave a share of their slots unused.
func leaveUnused(g *gate.Gate, tasks []gate.Pace, share float64) {
	for range 20 {
		for _, p := range tasks {
			g.Progressed(start, p.Task, encode.Progress{Unused: share})
		}
		g.Tick(start)
	}
	g.Effects()
}

// fullGate has eight slots, and leases that want sixteen. It gives the tasks that run.
func fullGate(t *testing.T, terms wire.Terms) (*gate.Gate, []gate.Pace) {
	g, grants := newGate(8), []wire.Grant{}
	for index := range uint32(8) {
		grants = append(grants, grant(index, 1, terms))
	}
	return g, obey(t, g, 1, grants...).Paces
}

func TestSlotsThatPlaybackLeavesUnusedGoToMorePlayback(t *testing.T) {
	g, tasks := fullGate(t, ahead(time.Second))
	for _, step := range []struct {
		unused  float64
		running int
	}{{0, 8}, {0.125, 9}, {0.9, 10}, {-0.1, 8}} {
		leaveUnused(g, tasks, step.unused)
		require.Equal(t, wire.ByClass{wire.Lookahead: step.running}, g.Running(), "with %v unused", step.unused)
	}
}

func TestNothingIsLentBesideAStart(t *testing.T) {
	g, tasks := fullGate(t, ahead(time.Second))
	leaveUnused(g, tasks, 0.25)
	obey(t, g, 1, grant(9, 2, urgent(2)))
	require.Equal(t, wire.ByClass{wire.Playback: 4, wire.Lookahead: 4}, g.Running())
}

func TestBackgroundWorkNeitherLendsNorBorrows(t *testing.T) {
	g, tasks := fullGate(t, prewarm)
	leaveUnused(g, tasks, 0.5)
	require.Equal(t, wire.ByClass{wire.Prewarm: 8}, g.Running())

	tasks = obey(t, g, 1, grant(8, 2, ahead(time.Second)), grant(9, 3, ahead(time.Second))).Paces
	leaveUnused(g, tasks, 0.5)
	require.Equal(t, wire.ByClass{wire.Lookahead: 4, wire.Prewarm: 4}, g.Running())
}

func TestLendingMakesNoSegmentSeemDearer(t *testing.T) {
	g, tasks := fullGate(t, ahead(time.Second))
	leaveUnused(g, tasks, 0.25)
	end := start.Add(time.Second)
	require.Equal(t, 8*time.Second, g.Used(end, wire.Lookahead), "ten parts have shared eight slots")
	g.Encoded(end, tasks[0].Task, nil)
	g.Encoded(end, tasks[1].Task, nil)
	g.Saved(end, g.Effects().Saves[0].Task, ledger.Claim{})
	require.InDelta(t, 0.8, g.Effects().Results[0].Cost, 0.001)
}
