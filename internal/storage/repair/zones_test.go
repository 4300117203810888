package repair_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

const grace = 200 * time.Millisecond

// inZones has segments on every pair of hosts, and so some in one zone.
func inZones(t *testing.T, hosts ...string) *cluster {
	c := newCluster(t, hosts...)
	c.tune = func(cfg *repair.Config) { cfg.Grace = grace }
	c.startAll()
	c.awaitTwoZones()
	for id := range c.services {
		c.awaitTidiness(id) // a spare copy may be recorded again, which counts as a repair though it moves no bytes
	}
	return c
}

func threeZones(t *testing.T) *cluster { return inZones(t, "a@1", "b@1", "c@2", "d@2", "e@3", "f@3") }

func (c *cluster) sharesZone(s copiestest.Segment) bool {
	members, holders := c.Peers.Net(1).Members(), c.Record(s).Holders
	return members[holders[0]-1].SharesZone(members[holders[1]-1])
}

func (c *cluster) awaitTwoZones() {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		for id, s := range c.services {
			segments, layout := s.InOneZone()
			isDone := layout != 0 && segments == 0
			if c.Up(id) && !isDone {
				return false
			}
		}
		return true
	}, patience, poll)
	require.False(c.t, slices.ContainsFunc(c.segments, c.sharesZone), "every node says that none does")
	c.awaitHealth()
}

func (c *cluster) repairs() (sum float64) {
	for id := range c.services {
		sum += c.Node(id).Count("wick_repairs_total")
	}
	return sum
}

func TestCopiesThatShareAZoneArePartedAndNoOthersMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.EqualValues(t, 3*3, threeZones(t).repairs())
	})
}

func TestAZoneThatReturnsOneNodeAtATimeCostsNoRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := threeZones(t)
		before := c.repairs()
		c.SetDown(5, 6)
		time.Sleep(10 * grace)
		require.Equal(t, c.heldByAny(5, 6), c.reported())
		c.SetDown(6)
		time.Sleep(5 * grace)
		c.SetDown()
		c.awaitTwoZones()
		time.Sleep(5 * grace)
		require.Equal(t, before, c.repairs())
	})
}

func TestAZoneThatStaysAwayIsReplacedInTheOtherTwo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := threeZones(t)
		c.SetDown(5, 6)
		c.awaitHealth()
		require.False(t, slices.ContainsFunc(c.segments, c.sharesZone))
		require.Empty(t, c.reencoded())
	})
}

func TestOneNodeOfAZoneGetsOnlyTheUsualGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := threeZones(t)
		c.SetDown(6)
		time.Sleep(15 * grace)
		require.Zero(t, c.Ledger.Held(6))
		require.False(t, slices.ContainsFunc(c.segments, c.sharesZone))
	})
}

func TestTheFirstNodeOfAReturningZoneIsNotGivenAllThatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inZones(t, "a@1", "b@1", "c@1", "d@2", "e@2")
		held := c.Ledger.Held(4)
		c.SetDown(4, 5)
		c.add(40, 1, 2)
		time.Sleep(2 * grace)
		c.SetDown(5)
		time.Sleep(5 * grace)
		require.Equal(t, held, c.Ledger.Held(4))
		c.SetDown()
		time.Sleep(5 * grace)
		c.awaitTwoZones()
	})
}

func TestAViewersCopiesInOneZoneAreCountedWithoutASurvey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := emptyCluster(t, "a@1", "b@1", "c@2")
		c.tune = func(cfg *repair.Config) { cfg.Poll, cfg.Grace = patience/50, grace } // so surveys are further apart than patience
		counted := func() (sum uint64) {
			for _, service := range c.services {
				segments, _ := service.InOneZone()
				sum += segments
			}
			return sum
		}
		c.SetDown(3)
		c.startAll()
		time.Sleep(patience / 2)

		s := copiestest.NewSegment(0, size)
		claim, err := c.Node(2).Save(t.Context(), s.Key, s.Body, media.Playback, member.None)
		require.NoError(t, err)
		require.Equal(t, ledger.Accepted, c.Claim(s, claim.Receipts))
		c.segments = append(c.segments, s)
		time.Sleep(patience / 10)
		require.EqualValues(t, 1, counted())

		c.SetDown()
		c.awaitTwoZones()
	})
}

func TestRepairWaitsWhileCommitsLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c", "d")
		var lag atomic.Int64
		lag.Store(int64(2 * time.Second))
		c.tune = func(cfg *repair.Config) { cfg.CommitLag = func() time.Duration { return time.Duration(lag.Load()) } }
		c.startAll()
		c.SetDown(2, 3)
		time.Sleep(2 * time.Second)
		require.Zero(t, c.repairs())
		require.Empty(t, c.reencoded())
		require.Positive(t, c.reported())
		lag.Store(0)
		c.awaitHealth()
	})
}
