//go:build linux

package room_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestViewersPlayOnWhileEveryDiskIsFull(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	disk := c.ShareDisk("1G")
	front, key := c.Front(c.Nodes...), c.NewTitle()
	c.Nodes[0].Segment(key).Whole(t)

	free := disk.Fill(30 << 20)
	rig.Await(t, "no node takes copies", func() bool { return strings.Contains(c.Wick("status"), "and 0 can") })
	for c.Nodes[0].Record(key).Saved {
		key.Index++
	}
	// This viewer has no ticket, and goes from node to node.
	got := rig.Saved{}
	for i, get := range []func(string) rig.Reply{front.Get, c.Nodes[1].Get, c.Nodes[2].Get} {
		next := key.At(key.Index + uint32(i))
		reply := get(rig.Path(next))
		got[next] = reply.Unsaved(t)
		require.False(t, c.Nodes[0].Record(next).Saved)
	}

	free()
	rig.Await(t, "there is room", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(n *rig.Node) bool { return n.Overview().Room.Closed })
	})
	got.ServedBy(c.Nodes...)
}
