//go:build linux

// Package lessons_test repeats, on wick, failures that other schedulers and caches have had.
// Each test names the report that it comes from.
package lessons_test

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.MainWithoutVideo(m) }

// etcd 20418: a node confirmed that it was current, paused, and then answered from old state.
func TestPausedNodeGivesNoStale404(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5})
	audience := c.Watch()
	for round := range 6 {
		victim, _ := c.Coordinator()
		if round%2 == 1 {
			victim = c.Except(victim)[0]
		}
		id := fmt.Sprint("late", round)
		path := "/titles/" + id + "/master.m3u8"

		// Requests for the missing title keep a confirmation in flight, for the pause to fall into.
		var stop atomic.Bool
		var askers sync.WaitGroup
		require.Equal(t, http.StatusNotFound, victim.Get(path).Status)
		for range 4 {
			askers.Go(func() {
				for !stop.Load() {
					victim.Get(path)
				}
			})
		}
		time.Sleep(50 * time.Millisecond)
		victim.Pause()
		stop.Store(true)
		c.Wick("catalog", "import", c.WriteFile("late.csv", "id,duration\n"+id+",60\n"))
		var replies []<-chan rig.Reply
		for range 8 {
			replies = append(replies, victim.Begin(path))
		}
		time.Sleep(50 * time.Millisecond) // the kernel takes the requests
		victim.Resume()
		for _, reply := range replies {
			assert.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, (<-reply).Status, "round %d", round)
		}
		askers.Wait()
	}
	audience.Judge()
}

// successor waits for one of the nodes to call itself the coordinator of an epoch after the given one.
func successor(t *testing.T, nodes []*rig.Node, after uint64) (winner *rig.Node, epoch uint64) {
	t.Helper()
	rig.Await(t, "there is a successor", func() bool {
		for _, n := range nodes {
			if status := n.Peek(); status.Coordinator == n.ID && status.Epoch > after {
				winner, epoch = n, status.Epoch
			}
		}
		return winner != nil
	})
	return winner, epoch
}

// etcd 9888: each new leader renewed every lease, so with frequent elections none expired.
func TestDeadWorkersJobMovesAmidElections(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 7})
	c.Unbundle(nil)
	audience := c.Watch()
	coordinator, epoch := c.Coordinator()
	origin := c.Except(coordinator)[0]
	var key media.Key
	var worker *rig.Node
	rig.Await(t, "a worker dies before its encode ends", func() bool {
		start := c.CatchWorker(origin, coordinator)
		key, worker = start.Key, start.Worker
		worker.Kill()
		if !origin.Record(key).Saved {
			return true
		}
		worker.Start()
		coordinator, epoch = c.Coordinator()
		return false
	})

	// No coordinator lasts half the 1.5 s that it takes a lease to expire.
	end := audience.NoMajority()
	for terms := 0; ; terms++ {
		require.Less(t, terms, 10, "the job never moved")
		c.CutOff(coordinator)
		coordinator, epoch = successor(t, c.Except(coordinator, worker), epoch)
		coordinator.Begin(rig.Path(key))
		time.Sleep(700 * time.Millisecond)
		if coordinator.Record(key).Saved {
			break
		}
	}
	c.Heal()
	c.Coordinator(c.Except(worker)...)
	end()
	audience.Judge()
}

// etcd 14370: a write was acknowledged before it was durable.
func TestPowerCutRightAfterSaved(t *testing.T) {
	t.Parallel()
	t.Run("in packs", func(t *testing.T) { cutPower(t, rig.Options{BytesScale: rig.PackScale}) })
	t.Run("in files", func(t *testing.T) { cutPower(t, rig.Options{}) })
}

