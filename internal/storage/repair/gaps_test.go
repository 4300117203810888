package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

// Node 3 is the newest, and so the keeper while it is fit for that.
func TestOthersStandInForANodeThatCannotReachTheBucket(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t)
	c := newArchived(t, server)
	c.awaitUploads()
	route := server.Front(t, 0)
	c.Connect = route.Connect
	c.stops[3]()
	c.Restart(3, c.Node(3).Disk)
	c.start(3)
	require.Eventually(t, c.Node(3).Archive.Writable, 3*patience, poll)

	route.Fail(buckettest.Denying)
	c.add(20, 2, 3) // before anybody knows
	require.Eventually(t, func() bool {
		c.Assess()
		return c.Room().NoArchive.Has(3) && c.Room().NoArchive.Len() == 1 // a stall of the server may be reported too
	}, patience, poll)
	c.awaitUploads()
	c.add(20, 1, 3)
	c.awaitUploads()

	c.deleteTitle()
	require.Eventually(t, func() bool { return len(c.objects()) == 0 }, patience, poll)
}

func strandedUploadsAreCountedOnce(t *testing.T, c archived) {
	c.awaitUploads()
	route := c.bucket.Front(t, 0)
	c.Connect = route.Connect
	for _, id := range []member.ID{1, 2} {
		c.stops[id]()
		c.Restart(id, c.Node(id).Disk)
		c.start(id)
		require.Eventually(t, c.Node(id).Archive.Writable, 3*patience, poll)
	}
	route.Fail(buckettest.Denying)
	require.Eventually(t, func() bool {
		for _, id := range []member.ID{1, 2} {
			_ = c.Node(id).Archive.Try(t.Context()) // which reports the fault
		}
		c.Assess()
		return c.Room().NoArchive.Has(1) && c.Room().NoArchive.Has(2)
	}, patience, poll)
	c.stops[3]() // the keeper

	c.add(10, 1, 2)
	require.Eventually(t, func() bool {
		return c.Node(1).Count("wick_archive_pending")+c.Node(2).Count("wick_archive_pending") == 10
	}, patience, poll)
}

func TestASegmentThatWasLostBeforeItsUploadIsUploadedOnceItIsMadeAgain(t *testing.T) {
	t.Parallel()
	c := archived{newCluster(t, "a", "b", "c", "d", "e"), buckettest.Start(t).Front(t, 0)}
	c.Connect = c.bucket.Connect
	c.tune = func(cfg *repair.Config) { cfg.Grace = time.Hour } // so that the test says when
	c.Apply(ledger.Command{})
	c.moveTo(t.Name())
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(c.Peers.Members(), func(m member.Member) bool { return !c.Node(m.ID).Archive.Writable() })
	}, 3*patience, poll)
	c.awaitUploads()

	c.stops[1]()
	c.stops[2]()
	c.add(5, 1, 2)
	c.SetDown(1, 2)
	time.Sleep(2 * time.Second) // the keeper's pass finds no holder to ask
	for _, s := range c.segments[len(c.segments)-5:] {
		require.NoError(t, line{c.cluster, 3}.Restore(t.Context(), nil, s.Key))
	}
	c.awaitUploads()
}
