//go:build linux

package faults_test

import (
	"testing"

	"github.com/wick-cluster/wick/test/rig"
)

// Many set-ups fill a cluster with no deadline. This holds one for their bursts, spread and at one node.
func TestBurstsOfNewTitlesStartBesideOtherViewers(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5})
	audience := c.Watch()
	c.Save(30)
	c.Save(24, c.Nodes[0])
	audience.Judge()
}
