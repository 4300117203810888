//go:build linux

package disks_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/harness"
	"github.com/wick-cluster/wick/test/rig"
)

func TestUpKeepsItsNodesOnAFullDisk(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3})
	disk := c.StopOntoDisk("512M")
	for _, n := range c.Nodes { // with folders elsewhere, no node frees a block of the full disk
		elsewhere := c.Dir + "." + n.ID
		rig.Run(t, "mv", n.Data, elsewhere)
		require.NoError(t, os.Symlink(elsewhere, n.Data))
	}
	require.NoError(t, os.RemoveAll(c.Manifest()))
	free := disk.Fill(0)

	log := filepath.Join(t.TempDir(), "up.log")
	up, err := harness.Start(rig.Command(rig.Binary(t), "up", "--data", c.Dir, "--slots", "16", "--prewarm", "off"), log)
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = up.Signal(os.Interrupt)
		assert.NoError(t, up.Wait())
	})
	said := func() string {
		text, _ := os.ReadFile(log)
		return string(text)
	}
	rig.Await(t, "it announces the cluster", func() bool { return up.Ended() || strings.Contains(said(), "wick is ready") })
	require.False(t, up.Ended(), said())
	for _, n := range c.Nodes {
		rig.Await(t, n.ID+" is ready", n.Ready)
	}

	free()
	rig.Await(t, "cluster.json is written", func() bool {
		manifest, _ := local.ReadManifest(c.Manifest())
		return len(manifest.Nodes) == len(c.Nodes)
	})
}

func TestANodeStartsOnADiskWithNoFreeInode(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3})
	n := c.Nodes[0]
	disk := c.MountDisksOf("512M")[n]
	rig.Kill(n)
	free := disk.UseUpInodes()
	require.Greater(t, disk.Free(), int64(100<<20))
	n.Start()
	rig.Await(t, "it is ready", n.Ready)
	first, err := n.API.Process(t.Context())
	require.NoError(t, err)

	free()
	rig.Await(t, "it has started again, with its ledger on the disk", func() bool {
		process, err := n.API.Process(t.Context())
		return err == nil && process.Ready && process.Started != first.Started
	})
}

func TestCopiesLeaveTheLastInodesToTheLedger(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3})
	n := c.Nodes[0]
	disk := c.MountDisksOf("512M")[n]
	rig.Kill(n)
	spare := filepath.Join(n.Data, "spare")
	for i := range 500 {
		require.NoError(t, os.MkdirAll(filepath.Join(spare, strconv.Itoa(i)), 0o700))
	}
	free := disk.UseUpInodes()
	require.NoError(t, os.RemoveAll(spare))
	n.Start()
	rig.Await(t, "it is ready", n.Ready)
	rig.Await(t, "it takes no copies", func() bool { return n.Sees(n).Fault == "disk full" })

	free()
	rig.Await(t, "it takes copies again", func() bool {
		seen := n.Sees(n)
		return seen.Up && seen.Fault == ""
	})
}

func TestARecoveryFromAFullDiskIsRefusedUntilThereIsRoom(t *testing.T) {
	refusal := refusesARecoveryUntilThereIsRoom(t, func(d *rig.Disk) func() { return d.Fill(0) })
	known.Bug(t, "too full", func(t require.TestingT) { require.Empty(t, refusal) })
}

func TestARecoveryFromADiskWithNoFreeInodeIsRefusedUntilThereIsRoom(t *testing.T) {
	refusesARecoveryUntilThereIsRoom(t, (*rig.Disk).UseUpInodes)
}

func refusesARecoveryUntilThereIsRoom(t *testing.T, fill func(*rig.Disk) (free func())) (refusal string) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3})
	disks := c.MountDisksOf("512M")
	survivor, lost := c.Nodes[0], c.Nodes[1:]
	rig.Kill(lost...)
	rig.Await(t, "the survivor misses its majority", func() bool {
		process, err := survivor.API.Process(t.Context())
		return err == nil && !process.Ready
	})
	for _, n := range lost {
		rig.Run(t, "find", n.Data, "-mindepth", "1", "-delete")
		n.Start()
	}
	before, err := survivor.API.Process(t.Context())
	require.NoError(t, err)
	free := fill(disks[survivor])

	args := []string{"recover", "--accept-loss", "--cluster", filepath.Join(c.Dir, local.ClusterFileName)}
	out, err := rig.Command(rig.Binary(t), args...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "the disk of n1 has been too full")
	after, err := survivor.API.Process(t.Context())
	require.NoError(t, err)
	require.Equal(t, before.Started, after.Started, "the node was not stopped")

	free()
	recovered, _ := rig.Run(t, rig.Binary(t), args...)
	require.Contains(t, recovered, "The cluster is recovered")
	return string(out)
}
