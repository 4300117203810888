//go:build linux

package cdn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

const crossedBytes = "wick_copy_served_bytes_total"

func TestTheBalancerSendsViewersToANodeThatHoldsTheirSegment(t *testing.T) {
	rig.Parallel(t)
	const segments = 25
	c := rig.Up(t, rig.Options{Nodes: 8, BytesScale: 0.05, Catalog: rig.Titles(1, 4*segments), Flags: []string{"--public"}})
	c.Wick("warm", "t00001", "--wait")
	front, served := c.Front(c.Nodes...), 0.0
	for _, r := range media.Ladder {
		track := c.Named(media.Key{Title: "t00001", Rendition: r})
		for index := range uint32(segments) {
			reply := rig.Get(t.Context(), front.Balancer+rig.Path(track.At(index)))
			reply.Whole(t)
			served += float64(reply.Size)
		}
	}
	// By chance, three quarters would cross.
	require.Less(t, c.Metric(crossedBytes), served/5)
}

func TestTheBalancerSpreadsACrowd(t *testing.T) {
	rig.Parallel(t)
	const requests = 3200
	c := rig.Up(t, rig.Options{Nodes: 4, BytesScale: 0.005, Flags: []string{"--public"}})
	front, path := c.Front(c.Nodes...), c.Folder("t00001")+"360p/0.m4s"
	for range requests {
		rig.Get(t.Context(), front.Balancer+path).Whole(t)
	}
	for _, n := range c.Nodes {
		require.InDelta(t, requests/4, n.Metric("wick_copy_fetches_total"), requests/8, n.ID)
	}
}
