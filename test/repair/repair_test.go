// Package repair_test checks that real nodes restore their copies, by looking at their disks.
package repair_test

import (
	"fmt"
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

// library is a cluster in which one title is saved whole.
type library struct {
	*rig.Cluster
	t      *testing.T
	hashes map[media.Key]string
}

func newLibrary(t *testing.T, nodes int, flags ...string) *library {
	rig.Parallel(t)
	const segments = 10
	c := rig.Up(t, rig.Options{Nodes: nodes, Catalog: rig.Titles(1, 4*segments), Flags: append(flags, "--repair-grace=2s")})
	c.Wick("warm", "t00001", "--wait")
	l := &library{Cluster: c, t: t, hashes: map[media.Key]string{}}
	for _, rendition := range media.Ladder {
		for index := range uint32(segments) {
			key := media.Key{Title: "t00001", Rendition: rendition, Index: index}
			l.hashes[key] = c.Nodes[0].Record(key).SHA256
		}
	}
	return l
}

// soundHashes is the set of hashes of what a node's disk really holds.
func soundHashes(n *rig.Node) map[string]bool {
	sound := map[string]bool{}
	for _, c := range n.Copies() {
		if c.Sound() {
			sound[c.Digest.String()] = true
		}
	}
	return sound
}

// awaitRepair waits until every segment has its first bytes on two hosts among the given nodes.
func (l *library) awaitRepair(live ...*rig.Node) {
	l.t.Helper()
	// A node whose copies have hung may well be the coordinator.
	asked, _ := l.Coordinator(slices.DeleteFunc(slices.Clone(l.Nodes), func(n *rig.Node) bool { return !n.Running() })...)
	rig.Await(l.t, "two sound copies of every segment", func() bool {
		time.Sleep(250 * time.Millisecond) // since each look hashes every disk
		disks := map[string]map[string]bool{}
		for _, n := range live {
			disks[n.ID] = soundHashes(n)
		}
		for key, hash := range l.hashes {
			record := asked.Record(key)
			require.Equal(l.t, hash, record.SHA256)
			a, b := record.Holders[0], record.Holders[1]
			if !disks[a][hash] || !disks[b][hash] || l.Node(a).Host == l.Node(b).Host {
				return false
			}
		}
		return asked.Status().UnderReplicated == 0
	})
}

func (l *library) holders(key media.Key) (nodes []*rig.Node) {
	for _, id := range l.Nodes[0].Record(key).Holders {
		nodes = append(nodes, l.Node(id))
	}
	return nodes
}

var opening = media.Key{Title: "t00001"}

func TestTheCountIsExactWhileNothingCanBeRepaired(t *testing.T) {
	if rig.Simulates(t, TestTheCountIsExactWhileNothingCanBeRepaired) {
		return
	}
	l := newLibrary(t, 5)
	l.Unbundle(func() {
		for _, n := range l.Nodes {
			n.Argv = append(n.Argv, "--repair-grace=1h")
		}
	})
	lost, want := l.holders(opening), 0
	for key := range l.hashes {
		if slices.ContainsFunc(l.holders(key), func(n *rig.Node) bool { return slices.Contains(lost, n) }) {
			want++
		}
	}
	rig.Kill(lost...)
	asked := l.Except(lost...)[0]
	rig.Await(t, "the exact count", func() bool { return asked.Status().UnderReplicated == want })
	for _, n := range lost {
		n.Start()
	}
	l.awaitRepair(l.Nodes...)
	require.Zero(t, l.Metric("wick_repairs_total"))
}

func TestBothHoldersOfASegmentAreLost(t *testing.T) {
	if rig.Simulates(t, TestBothHoldersOfASegmentAreLost) {
		return
	}
	l := newLibrary(t, 5)
	lost := l.holders(opening)
	rig.Kill(lost...)
	l.awaitRepair(l.Except(lost...)...)
}

func TestBothHoldersComeBackEmpty(t *testing.T) {
	if rig.Simulates(t, TestBothHoldersComeBackEmpty) {
		return
	}
	l := newLibrary(t, 5)
	lost := l.holders(opening)
	rig.Kill(lost...)
	for _, n := range lost {
		require.NoError(t, os.RemoveAll(n.Data))
		n.Start()
	}
	l.awaitRepair(l.Nodes...)
}

func TestADiskThatRottedAllOverIsRewritten(t *testing.T) {
	for name, flags := range map[string][]string{"packs": {fmt.Sprint("--bytes-scale=", rig.PackScale)}, "files": nil} {
		t.Run(name, rig.Simulated(func(t *testing.T) {
			l := newLibrary(t, 3, flags...)
			rotten := l.holders(opening)[0]
			rotten.Kill()
			for _, c := range rotten.Copies() {
				require.Equal(t, name == "files", c.Offset == 0)
				c.Flip()
			}
			rotten.Start()
			l.awaitRepair(l.Nodes...)
		}))
	}
}

func TestCopiesSpreadAgainWhenTheOtherHostReturns(t *testing.T) {
	if rig.Simulates(t, TestCopiesSpreadAgainWhenTheOtherHostReturns) {
		return
	}
	l := newLibrary(t, 3, "--hosts=2")
	alone := l.Nodes[slices.IndexFunc(l.Nodes, func(n *rig.Node) bool {
		others := l.Except(n)
		return others[0].Host == others[1].Host
	})]
	alone.Kill()
	rig.Await(t, "both copies on the one host left", func() bool {
		return len(l.Except(alone)[0].Copies()) == len(l.hashes) && len(l.Except(alone)[1].Copies()) == len(l.hashes) &&
			!slices.Contains(l.Except(alone)[0].Record(opening).Holders, alone.ID)
	})
	alone.Start()
	l.awaitRepair(l.Nodes...)
}

func TestCopiesArePartedWithin3SecondsOfAHostsReturn(t *testing.T) {
	if rig.Simulates(t, TestCopiesArePartedWithin3SecondsOfAHostsReturn) {
		return
	}
	c := rig.Up(t, rig.Options{Nodes: 5, BytesScale: rig.FileScale, Flags: []string{"--hosts=2", "--repair-grace=2s"}})
	byHost := slices.SortedFunc(slices.Values(c.Nodes), func(a, b *rig.Node) int { return strings.Compare(a.Host, b.Host) })
	lost := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *rig.Node) bool { return n.Host == byHost[2].Host })
	rest := c.Except(lost...)
	rig.Kill(lost...)
	c.Coordinator(rest...)
	saved := c.Fill(60, rest...)
	audience := c.Watch()
	for _, n := range lost {
		n.Start()
	}
	c.Coordinator()
	time.Sleep(3 * time.Second)
	for key := range saved {
		require.True(t, slices.ContainsFunc(rest[0].Holders(key), func(n *rig.Node) bool { return slices.Contains(lost, n) }), "%s", key)
	}
	audience.Judge()
}
