//go:build linux

package lifecycle

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/test/rig"
)

func TestANodeIsNotClearOfATitleWhileItsCopiesAreAway(t *testing.T) {
	if rig.Simulates(t, TestANodeIsNotClearOfATitleWhileItsCopiesAreAway) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	key, n := c.NewTitle(), c.Nodes[0]
	n.Segment(key).Whole(t)
	segments, away := filepath.Join(n.Data, "segments"), filepath.Join(n.Data, "away")
	require.NoError(t, os.Rename(segments, away))

	c.Wick("catalog", "delete", string(key.Title), "--yes")
	rig.Await(t, "the node finds its folder away", func() bool { return strings.Contains(n.Log(), "has been moved or covered") })
	rig.Await(t, "only it may have copies", func() bool { return strings.Contains(c.Wick("status"), "copies may be left on "+n.ID+"\n") })

	require.NoError(t, os.RemoveAll(away))
	require.Contains(t, c.Wick("catalog", "delete", string(key.Title), "--yes", "--wait"), "The last copy is gone")
}

func TestANodeThatStartsWhileItsCopiesAreAwayIsNotClearOfATitle(t *testing.T) {
	if rig.Simulates(t, TestANodeThatStartsWhileItsCopiesAreAwayIsNotClearOfATitle) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	key := c.NewTitle()
	digest := c.Nodes[0].Segment(key).Whole(t)
	n := c.Nodes[slices.IndexFunc(c.Nodes, func(n *rig.Node) bool { return n.Holds(key, digest) })]
	segments, away := filepath.Join(n.Data, "segments"), filepath.Join(n.Data, "away")
	restartAfter := func(change func()) {
		n.Kill()
		change()
		n.Start()
		c.Coordinator()
	}
	command := []string{"catalog", "delete", string(key.Title), "--yes", "--wait"}

	restartAfter(func() { require.NoError(t, os.Rename(segments, away)) })
	said := c.Refuses(command...)
	require.Contains(t, said, n.ID+": it started without")
	require.NotContains(t, said, "The last copy is gone")

	restartAfter(func() { require.NoError(t, errors.Join(os.RemoveAll(segments), os.Rename(away, segments))) })
	require.Contains(t, c.Wick(command...), "The last copy is gone")
	require.False(t, n.Holds(key, digest))
}

func TestADeletionErasesASnapshotOfAFolder(t *testing.T) {
	if rig.Simulates(t, TestADeletionErasesASnapshotOfAFolder) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	key := c.NewTitle()
	digest := c.Nodes[0].Segment(key).Whole(t)
	n := c.Nodes[slices.IndexFunc(c.Nodes, func(n *rig.Node) bool { return n.Holds(key, digest) })]
	segments, snapshot := filepath.Join(n.Data, "segments"), filepath.Join(n.Data, "snapshot")
	c.Restart(func() { rig.Run(t, "cp", "-a", segments, snapshot) })
	said := c.Wick("catalog", "delete", string(key.Title), "--yes", "--wait")
	require.Contains(t, said, "The last copy is gone from the cluster. wick can't erase snapshots")

	c.Restart(func() {
		require.NoError(t, errors.Join(os.RemoveAll(segments), os.Rename(snapshot, segments)))
		kept := n.Holds(key, digest)
		known.Limit(t, "Should be false", func(t require.TestingT) { require.False(t, kept) })
	})
	rig.Await(t, "the copy is erased once it is put back", func() bool { return !n.Holds(key, digest) })
}
