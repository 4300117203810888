//go:build linux

package rig

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/harness"
)

func TestALateStartAtALossyOrSlowNodeIsCharged(t *testing.T) {
	charged := func(strike func(*Cluster, *Node)) bool {
		c := &Cluster{t: t, up: &harness.Cluster{}}
		strike(c, &Node{Node: &harness.Node{Node: local.Node{ID: "n1"}}, cluster: c})
		took := record.TimeOf(2 * ColdLimit)
		rec := &record.Record{
			Run:    record.Run{Began: time.Now().UnixMicro(), Window: record.Interval{To: took}, Nodes: []record.Node{{ID: "n1"}}},
			Starts: []record.Start{{Outcome: record.Played, Took: took, Tries: []record.Try{{To: took}}}},
		}
		c.up.Faults.State(rec)
		return len(check.Late(rec)) == 1
	}
	require.True(t, charged(func(*Cluster, *Node) {}))
	lossy := charged(func(c *Cluster, n *Node) { c.stateLoss(true, n) })
	slow := charged(func(_ *Cluster, n *Node) { n.stutter(time.Second, 2*time.Second, func() {}, func() {}) })
	known.Bug(t, func(t require.TestingT) { require.True(t, lossy) })
	known.Bug(t, func(t require.TestingT) { require.True(t, slow) })
}
