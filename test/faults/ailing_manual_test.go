//go:build linux && manual

package faults_test

import (
	"testing"

	"github.com/wick-cluster/wick/test/rig"
)

// Packets are lost at random, so there is no time by which the node is sure to have been found.
func TestAFollowerThatLosesPacketsGetsNoViewersOrCopies(t *testing.T) {
	rig.Parallel(t)
	rig.UpLossy(t, fiveNodes, func(c *rig.Lossy) {
		isPassedOver(t, c.Cluster, func(n *rig.Node) func() { return c.Lose(25, n) })
	})
}
