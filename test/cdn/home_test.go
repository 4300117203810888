//go:build linux

package cdn

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

const crossedBytes = "wick_copy_served_bytes_total"

func TestTheBalancerSendsViewersToANodeThatHoldsTheirSegment(t *testing.T) {
	rig.Parallel(t)
	const segments = 25
	c := rig.Up(t, rig.Options{Nodes: 8, BytesScale: 0.5, Catalog: rig.Titles(1, 4*segments), Flags: []string{"--public", "--cache", "1"}})
	c.Wick("warm", "t00001", "--wait")
	shareThatCrosses := func(front *rig.Front) float64 {
		before, served := c.Metric(crossedBytes), 0.0
		for _, r := range media.Ladder {
			track := c.Named(media.Key{Title: "t00001", Rendition: r})
			for index := range uint32(segments) {
				reply := rig.Get(t.Context(), front.Balancer+rig.Path(track.At(index)))
				reply.Whole(t)
				require.Empty(t, reply.Header.Get("X-Wick-Home"))
				served += float64(reply.Size)
			}
		}
		return (c.Metric(crossedBytes) - before) / served
	}
	// By chance, three quarters would cross.
	require.Less(t, shareThatCrosses(c.Front(c.Nodes...)), 0.2)

	otherRing := c.FrontWith("hash-type consistent crc32", "hash-type consistent sdbm")
	require.Greater(t, shareThatCrosses(otherRing), 0.5)
	require.Less(t, shareThatCrosses(otherRing), 0.2, "the nodes have told it")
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

func TestAZonesOwnFrontKeepsViewersAndMostReadsInThatZone(t *testing.T) {
	rig.Parallel(t)
	const segments = 25
	c := rig.Up(t, rig.Options{Nodes: 6, BytesScale: 0.05, Catalog: rig.Titles(1, 4*segments), Flags: []string{"--public", "--cache", "1", "--zones", "3"}})
	c.Wick("warm", "t00001", "--wait")
	zone := []*rig.Node{c.Nodes[0], c.Nodes[3]}
	front, heldElsewhere := c.Front(zone...), 0.0
	for _, r := range media.Ladder {
		for index := range uint32(segments) {
			key := c.Named(media.Key{Title: "t00001", Rendition: r, Index: index})
			rig.Get(t.Context(), front.Balancer+rig.Path(key)).Whole(t)
			if !slices.ContainsFunc(zone[0].Holders(key), func(n *rig.Node) bool { return slices.Contains(zone, n) }) {
				heldElsewhere++
			}
		}
	}
	require.Zero(t, c.Metric("wick_copy_fetches_total", c.Except(zone...)...))
	require.InDelta(t, heldElsewhere, c.Metric("wick_copy_cross_zone_fetches_total"), 10, "a hedge may leave the zone too")
	require.Less(t, heldElsewhere, 0.55*segments*float64(len(media.Ladder)), "a third, were the copies spread evenly")
}
