//go:build linux

// Package room_test lets real disks run out of room while viewers watch.
package room_test

import (
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/harness"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.MainWithoutVideo(m) }

// few viewers, at the lowest rendition, add what these small disks can take for the length of a test.
var few = []string{"--viewers", "10", "--mix", "1,0,0,0"}

// prewarmOn turns prewarm on for when the nodes next start.
func prewarmOn(c *rig.Cluster) {
	for _, n := range c.Nodes {
		n.Argv = append(n.Argv, "--prewarm=on")
	}
}

// awaitQuiet waits until segments were saved, and then none for so long.
func awaitQuiet(t *testing.T, c *rig.Cluster, what string, quiet time.Duration) {
	var saved uint64
	var since time.Time
	rig.Await(t, what, func() bool {
		if now := c.Nodes[0].Overview().SavedSegments; now != saved {
			saved, since = now, time.Now()
		}
		return saved > 0 && time.Since(since) > quiet
	})
	c.Note("%s, with %d segments saved", what, saved)
}

func TestPrewarmLeavesRoomToLoseTheLargestHost(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5, Flags: []string{"--hosts=3", "--repair-grace=2s"}})
	prewarmOn(c)
	disks := c.MountDisksOf("640M")
	awaitQuiet(t, c, "prewarm has stopped", 3*time.Second)
	lost := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *rig.Node) bool { return n.Host != c.Nodes[0].Host })
	if len(lost) == 1 {
		lost = slices.DeleteFunc(slices.Clone(c.Nodes), func(n *rig.Node) bool { return n.Host != c.Nodes[1].Host })
	}
	require.Len(t, lost, 2)
	rest := c.Except(lost...)

	audience := c.Watch(few...)
	rig.Kill(lost...)
	c.Coordinator(rest...)
	rig.Await(t, "their copies are made again", func() bool {
		return rest[0].Sees(lost[0]).Copies+rest[0].Sees(lost[1]).Copies == 0
	})
	for _, n := range rest {
		c.Note("%s has %d MiB free", n, disks[n].Free()>>20)
		require.Empty(t, rest[0].Sees(n).Fault)
	}
	c.Save(6, rest...)
	for _, n := range lost {
		n.Start()
	}
	c.Coordinator()
	audience.Judge()
}

func TestALaptopsDiskCountsOnceAndStaysItsUsers(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	prewarmOn(c)
	const size = 2 << 30
	disk := c.ShareDisk("2G")
	awaitQuiet(t, c, "prewarm has stopped", 3*time.Second)
	require.Greater(t, disk.Free(), int64(size/2))
	require.Less(t, disk.Free(), int64(size*3/4), "prewarm takes its share")
	require.Zero(t, c.Nodes[0].Overview().Room.Lasts, "prewarm stops by itself, so it sets no date")
	require.InEpsilon(t, disk.Free(), c.Nodes[0].Overview().Room.Bytes, 0.12, "all but the ledger's reserve")

	c.Wick("catalog", "import", c.WriteFile("premiere.csv", "id,duration\npremiere,20\n"))
	c.Wick("warm", "premiere")
	rig.Await(t, "a pinned title is saved all the same", func() bool {
		return c.Nodes[0].Record(media.Key{Title: "premiere", Rendition: media.R1080, Index: 4}).Saved && len(c.Nodes[0].Overview().Warming) == 0
	})

	began, before := time.Now(), disk.Free()
	c.Watch(few...).Judge()
	// The pace is averaged over a minute at least.
	pace := float64(before-disk.Free()) / max(time.Since(began), time.Minute).Seconds()
	rig.Await(t, "every node says how long the room lasts", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(n *rig.Node) bool {
			return math.Abs(math.Log2(n.Metric("wick_cluster_room_seconds")*pace/float64(disk.Free()))) > 1
		})
	})
	require.Contains(t, c.Wick("status"), "for new copies, which lasts")
	require.True(t, c.Nodes[0].Overview().Room.Burst, "so it is a warning only in its last hour")
}

