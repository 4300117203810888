//go:build linux

// Package zones takes whole zones away from clusters, on simulated time.
package zones

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.MainWithoutVideo(m) }

const survives = "it survives the loss of any one"

func upInZones(t *testing.T, nodes int, flags ...string) *rig.Cluster {
	return rig.Up(t, rig.Options{Nodes: nodes, BytesScale: 0.02, Flags: append(flags, "--zones", "3")})
}

func zoneOf(c *rig.Cluster, n *rig.Node) []*rig.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(other *rig.Node) bool { return other.Zone != n.Zone })
}

func awaitSurvival(t *testing.T, c *rig.Cluster) {
	t.Helper()
	rig.Await(t, survives, func() bool { return strings.Contains(c.Wick("status"), survives) })
}

// inOneZone counts the segments whose holders share a zone, by the cluster's own list of members.
func inOneZone(c *rig.Cluster, saved rig.Saved) (count int) {
	asked := c.Nodes[0]
	for key := range saved {
		if holders := asked.Holders(key); asked.Sees(holders[0]).Zone == asked.Sees(holders[1]).Zone {
			count++
		}
	}
	return count
}

// faults take a zone away, and give the way to bring it back.
var faults = map[string]func(c *rig.Cluster, zone []*rig.Node) (mend func()){
	"killed": func(_ *rig.Cluster, zone []*rig.Node) func() {
		rig.Kill(zone...)
		return func() {
			for _, n := range zone {
				n.Start()
				time.Sleep(2 * time.Second)
			}
		}
	},
	"silent": func(c *rig.Cluster, zone []*rig.Node) func() {
		c.SetLinks(zone, c.Except(zone...), rig.Link{Dropped: true})
		c.SetLinks(c.Except(zone...), zone, rig.Link{Dropped: true})
		return c.Heal
	},
}

func TestTheCoordinatorsZoneIsLostAndReturns(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, rig.Simulated(func(t *testing.T) {
			c := upInZones(t, 9, "--repair-grace", "2s")
			saved := c.Save(60)
			require.Zero(t, inOneZone(c, saved))
			awaitSurvival(t, c)
			coordinator, _ := c.Coordinator()
			lost := zoneOf(c, coordinator)
			left := c.Except(lost...)

			viewers := c.Watch()
			mend := fault(c, lost)
			c.Coordinator(left...)
			time.Sleep(12 * time.Second)
			saved.ServedBy(left[0], left[1])
			status, _ := rig.Run(t, rig.Binary(t), "status", "--server", left[0].URL, "--token", c.Token)
			require.Contains(t, status, "Zone "+coordinator.Zone+" is down")
			require.NotContains(t, status, survives)

			mend()
			c.Coordinator()
			viewers.Judge()
			awaitSurvival(t, c)
			require.Zero(t, c.Metric("wick_segments_rebuilt_total"))
			require.Zero(t, c.Metric(`wick_repairs_total{action="replace"}`))
			require.Zero(t, c.Metric(`wick_repairs_total{action="reencode"}`))
			require.LessOrEqual(t, c.Metric("wick_repairs_total"), 5.0, "only saves that the fault overtook may need to move")
		}))
	}
}

func TestAHostWithoutAZoneStopsNoWarming(t *testing.T) {
	if rig.Simulates(t, TestAHostWithoutAZoneStopsNoWarming) {
		return
	}
	const seconds = 40
	c := rig.Up(t, rig.Options{Nodes: 4, BytesScale: 0.02, Catalog: rig.Titles(1, seconds)})
	c.Operate("zone", "set", "h1@a", "h2@b", "h3@c")
	c.Wick("warm", "t00001")
	rig.Await(t, "every segment is saved", func() bool {
		time.Sleep(time.Second)
		title, err := c.Nodes[0].API.Title(t.Context(), "t00001")
		return err == nil && title.SavedSegments == media.Tiers*seconds/4
	})
	require.NotEmpty(t, c.Nodes[3].Copies(), "the host takes no share")
}

func TestARunningClusterIsGivenZonesAndKeepsThemWhenEveryLedgerIsLost(t *testing.T) {
	if rig.Simulates(t, TestARunningClusterIsGivenZonesAndKeepsThemWhenEveryLedgerIsLost) {
		return
	}
	c := rig.Up(t, rig.Options{Nodes: 6, BytesScale: 0.02})
	saved := c.Save(60)
	require.NotContains(t, c.Wick("status"), "Zones")

	c.Operate("zone", "set", "h1@east", "h2@east", "h3@west", "h4@west")
	require.Contains(t, c.Wick("status"), "these hosts have no zone: h5, h6")
	require.Contains(t, c.Operate("zone", "set", "h5@north", "h6@north"), "3 zones")
	awaitSurvival(t, c)
	require.Zero(t, inOneZone(c, saved))
	require.Positive(t, c.Metric(`wick_repairs_total{action="spread"}`))

	backup := filepath.Join(t.TempDir(), "ledger.backup")
	c.Wick("ledger", "backup", backup)
	rig.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "ledger")))
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "raft")))
		n.Start()
	}
	rig.Await(t, "the nodes answer that they have no ledger", func() bool {
		said, _ := rig.Command(rig.Binary(t), "recover", "--cluster", c.ClusterFile()).CombinedOutput()
		return strings.Contains(string(said), "go on from an empty ledger")
	})
	c.Operate("recover", "--accept-loss")
	c.Restore(backup)
	awaitSurvival(t, c)
	require.Zero(t, inOneZone(c, saved))
	saved.ServedBy(c.Nodes[0])
}

func TestWickUpGivesZonesToAClusterThatHadNone(t *testing.T) {
	if rig.Simulates(t, TestWickUpGivesZonesToAClusterThatHadNone) {
		return
	}
	c := rig.Up(t, rig.Options{Nodes: 6, BytesScale: 0.02})
	saved := c.Save(30)
	c.Stop()
	c.Start("--zones", "3")
	require.Len(t, zoneOf(c, c.Nodes[0]), 2)
	awaitSurvival(t, c)
	require.Zero(t, inOneZone(c, saved))
}

func TestAMachineThatJoinsMustNameItsZone(t *testing.T) {
	if rig.Simulates(t, TestAMachineThatJoinsMustNameItsZone) {
		return
	}
	c := upInZones(t, 3)
	join := []string{"join", "--remote", "--host", "delta", "--cluster", filepath.Join(c.Dir, local.ClusterFileName)}
	said, err := rig.Command(rig.Binary(t), join...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "give that of delta with --zone: the cluster has z1, z2, z3")
	rig.Run(t, rig.Binary(t), append(join, "--zone", "z2")...)
	require.Contains(t, c.Wick("status"), "delta@z2")
}
