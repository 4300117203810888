//go:build linux

package workers_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

// The workers claim so many slots that the cluster leases runs, even after one is lost.
func TestALargeClustersRunsOutliveAWorkerAndTheCoordinator(t *testing.T) {
	c := rig.Up(t, rig.Options{Slots: 1, Catalog: fmt.Sprintf("id,source\nfilm,%s\n", rig.Clip(t, "160x90", 48))})
	token := c.WorkerToken("evening")
	var workers []*rig.Worker
	for range 5 {
		workers = append(workers, c.StartWorker(token, c.Nodes[0], "--slots", "1024"))
	}
	awaitSlots := func(n *rig.Node, slots float64) {
		rig.Await(t, "the workers are in service", func() bool { return n.Metric("wick_cluster_worker_slots") >= slots })
	}
	awaitSlots(c.Nodes[0], 5*1024)

	// playOn fetches segments, each once it has been made ahead, until a run has been extended.
	key := media.Key{Title: "film", Rendition: media.R360}
	playOn := func(coordinator *rig.Node) {
		before := coordinator.Metric("wick_run_segments_total")
		for coordinator.Metric("wick_run_segments_total") == before {
			rig.Await(t, "the next segment is made ahead", func() bool {
				coordinator.Get(rig.Path(key) + "?CMCD=bl%3D8000")
				return coordinator.Record(key.At(key.Index + 1)).Saved
			})
			key.Index++
		}
	}

	first, _ := c.Coordinator()
	playOn(first)
	workers[0].Send(syscall.SIGKILL)
	first.AwaitWorkers(4)
	playOn(first)
	first.Kill()
	second, _ := c.Coordinator(slices.DeleteFunc(slices.Clone(c.Nodes), func(n *rig.Node) bool { return n == first })...)
	awaitSlots(second, 4*1024)
	playOn(second)
}
