//go:build linux

package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestARemovalOfSeveralNodesCanBeRepeated(t *testing.T) {
	if rig.Simulates(t, TestARemovalOfSeveralNodesCanBeRepeated) {
		return
	}
	c := rig.Up(t, rig.Options{Nodes: 5})
	saved := c.Save(8)
	c.Wick("remove", "n4") // as far as an interrupted command came

	require.Contains(t, refused(t, "remove", "n5", "n9", "--cluster", clusterFile(c)), "n9 is not a member")
	require.False(t, c.Nodes[0].Sees(c.Nodes[4]).Draining, "a mistyped command began its work")
	for range 2 {
		require.Contains(t, c.Wick("remove", "n4", "n5"), "Removed n5.")
		require.Equal(t, []string{"n1", "n2", "n3"}, members(t, c.Nodes[0].API))
	}
	saved.ServedBy(c.Nodes[:3]...)
}