func TestOneMoreMachineIsEnoughForAFullCluster(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	disks := c.MountDisksOf("1G")
	saved := rig.Saved{}
	const fitAtOnce = 6 // a start takes 8 of the 48 slots, so none waits, and none may be refused
	for keys := range slices.Chunk(c.NewTitles(120), fitAtOnce) {
		for i, reply := range rig.BeginAll(keys, c.Nodes...) {
			saved[keys[i]] = (<-reply).Whole(t)
		}
	}
	unsaved := c.NewTitle()
	refused := func(cause string) bool {
		reply := c.Nodes[0].Get("/titles/" + string(unsaved.Title) + "/master.m3u8")
		if reply.Status == http.StatusServiceUnavailable {
			reply.Refused(t)
		}
		return reply.Status == http.StatusServiceUnavailable && strings.Contains(string(reply.Body), "room to store") &&
			strings.Contains(c.Wick("status"), cause)
	}

	c.Note("one node is full")
	disks[c.Nodes[0]].Fill(30 << 20)
	rig.Await(t, "it says so", func() bool { return c.Nodes[1].Sees(c.Nodes[0]).Fault != "" })
	encoded := c.Nodes[0].Metric("wick_encodes_total")
	c.Save(40)
	require.Greater(t, c.Nodes[0].Metric("wick_encodes_total"), encoded, "a full node encodes for the others")

	c.Note("the others are nearly full")
	audience := c.Watch(few...)
	end := audience.NoRoom()
	for _, n := range c.Nodes[1:] {
		disks[n].Fill(90 << 20)
	}
	rig.Await(t, "new viewers are refused", func() bool { return refused("kept for those who are watching") })
	awaitQuiet(t, c, "those who were let in have finished", 10*time.Second)

	c.Note("all are full")
	for _, d := range disks {
		d.Fill(30 << 20)
	}
	rig.Await(t, "status gives the cause", func() bool { return refused("needs two nodes to store it, and 0 can") })
	c.Nodes[1].Segment(unsaved).Refused(t)
	saved.ServedBy(c.Nodes[2])

	c.Note("a machine joins")
	file, err := os.ReadFile(filepath.Join(c.Dir, local.ClusterFileName))
	require.NoError(t, err)
	join, err := harness.Start(rig.Command(rig.Binary(t), "join", "--cluster", c.WriteFile("copy.cluster", string(file)), "--host", "newcomer",
		"--address", "127.0.0.1", "--nodes", "1", "--slots", "16", "--prewarm", "off", "--port", fmt.Sprint(rig.Ports(t)), "--data", filepath.Join(filepath.Dir(c.Dir), "newcomer")),
		filepath.Join(c.Dir, "logs", "join.log"))
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = join.Signal(os.Interrupt)
		_ = join.Wait()
	})
	rig.Await(t, "every node has room again", func() bool {
		cluster := c.Nodes[0].Overview()
		return len(cluster.Nodes) == 4 && !cluster.Room.Closed && !slices.ContainsFunc(cluster.Nodes, func(n api.Node) bool { return !n.Up || n.Fault != "" })
	})
	end()
	c.Note("there is room")
	c.Nodes[1].Segment(unsaved).Within(t, rig.ColdLimit).Whole(t)
	saved.ServedBy(c.Nodes...)
	audience.Judge()
}

func TestNodesThatStartedOnAFullDiskRestartInTurn(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	disk := c.ShareDisk("512M")
	rig.Kill(c.Nodes...)
	free := disk.Fill(0)
	for _, n := range c.Nodes {
		n.Start()
	}
	for _, n := range c.Nodes {
		rig.Await(t, n.ID+" is ready on the full disk", n.Ready)
	}

	free()
	isReady := regexp.MustCompile(`\bready\b.*\bafter\b`)
	count := func() (left, back int) {
		for _, n := range c.Nodes {
			if _, since, found := strings.Cut(n.Log(), "the disk has room for the ledger"); found {
				left++
				if isReady.MatchString(since) {
					back++
				}
			}
		}
		return left, back
	}
	rig.Await(t, "all have begun to restart", func() bool { left, _ := count(); return left == len(c.Nodes) })
	_, back := count()
	require.Positive(t, back, "the last must not leave before the first is back")
}
