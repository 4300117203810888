//go:build linux

package lifecycle

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/test/rig"
)

// afterARemoval gives a cluster that has removed n4, and the cluster file that n4's machine has.
func afterARemoval(t *testing.T) (c *rig.Cluster, kept string) {
	c = rig.Up(t, rig.Options{Nodes: 4})
	kept = copyOfClusterFile(t, c, "n4.cluster")
	c.Wick("remove", "n4")
	rig.Await(t, "the removed node stops", func() bool { return !c.Nodes[3].Running() })
	c.Coordinator(c.Nodes[:3]...)
	return c, kept
}

func TestStatusAsksForARotationAfterARemoval(t *testing.T) {
	rig.Parallel(t)
	c, _ := afterARemoval(t)
	asks := func() bool {
		return strings.Contains(wick(t, "status", "--cluster", clusterFile(c)), "the removal of n4")
	}
	rig.Await(t, "status asks for a rotation", asks)
	wick(t, "secret", "rotate", "--grace", "0", "--cluster", clusterFile(c))
	require.False(t, asks())
}

func TestARemovedMachinesFileHasNoRights(t *testing.T) {
	rig.Parallel(t)
	_, kept := afterARemoval(t)
	err := rig.Command(rig.Binary(t), "catalog", "delete", "t00001", "--yes", "--cluster", kept).Run()
	known.Bug(t, func(t require.TestingT) { require.Error(t, err) })
}
