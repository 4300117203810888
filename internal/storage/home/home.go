// Package home names the node that a balancer sends a segment's viewers to, so that a copy can be
// put there and need not cross the cluster's network to be served.
//
// The rule is a consistent hash, and wick owns it. A balancer that sends a segment elsewhere is told its home
// (teach.go). HAProxy 2.6 happens to need no telling, since its own ring is the same. A home is only a saving:
// the ledger says where the copies are, and any node serves any segment.
package home

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// HAProxy 2.6 gives a server 16 points on the ring for each unit of its weight, and numbers them from
// its id times idSpacing.
const (
	pointsANode = 16 * 16
	idSpacing   = 4096
)

// Ring is the nodes' points, in order.
type Ring []point

type point struct {
	at   uint32
	node member.ID
}

// NewRing places the members.
func NewRing(members []member.Member) Ring {
	ring := make(Ring, 0, len(members)*pointsANode)
	for _, m := range members {
		for i := range uint32(pointsANode) {
			ring = append(ring, point{scatter(uint32(m.ID)*idSpacing + i), m.ID})
		}
	}
	slices.SortFunc(ring, func(a, b point) int { return cmp.Compare(a.at, b.at) })
	return ring
}

// Of gives the node whose point is nearest to a segment's, among those that are up, or None.
// The file is the segment's key written out, as a balancer finds it in a path.
func (r Ring) Of(file string, up func(member.ID) bool) member.ID {
	at := scatter(crc32.ChecksumIEEE([]byte(file)))
	after, _ := slices.BinarySearchFunc(r, at, func(p point, at uint32) int { return cmp.Compare(p.at, at) })
	before := after - 1 + len(r)
	for range min(len(r), pointsANode) { // which finds a node unless nearly all are down
		nearest := r[after%len(r)]
		if earlier := r[before%len(r)]; at-earlier.at <= nearest.at-at {
			nearest, before = earlier, before-1+len(r)
		} else {
			after++
		}
		if up(nearest.node) {
			return nearest.node
		}
	}
	return member.None
}

// scatter is Bob Jenkins's 32-bit integer hash times a large prime, which HAProxy calls avalanche.
func scatter(x uint32) uint32 {
	x = x + 0x7ed55d16 + x<<12
	x = x ^ 0xc761c23c ^ x>>19
	x = x + 0x165667b1 + x<<5
	x = (x + 0xd3a2646c) ^ x<<9
	x = x + 0xfd7046c5 + x<<3
	x = x ^ 0xb55a4f09 ^ x>>16
	return x * 3221225473
}
