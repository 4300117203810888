//go:build linux

// Package disks_test empties, rolls back, rots, fills and stalls nodes' disks while viewers watch.
package disks_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.MainWithoutVideo(m) }

// largestMinority is the coordinator and one more, of five.
func largestMinority(c *rig.Cluster) []*rig.Node {
	coordinator, _ := c.Coordinator()
	return []*rig.Node{coordinator, c.Except(coordinator)[0]}
}

func startAll(c *rig.Cluster, nodes []*rig.Node) {
	c.Note("starting %v", nodes)
	for _, n := range nodes {
		n.Start()
	}
	c.Coordinator()
}

func TestEmptyDisks(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5})
	audience := c.Watch()
	saved, victims := c.Fill(30), largestMinority(c)

	rig.Kill(victims...)
	for _, n := range victims {
		n.Wipe()
	}
	startAll(c, victims)

	saved.AwaitRepair(victims[0]) // before any request can prompt it
	saved.ServedBy(c.Nodes...)

	// The nodes that were emptied are now needed for a majority.
	rig.Kill(c.Except(victims...)[:2]...)
	saved.ServedBy(victims...)
	audience.Judge()
}

func TestOldDisks(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5})
	audience := c.Watch()
	victims := largestMinority(c)
	restores := []func(){victims[0].Backup(), victims[1].Backup()}

	// After the backups, the victims vote in another epoch and take more copies.
	coordinator, _ := c.Coordinator()
	coordinator.Kill()
	c.Coordinator(c.Except(coordinator)...)
	startAll(c, []*rig.Node{coordinator})
	saved := c.Save(30)

	rig.Kill(victims...)
	for _, restore := range restores {
		restore()
	}
	startAll(c, victims)

	saved.AwaitRepair(victims[0])
	rig.Kill(c.Except(victims...)[:2]...)
	saved.ServedBy(victims...)
	audience.Judge()
}

func TestWholeClusterReturnsWithAnOldAndAnEmptyDisk(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5})
	audience := c.Watch()
	victims := largestMinority(c)
	restore := victims[0].Backup()
	saved := c.Save(30)

	rig.Kill(c.Nodes...)
	end := audience.NoMajority()
	restore()
	victims[1].Wipe()
	startAll(c, c.Nodes)
	end()

	saved.AwaitRepair(victims[0])
	saved.ServedBy(c.Nodes...)
	audience.Judge()
}

func flipByte(t *testing.T, path string) {
	body, err := os.ReadFile(path)
	require.NoError(t, err)
	body[len(body)/2] ^= 0x10
	require.NoError(t, os.WriteFile(path, body, 0o600))
}

func TestDamagedCopies(t *testing.T) {
	t.Parallel()
	t.Run("in packs", func(t *testing.T) { damageCopies(t, rig.Options{Nodes: 5, BytesScale: rig.PackScale}) })
	t.Run("in files", func(t *testing.T) { damageCopies(t, rig.Options{Nodes: 5}) })
}

func damageCopies(t *testing.T, options rig.Options) {
	rig.Parallel(t)
	c := rig.Up(t, options)
	audience := c.Watch()
	damages := []func(rig.Copy){rig.Copy.Flip, rig.Copy.Cut, rig.Copy.Delete}
	saved, number := c.Fill(12), 0
	for key, digest := range saved {
		for _, holder := range c.Nodes[0].Holders(key)[:1+number%2] { // one copy, or both
			stored, ok := holder.Copy(key, digest)
			require.True(t, ok)
			damages[number%len(damages)](stored)
		}
		number++
	}
	for _, n := range c.Nodes { // each forgets what it had in memory
		n.Kill()
		startAll(c, []*rig.Node{n})
	}

	saved.ServedBy(c.Nodes...)
	saved.AwaitRepair(c.Nodes[0])
	audience.Judge()
}

// A node whose log or ledger has rotted never answers wrongly, and mends itself.
func TestRottenLogAndLedger(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"raft", "ledger"} {
		t.Run(folder, func(t *testing.T) {
			rig.Parallel(t)
			c := rig.Up(t, rig.Options{Nodes: 5, Catalog: rig.Titles(40_000, 600)}) // too many to stay in memory
			audience := c.Watch()
			saved, victim := c.Save(30), c.Nodes[0]
			rig.Await(t, "the ledger has a table", func() bool {
				return slices.ContainsFunc(victim.Files("ledger"), func(path string) bool { return strings.HasSuffix(path, ".sst") })
			})
			victim.Kill()
			damaged := 0
			for _, path := range victim.Files(folder) {
				if info, err := os.Stat(path); err == nil && info.Size() > 1000 && !strings.Contains(path, "OPTIONS") {
					flipByte(t, path)
					damaged++
				}
			}
			require.NotZero(t, damaged)

			victim.Start()
			rig.Await(t, "it is ready", victim.Ready)
			for key, digest := range saved {
				if reply := victim.Segment(key); reply.Err == nil && reply.Status != 503 {
					require.Equal(t, digest, reply.Whole(t))
				}
			}
			rig.Await(t, "it can list every title", func() bool {
				page, err := victim.API.Titles(t.Context(), "", 40_000)
				return err == nil && len(page.Titles) == 40_000
			})
			c.Coordinator()
			saved.ServedBy(c.Nodes...)
			audience.Judge()
		})
	}
}

// sickDisk checks that a node with a bad disk is named, holds nothing new, and harms no start.
func sickDisk(t *testing.T, cause string, sicken func(*rig.Disk) (cure func())) {
	t.Parallel()
	for _, role := range []string{"follower", "coordinator"} {
		t.Run(role, func(t *testing.T) {
			rig.Parallel(t)
			c := rig.Up(t, rig.Options{Nodes: 5})
			disks := c.MountDisks()
			audience := c.Watch()
			saved := c.Fill(10)
			victim, _ := c.Coordinator()
			if role == "follower" {
				victim = c.Except(victim)[0]
			}
			rest := c.Except(victim)

			c.Note("the disk of %s: %s", victim, cause)
			cure := sicken(disks[victim])
			rig.Await(t, "the fault shows", func() bool {
				state := rest[0].Sees(victim)
				return strings.Contains(state.Fault, cause) || !state.Up
			})
			keys := c.NewTitles(8)
			for i, reply := range rig.BeginAll(keys, rest...) {
				(<-reply).Within(t, rig.ColdLimit).Whole(t)
				require.NotContains(t, rest[0].Holders(keys[i]), victim)
			}
			saved.ServedBy(rest...)
			time.Sleep(rig.ColdLimit)

			c.Note("cured")
			cure()
			if !victim.Running() {
				c.Note("%s had stopped", victim)
				victim.Start()
			}
			rig.Await(t, "the fault clears", func() bool { state := rest[0].Sees(victim); return state.Up && state.Fault == "" })
			rig.Await(t, "it holds copies again", func() bool {
				return slices.ContainsFunc(c.Save(2, victim).Keys(), func(key media.Key) bool { return slices.Contains(victim.Holders(key), victim) })
			})
			saved.ServedBy(victim)
			audience.Judge()
		})
	}
}

func TestDiskPastItsReserve(t *testing.T) {
	sickDisk(t, "full", func(d *rig.Disk) func() { return d.Fill(16 << 20) })
}

func TestDiskWithNoByteLeft(t *testing.T) {
	sickDisk(t, "full", func(d *rig.Disk) func() { return d.Fill(0) })
}

func TestStalledDisk(t *testing.T) {
	sickDisk(t, "stalled", func(d *rig.Disk) func() {
		d.Freeze()
		return d.Thaw
	})
}
