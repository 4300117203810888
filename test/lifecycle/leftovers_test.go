//go:build linux

package lifecycle

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestADeletedTitleIsInNoRemovedNodesFolder(t *testing.T) {
	if rig.Simulates(t, TestADeletedTitleIsInNoRemovedNodesFolder) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 4})
	live, dead := c.Nodes[3], c.Nodes[2]
	saved := rig.Saved{}
	holdsAny := func(n *rig.Node) bool {
		return slices.ContainsFunc(saved.Keys(), func(key media.Key) bool { return n.Holds(key, saved[key]) })
	}
	for !holdsAny(live) || !holdsAny(dead) {
		maps.Copy(saved, c.Save(4))
	}
	c.Wick("remove", live.ID)
	require.False(t, holdsAny(live))

	c.Coordinator(c.Nodes[:3]...)
	dead.Kill()
	c.Coordinator(c.Nodes[:2]...)
	c.Wick("remove", dead.ID)
	command := []string{"catalog", "delete", "--yes", "--wait"}
	for key := range saved {
		command = append(command, string(key.Title))
	}
	said := c.Refuses(command...)
	require.True(t, holdsAny(dead))
	require.NotContains(t, said, "The last copy is gone")
	require.Contains(t, said, dead.ID+": it was removed")

	dead.Wipe()
	// A live node that got a late copy, or was slow to answer, is in doubt too.
	require.Contains(t, c.Wick(append(command, "--folders-gone", dead.ID+","+live.ID)...), "The last copy is gone")
}
