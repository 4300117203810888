//go:build linux

package rig

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/harness"
)

func TestALateStartAtALossyOrSlowNodeIsCharged(t *testing.T) {
	// charged reports whether a late start counts that begins some time after a fault did.
	charged := func(after time.Duration, strike func(*Cluster, *Node)) (late bool) {
		synctest.Test(t, func(t *testing.T) {
			c := &Cluster{t: t, up: &harness.Cluster{}}
			strike(c, &Node{Node: &harness.Node{Node: local.Node{ID: "n1"}}, cluster: c})
			time.Sleep(after)
			took := record.TimeOf(2 * ColdLimit)
			rec := &record.Record{
				Run:    record.Run{Began: time.Now().UnixMicro(), Window: record.Interval{To: took}, Nodes: []record.Node{{ID: "n1"}}},
				Starts: []record.Start{{Outcome: record.Played, Took: took, Tries: []record.Try{{To: took}}}},
			}
			time.Sleep(took.Duration())
			c.up.Faults.State(rec)
			late = len(check.Late(rec)) == 1
		})
		return late
	}
	lossy := func(c *Cluster, n *Node) { c.stateAilment(record.CutOff, n) }
	slow := func(_ *Cluster, n *Node) { n.stutter(time.Second, 2*time.Second, func() {}, func() {}) }
	require.True(t, charged(0, func(*Cluster, *Node) {}))
	for _, strike := range []func(*Cluster, *Node){lossy, slow} {
		require.False(t, charged(0, strike), "before the cluster can know")
		require.True(t, charged(TimeToFindAiling, strike))
	}
}
