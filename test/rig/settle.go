//go:build linux

package rig

import (
	"maps"
	"slices"
	"time"
)

// Settle waits until the cluster has finished starting: each node is ready and sees all up, they follow one
// coordinator, and the encoders that they start of their own accord are idle. Up, Restart and Unbundle call it.
// Call it too after a set-up's first import of real video.
//
// Don't call it after a fault. A cluster that takes viewers must serve them, so there Coordinator is enough.
func (c *Cluster) Settle() {
	c.t.Helper()
	if !simulated() && !withoutVideo && !c.prewarms {
		c.Coordinator()
		// A cluster that repairs or warms something may keep its encoders busy, and that work may be the test's subject.
		c.awaitIdleEncodersOr(func() bool { return c.Nodes[0].Peek().Leases > 0 })
	}
	Await(c.t, "every node sees all up", func() bool {
		_, epoch := c.Coordinator()
		return !slices.ContainsFunc(c.Nodes, func(n *Node) bool {
			status := n.Peek()
			return status.NodesUp < len(c.Nodes) || status.Epoch != epoch
		})
	})
}

// AwaitIdleEncoders waits until no wick-encoder has started, ended or worked for 2 s. That is twice as long as a node
// takes to begin on its spare ones, after its start or the first import of real video. Those take it over a second of CPU.
func (c *Cluster) AwaitIdleEncoders() {
	c.t.Helper()
	c.awaitIdleEncodersOr(func() bool { return false })
}

func (c *Cluster) awaitIdleEncodersOr(giveUp func() bool) {
	c.t.Helper()
	const program = "wick-encoder"
	hardlyRan := func(now, last float64) bool { return now-last < 0.05 } // an idle one wakes now and then too
	last, since := cpuOfChildren(program, c.Nodes...), time.Now()
	Await(c.t, "the encoders are idle", func() bool {
		if giveUp() {
			return true
		}
		time.Sleep(200 * time.Millisecond) // since a look at every process takes CPU from them
		if now := cpuOfChildren(program, c.Nodes...); !maps.EqualFunc(now, last, hardlyRan) {
			last, since = now, time.Now()
		}
		return time.Since(since) > 2*time.Second
	})
}
