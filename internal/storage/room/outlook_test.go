package room

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

const gib = 1 << 30

// machines gives each node a host and an empty disk of its own, of so many GiB.
func machines(sizes ...uint64) (nodes []Node) {
	for i, size := range sizes {
		nodes = append(nodes, Node{member.ID(i + 1), fmt.Sprint("h", i), Disk{Volume: uint64(i + 1), Free: size * gib, Total: size * gib}})
	}
	return nodes
}

func store(nodes []Node, on int, bytes uint64) {
	nodes[on].Stored += bytes
	for i := range nodes {
		if nodes[i].Volume == nodes[on].Volume {
			nodes[i].Free -= bytes
		}
	}
}

// prewarm stores pairs of copies for as long as two nodes take them.
func prewarm(nodes []Node, random *rand.Rand) {
	for {
		o := Assess(nodes)
		var open []int
		for _, i := range random.Perm(len(nodes)) {
			if !o.NoPrewarm.Has(nodes[i].ID) {
				open = append(open, i)
			}
		}
		if len(open) < 2 {
			return
		}
		store(nodes, open[0], gib/2)
		store(nodes, open[1], gib/2)
	}
}

func TestPrewarmLeavesRoomToLoseAnyHost(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		sizes := make([]uint64, 3+random.IntN(6))
		for i := range sizes {
			sizes[i] = 100 << random.IntN(5)
		}
		nodes := machines(sizes...)
		for i := 3; i < len(nodes); i++ {
			nodes[i].Host = nodes[random.IntN(i+1)].Host
		}
		prewarm(nodes, random)
		for _, lost := range nodes {
			var needed, left uint64
			for _, n := range nodes {
				if n.Host == lost.Host {
					needed += n.Stored
				} else {
					left += n.Free - n.PlaybackShare()
				}
			}
			require.NotZero(t, needed, "seed %d", seed)
			require.Less(t, needed, left, "seed %d", seed)
		}
	}
}

func TestNodesOnOneFileSystemCountItOnce(t *testing.T) {
	nodes := machines(500, 500, 500)
	for i := range nodes {
		nodes[i].Volume, nodes[i].Free, nodes[i].Growth = 7, 100*gib, gib/3600
	}
	o := Assess(nodes)
	require.InEpsilon(t, 100*gib, o.Bytes, 0.01)
	require.InEpsilon(t, 100*time.Hour/3, o.Lasts, 0.01)

	prewarm(nodes, rand.New(rand.NewPCG(1, 0)))
	require.InDelta(t, 60*gib, nodes[0].Free, gib, "half of what lay above twice playback's share")
	require.Empty(t, Assess(nodes).Short)
}

func TestAnOperatorsFloorReplacesTheDefault(t *testing.T) {
	nodes := machines(100, 100, 100)
	for i := range nodes {
		nodes[i].PrewarmFloor = 10 * gib
	}
	prewarm(nodes, rand.New(rand.NewPCG(1, 0)))
	require.InDelta(t, 10*gib, min(nodes[0].Free, nodes[1].Free), gib)
	require.Empty(t, Assess(nodes).NoRepair)
}

func TestOneMachineJoinsAFullCluster(t *testing.T) {
	nodes := machines(100, 100, 100, 100)
	for i := range 3 {
		store(nodes, i, 100*gib)
		nodes[i].Fault = "disk full"
	}
	o := Assess(nodes)
	require.Equal(t, "a segment needs two nodes to store it, and 1 can (n1: disk full)", o.Refusal)
	require.Equal(t, 3, o.Short.Len())
	require.True(t, o.Roomy.Has(4))
	require.Empty(t, Assess(nodes[:3]).Short, "there is nobody to hand copies to")
}

func TestNodesThatSayNothingAreNotRestricted(t *testing.T) {
	require.Zero(t, Assess([]Node{{ID: 1}, {ID: 2}}))
	require.Zero(t, Assess(nil))
}

func TestANodeEvictsToKeepAnHourOfRoom(t *testing.T) {
	// Copies could have 984 GiB of this disk.
	disk := func(stored, hourly uint64) Disk {
		return Disk{Evicts: true, Total: 1025 * gib, Free: (1025 - stored) * gib, Stored: stored * gib, Growth: hourly * gib / 3600}
	}
	for _, c := range []struct{ hourly, limit uint64 }{{0, 738}, {300, 684}, {5000, 492}} {
		require.Zero(t, disk(c.limit-1, c.hourly).Excess(1))
		require.InDelta(t, 124*gib, disk(c.limit+1, c.hourly).Excess(1), gib)
	}

	busy := disk(493, 5000)
	require.False(t, disk(493-busy.Excess(1)/gib-1, 5000).TakesPrewarm(), "or it would pour the catalogue into the archive")

	without := disk(1000, 0)
	without.Evicts = false
	require.Zero(t, without.Excess(1))

	belowFloor := disk(930, 0)
	belowFloor.PrewarmFloor = 100 * gib
	require.EqualValues(t, 5*gib, belowFloor.Excess(1), "prewarm gets no room back")

	nodes := machines(1025, 1025, 1025)
	for i := range nodes {
		nodes[i].Disk = disk(750, 100)
		nodes[i].Volume, nodes[i].Stored = 7, 250*gib
	}
	o := Assess(nodes)
	require.Zero(t, nodes[0].Excess(1))
	require.NotZero(t, nodes[0].Excess(o.Sharers[1]))
	require.Zero(t, o.Lasts, "while the archive works")
	nodes[1].ArchiveFault = "access denied"
	require.NotZero(t, Assess(nodes).Lasts)
	require.Equal(t, "n2: access denied", Assess(nodes).ArchiveFault)
}

func TestTheLastRoomIsForThoseWhoAreWatching(t *testing.T) {
	nodes := machines(100, 100, 100)
	store(nodes, 0, 98*gib)
	store(nodes, 1, 98*gib)
	require.False(t, Assess(nodes).Closed, "nobody is watching")
	nodes[0].Growth, nodes[1].Growth = gib/1000, gib/1000
	require.True(t, Assess(nodes).Closed)
	require.Empty(t, Assess(nodes).Refusal)
	require.False(t, Assess(nodes[2:]).Closed, "a node that is alone does not lack room")
}

func TestANodeWithoutTheOthersArchiveIsNamed(t *testing.T) {
	nodes := machines(500, 500, 500)
	require.Empty(t, Assess(nodes).ArchiveFault)
	nodes[0].Evicts, nodes[1].Evicts = true, true
	require.Contains(t, Assess(nodes).ArchiveFault, "n3: it was started without --archive")
	nodes[1].ArchiveFault = "access denied"
	require.Equal(t, "n2: access denied", Assess(nodes).ArchiveFault)
}
