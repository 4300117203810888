//go:build linux

package rig

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/harness"
)

var ailments = []func(*Cluster, *Node){
	func(c *Cluster, n *Node) { c.stateAilment(record.CutOff, n) },
	func(_ *Cluster, n *Node) { n.stutter(time.Second, 2*time.Second, func() {}, func() {}) },
}

// charged reports whether the checker counts a late start that begins some time after a fault did.
func charged(t *testing.T, after time.Duration, strike func(*Cluster, *Node)) (late bool) {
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
		c.up.Faults.State(rec, time.Now())
		late = len(check.Late(rec)) == 1
	})
	return late
}

func TestALateStartAtALossyOrSlowNodeIsCharged(t *testing.T) {
	require.True(t, charged(t, 0, func(*Cluster, *Node) {}))
	for _, strike := range ailments {
		require.True(t, charged(t, TimeToFindAiling, strike))
	}
}

func TestALateStartIsChargedFromTheFirstSecondOfAnAilment(t *testing.T) {
	for _, strike := range ailments {
		atOnce := charged(t, 0, strike)
		known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, atOnce) })
	}
}
