package gate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

func TestASlowPartIsStuckAndOnlyAStillOneHung(t *testing.T) {
	for share, want := range map[float64][2]int{1: {0, 0}, 0.05: {1, 0}, 0: {1, 1}} {
		g := newGate(2)
		paces := obey(t, g, 1, grant(0, 1, urgent(1))).Paces
		for passed := time.Duration(0); passed <= time.Second; passed += 50 * time.Millisecond {
			for _, p := range paces {
				g.Progressed(start.Add(passed), p.Task, encode.Progress{Work: time.Duration(share * float64(passed))})
			}
			g.Tick(start.Add(passed))
		}
		var r wire.Report
		g.Describe(start.Add(time.Second), &r)
		require.Equal(t, want, [2]int{len(r.Stuck), len(r.Hung)}, "with %v of a core", share)
	}
}

func TestAStartsSaveIsStuckAsSoonAsAPartWouldBe(t *testing.T) {
	for terms, after := range map[wire.Terms]time.Duration{urgent(1): 400 * time.Millisecond, ahead(time.Second): time.Second} {
		g := newGate(2)
		for _, p := range obey(t, g, 1, grant(0, 1, terms)).Paces {
			g.Encoded(start, p.Task, []byte("part"))
		}
		require.Len(t, g.Effects().Saves, 1)
		require.Equal(t, terms.Priority == media.Start, g.Starting(), "its worker goes on looking")
		for stuck, passed := range []time.Duration{after - time.Millisecond, after} {
			var r wire.Report
			g.Tick(start.Add(passed))
			g.Describe(start.Add(passed), &r)
			require.Len(t, r.Stuck, stuck, "%v after %v", terms.Priority, passed)
		}
	}
}

func TestASaveThatWaitsForAHostIsNotStuck(t *testing.T) {
	g := newGate(2)
	for _, p := range obey(t, g, 1, grant(0, 1, urgent(1))).Paces {
		g.Encoded(start, p.Task, []byte("part"))
	}
	g.Effects()
	g.AwaitsHost(start, key(0))
	require.True(t, g.Effects().Report)

	var r wire.Report
	g.Tick(start.Add(2 * time.Second))
	g.Describe(start.Add(2*time.Second), &r)
	require.Empty(t, r.Stuck)
	require.Equal(t, []media.Key{key(0)}, r.AwaitingHost)
}