func cutPower(t *testing.T, options rig.Options) {
	rig.Parallel(t)
	c := rig.Up(t, options)
	disks := c.MountDisks()
	audience := c.Watch()
	for range 3 {
		saved := c.Save(6)
		end := audience.NoMajority()
		rig.CutPower(disks)

		// The copies are counted before any node could repair them.
		for key, digest := range saved {
			copies := 0
			for _, n := range c.Nodes {
				if n.Holds(key, digest) {
					copies++
				}
			}
			require.GreaterOrEqual(t, copies, 2, "copies of %s", key)
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		c.Coordinator()
		end()
		for key, digest := range saved {
			for _, n := range c.Nodes {
				require.Equal(t, digest, n.Record(key).SHA256, "the record of %s on %s", key, n)
			}
		}
	}
	audience.Judge()
}

// Nomad 6977: a server that lost and regained leadership while taking over never dispatched again.
// It needs real processes, since the work of taking over would take no simulated time.
func TestWinLoseAndWinAgain(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	c.Unbundle(nil)
	audience := c.Watch()
	cold := c.NewTitles(3)
	coordinator, epoch := c.Coordinator()

	// Each winner is cut off as soon as it is seen, until one of them wins a second time.
	end := audience.NoMajority()
	for won := (map[*rig.Node]bool{}); ; won[coordinator] = true {
		c.CutOff(coordinator)
		coordinator, epoch = successor(t, c.Except(coordinator), epoch)
		c.Note("%s won epoch %d", coordinator, epoch)
		if won[coordinator] {
			break
		}
	}
	c.Heal()
	end()

	for i, reply := range rig.BeginAll(cold, c.Nodes...) {
		(<-reply).Within(t, rig.ColdLimit).Whole(t)
		assert.Equal(t, epoch, coordinator.Record(cold[i]).Epoch)
	}
	audience.Judge()
}

// Nomad 13407: after one apply that outlasted a timeout, the scheduler stayed stuck.
func TestCommitsRecoverAfterEveryTimeout(t *testing.T) {
	rig.Parallel(t)
	const stall = 35 * time.Second // a request is held for 30 s at most
	c := rig.Up(t, rig.Options{})
	disks := c.MountDisks()
	audience := c.Watch()
	saved, cold := c.Fill(6), c.NewTitles(6)
	rig.BeginAll(cold[:3], c.Nodes...)
	c.Nodes[0].AwaitWorker(cold[0])

	end, thawAt := audience.NoMajority(), time.Now().Add(stall)
	for _, disk := range disks {
		disk.Freeze()
	}
	for _, reply := range rig.BeginAll(cold[3:], c.Nodes...) {
		(<-reply).Refused(t)
	}
	saved.ServedBy(c.Nodes...)
	time.Sleep(time.Until(thawAt))
	for _, disk := range disks {
		disk.Thaw()
	}
	c.Coordinator()
	end()

	for _, reply := range rig.BeginAll(cold, c.Nodes...) {
		(<-reply).Within(t, rig.ColdLimit).Whole(t)
	}
	audience.Judge()
}

// Temporal 1058: a task that was handed to a poller who had just gone waited for its timeout.
func TestWorkerVanishesDuringHandOff(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5})
	c.Unbundle(nil)
	audience := c.Watch()

	// Eight starts spread over every worker, but for one that was slow just before. So the followers take turns.
	turn := 0
	rig.Await(t, "a start is handed to the worker that has gone", func() (handed bool) {
		cold := c.NewTitles(8)
		coordinator, _ := c.Coordinator()
		followers := c.Except(coordinator)
		victim := followers[turn%len(followers)]
		turn++

		c.CutOff(victim) // the coordinator can't know yet
		replies := rig.BeginAll(cold, c.Except(victim)...)
		for !handed && slices.ContainsFunc(replies, func(reply <-chan rig.Reply) bool { return len(reply) == 0 }) {
			handed = slices.ContainsFunc(cold, func(key media.Key) bool { return coordinator.Worker(key) == victim })
			time.Sleep(20 * time.Millisecond)
		}
		for _, reply := range replies {
			(<-reply).Within(t, rig.ColdLimit).Whole(t)
		}
		c.Heal()
		return handed
	})
	audience.Judge()
}

// mailgun/groupcache 38: a shared load ran on its first caller's context, and its failure went to all.
//
// It runs alone and on few cores. Its crowd reads gigabytes at once, and for seconds no other goroutine
// gets a turn: not those that carry other clusters' traffic either.
func TestFirstWaiterCancelsAndTheEncodeCrashes(t *testing.T) {
	const waiters, cores = 3000, 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(cores, runtime.NumCPU())))
	c := rig.Up(t, rig.Options{})
	c.Fill(6)
	key := c.NewTitle()
	replies := make(chan rig.Reply, waiters)
	var crowd []func()
	for i := 1; i < waiters; i++ {
		crowd = append(crowd, c.Nodes[i%len(c.Nodes)].Prepare(rig.Path(key), replies))
	}
	for _, n := range c.Nodes { // this holds the encode while the crowd gathers
		require.Positive(t, n.SignalEncoders(syscall.SIGSTOP))
	}

	firstContext, cancelFirst := context.WithCancel(t.Context())
	first := make(chan rig.Reply)
	go func() { first <- rig.Get(firstContext, c.Nodes[0].URL+rig.Path(key)) }()
	c.Nodes[0].AwaitWorker(key)
	for _, send := range crowd {
		send()
	}
	require.Empty(t, replies)

	cancelFirst()
	require.ErrorIs(t, (<-first).Err, context.Canceled)
	for _, n := range c.Nodes {
		n.SignalEncoders(syscall.SIGKILL)
	}
	digest := (<-replies).Whole(t)
	for i := 2; i < waiters; i++ {
		require.Equal(t, digest, (<-replies).Whole(t))
	}
	assert.Equal(t, digest, c.Nodes[0].Record(key).SHA256)
	c.Watch().Judge()
}
