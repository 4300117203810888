//go:build linux

package chaos

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func withLargeNodes(x *trial, o *rig.Options) {
	o.Nodes, o.Slots, o.Prewarm = pick(x, 4, 5, 5, 7), 1024, false
}

// divide adds so many workers that the cluster has two or three shares.
func (x *trial) divide() {
	token := x.WorkerToken("fleet")
	for range pick(x, 9, 13) - len(x.Nodes) {
		x.StartWorker(token, pick(x, x.Nodes...), "--slots", "1024")
	}
	x.deputies()
}

// deputies waits until the shares stand, with the titles spread over them, and the coordinator has given its own away.
func (x *trial) deputies() (deputies []*rig.Node) {
	rig.Await(x.t, "the cluster is divided", func() bool {
		cluster, err := x.Nodes[0].API.Cluster(x.t.Context())
		deputies = nil
		for _, s := range cluster.Shares {
			at := slices.IndexFunc(x.Nodes, func(n *rig.Node) bool { return n.ID == s.Deputy })
			if s.Titles > 0 && s.Deputy != cluster.Coordinator {
				deputies = append(deputies, x.Nodes[at])
			}
		}
		return err == nil && len(deputies) > 1 && len(deputies) == len(cluster.Shares)
	})
	return deputies
}

// TestFaultsInShares is TestFaults for a cluster of several shares. Most faults strike a deputy.
func TestFaultsInShares(t *testing.T) {
	eachSeed(t, func(x *trial) {
		x.divide()
		for range *rounds {
			x.keepAnOldDisk()
			x.replaceWorker()
			if f := pick(x, faults...); x.oneIn(3) {
				x.strike(f)
			} else {
				x.strikeAt(f, x.aDeputyAndMaybeTheCoordinator(), 6*time.Second)
			}
			time.Sleep(*rest)
		}
		x.checkCalm()
		x.deputies()
		x.audience.Judge()
	}, withLargeNodes)
}

func (x *trial) aDeputyAndMaybeTheCoordinator() []*rig.Node {
	victims := []*rig.Node{pick(x, x.deputies()...)}
	coordinator, _ := x.Coordinator()
	x.Note("the coordinator is %s", coordinator)
	if len(x.Nodes) >= 5 && x.oneIn(3) {
		victims = append(victims, coordinator)
	}
	return victims
}

// TestStormsInShares is TestStorms for such a cluster. Its recovered ledger has a table whose deputies are all gone.
func TestStormsInShares(t *testing.T) {
	eachSeed(t, func(x *trial) {
		x.divide()
		x.weatherStorms()
	}, withLargeNodes)
}

func TestDeputiesKeepTheirQueuesThroughAnElection(t *testing.T) {
	eachSeed(t, func(x *trial) {
		t := x.t
		x.divide()
		begun := func(nodes []*rig.Node) (queues int) {
			for _, n := range nodes {
				queues += strings.Count(n.Log(), "began a queue")
			}
			return queues
		}
		time.Sleep(time.Second)
		old, _ := x.Coordinator()
		rest := x.Except(old)
		before := begun(rest)
		old.Kill()
		_, epoch := x.Coordinator(rest...)
		for _, key := range x.NewTitles(3) {
			rest[0].Segment(key).Within(t, rig.ColdLimit).Whole(t)
			require.Equal(t, epoch, rest[0].Record(key).Epoch)
		}
		require.Positive(t, before)
		require.Equal(t, before, begun(rest))
		old.Start()
		x.checkCalm()
		x.audience.Judge()
	}, withLargeNodes)
}

// The starts come just as the deputy falls silent, which is the worst moment.
func TestADeputyThatFallsSilentDelaysOnlyItsOwnStarts(t *testing.T) {
	eachSeed(t, func(x *trial) {
		x.divide()
		time.Sleep(5 * time.Second)
		victim, keys := x.deputies()[:1], x.NewTitles(8)
		rest := x.Except(victim...)
		mend := partition(true, true)(x, victim)
		var times []time.Duration
		for _, reply := range rig.BeginAll(keys, rest...) {
			r := <-reply
			r.Within(x.t, rig.ColdLimit).Whole(x.t)
			times = append(times, r.Took)
		}
		x.Note("the starts took %v", times)
		require.Less(x.t, slices.Min(times), 500*time.Millisecond, "another share's")
		require.InDelta(x.t, 1, slices.Max(times).Seconds(), 0.5, "its own")
		mend()
		x.checkCalm()
		x.audience.Judge()
	}, withLargeNodes)
}
