//go:build linux

package faults_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

const (
	askEvery = 250 * time.Millisecond
)

// fiveNodes have small segments, since a core can filter only so many packets.
var fiveNodes = rig.Options{Nodes: 5, BytesScale: 0.1}

func TestCoordinatorThatHalfWorks(t *testing.T) {
	t.Parallel()
	givesWay := func(t *testing.T, c *rig.Cluster, strike func(*rig.Node) (mend func())) {
		old, _ := c.Coordinator()
		require.Equal(t, 1, othersAreUnharmed(t, c, old, strike), "changes of coordinator")
	}
	t.Run("lossy", func(t *testing.T) {
		rig.Parallel(t)
		rig.UpLossy(t, fiveNodes, func(c *rig.Lossy) {
			givesWay(t, c.Cluster, func(n *rig.Node) func() { return c.Lose(25, n) })
		})
	})
	t.Run("slow CPU", func(t *testing.T) {
		rig.Parallel(t)
		givesWay(t, rig.Up(t, fiveNodes), func(n *rig.Node) func() { return n.SlowCPU(5*time.Millisecond, 400*time.Millisecond) })
	})
	t.Run("slow disk", func(t *testing.T) {
		rig.Parallel(t)
		c := rig.Up(t, fiveNodes)
		disks := c.MountDisks()
		givesWay(t, c, func(n *rig.Node) func() { return disks[n].Slow(5*time.Millisecond, 700*time.Millisecond) })
	})
}

func TestFollowerThatLosesPackets(t *testing.T) {
	rig.Parallel(t)
	rig.UpLossy(t, fiveNodes, func(c *rig.Lossy) {
		coordinator, _ := c.Coordinator()
		changes := othersAreUnharmed(t, c.Cluster, c.Except(coordinator)[0], func(n *rig.Node) func() { return c.Lose(25, n) })
		require.Zero(t, changes, "changes of coordinator")
	})
}

// othersAreUnharmed requires that the other nodes stay ready, start every viewer in time and heed a
// withdrawal, from the first instant of a fault. It counts the epochs that began meanwhile.
func othersAreUnharmed(t *testing.T, c *rig.Cluster, victim *rig.Node, strike func(*rig.Node) (mend func())) (epochs int) {
	const rounds = int(faultLength / askEvery)
	audience, healthy := c.Watch(), c.Except(victim)
	saved, cold, withdrawn := c.Fill(rounds, victim), c.NewTitles(rounds), c.NewTitle()
	warm := saved.Keys()
	_, before := c.Coordinator()

	c.Note("struck: %s", victim)
	mend, struck := strike(victim), time.Now()
	var asking sync.WaitGroup
	starts := func(r rig.Reply, limit time.Duration) {
		assert.Equal(t, http.StatusOK, r.Status, "refused: %s after %v: %s", r.URL, r.Took, r.Body)
		assert.LessOrEqual(t, r.Took, limit, "late: %s: %s", r.URL, r.Header.Get("Server-Timing"))
	}
	asking.Go(func() {
		time.Sleep(askEvery)
		assert.NoError(t, healthy[0].API.Withdraw(t.Context(), []string{string(withdrawn.Title)}))
		audience.TakenDown(string(withdrawn.Title))
		master := "/titles/" + string(withdrawn.Title) + "/master.m3u8"
		asking.Go(func() { // it may give no answer at all
			assert.NotContains(t, []int{http.StatusOK, http.StatusFound}, victim.Get(master).Status, "missed: the withdrawal on %s", victim)
		})
		for _, n := range healthy {
			asking.Go(func() { assert.Equal(t, http.StatusNotFound, n.Get(master).Status, "missed: the withdrawal on %s", n) })
		}
	})
	asking.Go(func() {
		for ; time.Since(struck) < faultLength; time.Sleep(askEvery / 10) {
			if healthy[0].Peek().Epoch > before {
				t.Logf("the coordinator gave way after %v", time.Since(struck).Round(time.Millisecond))
				return
			}
		}
	})
	for round := range rounds {
		origin := healthy[round%len(healthy)]
		asking.Go(func() { starts(origin.Segment(cold[round]), rig.ColdLimit) })
		asking.Go(func() { starts(origin.Segment(warm[round]), rig.WarmLimit) })
		for _, n := range healthy {
			asking.Go(func() { assert.True(t, n.Ready(), "unready: %s after %v", n, time.Duration(round)*askEvery) })
		}
		time.Sleep(askEvery)
	}
	asking.Wait()
	c.Note("mended")
	mend()

	_, after := c.Coordinator()
	audience.Judge()
	return int(after - before)
}

func TestAFollowerThatHardlyRunsGetsNoViewersOrCopies(t *testing.T) {
	rig.Parallel(t)
	isPassedOver(t, rig.Up(t, fiveNodes), func(n *rig.Node) func() { return n.SlowCPU(5*time.Millisecond, 700*time.Millisecond) })
}

// isPassedOver lets a follower's fault outlast the checker's excuse, so that a viewer who still started there would be charged.
func isPassedOver(t *testing.T, c *rig.Cluster, strike func(*rig.Node) (mend func())) {
	coordinator, _ := c.Coordinator()
	victim := c.Except(coordinator)[0]
	audience := c.Watch()
	mend := strike(victim)
	time.Sleep(rig.TimeToFindAiling)

	rig.Await(t, "status names the node", func() bool { return strings.Contains(coordinator.Sees(victim).Notice, "answering late") })
	for key := range c.Save(10, coordinator) {
		require.NotContains(t, coordinator.Holders(key), victim)
		require.False(t, victim.Ready())
	}
	mend()
	c.Coordinator()
	audience.Judge()
}
