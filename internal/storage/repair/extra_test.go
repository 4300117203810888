package repair_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

// addPrepared saves segments of slow H.264 on two nodes, as a worker does.
func (c *cluster) addPrepared(holders ...member.ID) (added []copiestest.Segment) {
	for index := range 6 {
		s := copiestest.NewSegment(index, size)
		s.Key.Rendition = s.Key.Rendition.In(media.SlowH264)
		c.Place(s, holders...)
		added = append(added, s)
	}
	return added
}

// awaitHolders waits until each segment has so many sound copies, all on the given nodes, and no node reports any as short.
func (c *cluster) awaitHolders(segments []copiestest.Segment, count int, among []member.ID) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		for _, s := range segments {
			record, _, err := c.Ledger.Record(s.Key)
			require.NoError(t, err)
			require.Len(t, record.Holders, count)
			require.Subset(t, among, record.Holders)
			for _, id := range record.Holders {
				_, err := c.Node(id).Store.Get(s.Copy)
				require.NoError(t, err)
			}
		}
		require.Zero(t, c.reported())
	}, patience, poll)
}

// forExtraCopies has a sweep wait for longer than a move can, as it does outside of tests.
func forExtraCopies(t *testing.T, hosts ...string) *cluster {
	c := emptyCluster(t, hosts...)
	c.tune = func(cfg *repair.Config) { cfg.SweepAfter = 3 * time.Second }
	return c
}

// withNodes starts so many, each on a host of its own.
func withNodes(t *testing.T, nodes int) (c *cluster, all []member.ID) {
	var hosts []string
	for i := range nodes {
		hosts, all = append(hosts, fmt.Sprint("h", i)), append(all, member.ID(i+1))
	}
	c = forExtraCopies(t, hosts...)
	c.startAll()
	return c, all
}

func TestNoMinorityTakesAPreparedSegmentsLastCopy(t *testing.T) {
	for nodes := 4; nodes <= 9; nodes++ {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, live := withNodes(t, nodes)
				segments, lost := c.addPrepared(1, 2), (nodes-1)/2
				c.awaitHolders(segments, lost+1, live)
				c.SetDown(live[:lost]...) // which has the first holders
				c.awaitHolders(segments, lost+1, live[lost:])
				assert.Empty(t, c.reencoded())
				assert.Zero(t, c.Ledger.Evicted())

				c.SetDown()
				for _, id := range live {
					c.awaitTidiness(id)
				}
				c.awaitHolders(segments, lost+1, live)
			})
		})
	}
}

func TestADrainEndsThoughNoNodeIsLeftToTakeAnExtraCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, all := withNodes(t, 7)
		segments := c.addPrepared(1, 2)
		c.awaitHolders(segments, 4, all)
		for left := all[1:]; len(left) >= 2; left = left[1:] {
			c.Drain(left[0] - 1)
			c.awaitHolders(segments, min(4, len(left)), left)
		}
	})
}

func TestExtraCopiesSpreadOverZonesAndHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := forExtraCopies(t, "a@1", "a@1", "a@1", "b@1", "c@1", "d@2", "d@2", "e@3", "e@3")
		c.startAll()
		segments := c.addPrepared(1, 6)
		c.awaitHolders(segments, 5, []member.ID{1, 4, 5, 6, 8, 9})
		for _, s := range segments {
			require.Subset(t, c.Record(s).Holders, []member.ID{4, 5})
		}
	})
}

func TestExtraCopiesThatAllShareAZoneAreParted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := forExtraCopies(t, "a@1", "b@1", "c@1", "d@1", "e@2")
		segments := c.addPrepared(1, 2, 3)
		c.startAll()
		require.Eventually(t, func() bool { return c.Ledger.Held(5) == uint64(len(segments)) }, patience, poll)
		c.awaitHolders(segments, 3, []member.ID{1, 2, 3, 4, 5})
	})
}
