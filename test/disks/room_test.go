//go:build linux

package disks_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// namedTitles writes a catalogue whose rows have about 600 bytes each.
func namedTitles(t *testing.T, count, edition int) (path string) {
	var csv strings.Builder
	csv.WriteString("id,duration,name\n")
	for i := range count {
		fmt.Fprintf(&csv, "named%d,8,%sof edition %d\n", i, strings.Repeat("long name ", 60), edition)
	}
	path = filepath.Join(t.TempDir(), "named.csv")
	require.NoError(t, os.WriteFile(path, []byte(csv.String()), 0o600))
	return path
}

// outrunLog renames titles until no running node's log reaches back to the present.
func outrunLog(t *testing.T, c *rig.Cluster, running []*rig.Node) {
	var newest []string
	for _, n := range running {
		segments, _ := filepath.Glob(filepath.Join(n.Data, "raft", "*.log"))
		newest = append(newest, segments[len(segments)-1])
	}
	for edition := 0; len(newest) > 0; edition++ {
		require.Less(t, edition, 40, "the logs are never compacted")
		c.Wick("catalog", "import", namedTitles(t, 8000, edition))
		for len(newest) > 0 {
			if _, err := os.Stat(newest[0]); err == nil {
				break
			}
			newest = newest[1:]
		}
	}
}

func TestANodeThatCaughtUpOnAFullDiskKeepsItsPlaceInTheMajority(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3, Catalog: rig.Titles(2, 8)})
	lost, other, full := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	disk := c.MountDisksOf("512M")[full]
	rig.Kill(full)
	c.Coordinator(lost, other)
	outrunLog(t, c, []*rig.Node{lost, other})
	free := disk.Fill(0)
	full.Start()
	rig.Await(t, "it is ready on its full disk", full.Ready)
	rig.Await(t, "it does not count as up", func() bool {
		return other.Metric("wick_cluster_nodes_up") == 2 && strings.Contains(c.Wick("status"), "don't count as up: n3")
	})
	c.Wick("catalog", "withdraw", "t00001")

	rig.Kill(lost, other, full)
	free()
	other.Start()
	full.Start()
	for _, n := range []*rig.Node{other, full} {
		rig.Await(t, n.ID+" is ready", n.Ready)
		title, err := n.API.Title(t.Context(), "t00001")
		require.NoError(t, err)
		require.EqualValues(t, "withdrawn", title.State)
	}
}

func TestAnImportThatWouldFillTheDisksIsRefusedAndADeletionIsNot(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3, Catalog: rig.Titles(2, 8)})
	disk := c.ShareDisk("512M")
	awaitRoom := func(want bool) {
		for _, n := range c.Nodes {
			rig.Await(t, n.ID+" has heard of the room", func() bool { return n.Metric("wick_cluster_room_bytes") > 0 == want })
		}
	}
	awaitRoom(true)
	free := disk.Fill(20 << 20) // within the ledgers' reserve
	awaitRoom(false)
	large := namedTitles(t, 8000, 0)
	require.Contains(t, c.Refuses("catalog", "import", large), "the disks are too full")
	c.Wick("catalog", "import", namedTitles(t, 10, 0))
	c.Wick("catalog", "delete", "--yes", "t00001")

	free()
	awaitRoom(true)
	c.Wick("catalog", "import", large)
}

func TestARemovalThatTheDisksHaveNoRoomForSaysSo(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3})
	disk := c.ShareDisk("512M")
	c.Save(12)
	leaver := slices.MaxFunc(c.Nodes, func(a, b *rig.Node) int { return cmp.Compare(a.Sees(a).Copies, b.Sees(b).Copies) })
	free := disk.Fill(40 << 20) // within the room that is kept for playback
	for _, n := range c.Nodes {
		rig.Await(t, n.ID+" takes no repair", func() bool { return leaver.Sees(n).NoRepair })
	}
	require.Contains(t, c.Refuses("remove", leaver.ID), "there is no room on")
	require.Contains(t, c.Wick("status"), "A drain waits")

	free()
	c.Wick("remove", leaver.ID)
}

// recoverWithLoss runs the command that gives up whatever only the lost folders had.
func recoverWithLoss(t *testing.T, c *rig.Cluster) {
	for _, n := range c.Nodes {
		rig.Await(t, n.ID+" answers", func() bool { return n.Get("/readyz").Err == nil })
	}
	require.Contains(t, c.Operate("recover", "--accept-loss"), "The cluster is recovered")
}

func TestTheOnlySurvivorKeepsWhatItCopiedOnAFullDisk(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3, Catalog: rig.Titles(2, 8)})
	lost, survivor := c.Nodes[:2], c.Nodes[2]
	disk := c.MountDisksOf("512M")[survivor]
	rig.Kill(survivor)
	c.Coordinator(lost...)
	outrunLog(t, c, lost)
	free := disk.Fill(0)
	survivor.Start()
	rig.Await(t, "it is ready on its full disk", survivor.Ready)
	starts := func() int { return strings.Count(survivor.Log(), `"msg":"started"`) }
	before := starts()

	rig.Kill(lost...)
	free()
	rig.Await(t, "it has restarted", func() bool { return starts() > before })
	for _, n := range lost {
		rig.Run(t, "find", n.Data, "-mindepth", "1", "-delete")
		n.Start()
	}
	recoverWithLoss(t, c)
	c.Operate("recover", "--no-backup")
	rig.Await(t, "it is ready", survivor.Ready)
	_, err := survivor.API.Title(t.Context(), "named7999")
	require.NoError(t, err)
}

func TestTheRestoreThatARecoveryWaitsForIsNotRefusedForRoom(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3, Catalog: rig.Titles(2, 8)})
	disks := c.MountDisksOf("1000M")
	c.Save(2)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Wick("ledger", "backup", backup)
	rig.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		rig.Run(t, "rm", "-r", filepath.Join(n.Data, "raft"), filepath.Join(n.Data, "ledger"))
		disks[n].Fill(22 << 20) // less than the half of the reserve that no import may take
		n.Start()
	}
	recoverWithLoss(t, c)
	for _, n := range c.Nodes {
		rig.Await(t, n.ID+" has described its disk", func() bool { return c.Nodes[0].Sees(n).NoRepair })
	}
	rig.Await(t, "the coordinator knows that the disks are full", func() bool {
		return strings.Contains(c.Operate("status"), "and 0 can")
	})
	c.Operate("ledger", "restore", backup)
	_, err := c.Nodes[0].API.Title(t.Context(), "t00001")
	require.NoError(t, err)
}
