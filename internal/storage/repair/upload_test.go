package repair_test

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

// awaitUploads returns once the bucket has every segment.
func (c archived) awaitUploads() {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		whole := 0
		for _, bytes := range c.bucket.List(c.t.Name() + "/") {
			if bytes == size {
				whole++
			}
		}
		return whole == len(c.segments) && c.bucket.Settled()
	}, patience, 10*poll)
}

// awaitRest lets the nodes' own uploads end, and has that noted on their disks. The next upload is then the test's.
func (c archived) awaitRest() {
	c.t.Helper()
	c.awaitUploads()
	lastBusy, asked := time.Now(), c.bucket.Counts()[buckettest.Upload]
	require.Eventually(c.t, func() bool {
		if now := c.bucket.Counts()[buckettest.Upload]; now != asked || !c.bucket.Settled() {
			lastBusy, asked = time.Now(), now
		}
		return time.Since(lastBusy) > time.Second
	}, patience, poll)
	for _, m := range c.Peers.Members() {
		require.NoError(c.t, c.Node(m.ID).Archive.AwaitUploads())
	}
}

func savesAreWrittenThroughOnce(t *testing.T, c archived) {
	c.awaitUploads()
	before := c.bucket.Counts()
	c.add(20, 1, 2)
	c.add(20, 2, 3)
	c.awaitUploads()
	never(t, func() bool { return c.bucket.Counts()[buckettest.Upload] != before[buckettest.Upload]+40 }, 100*poll)
	require.Zero(t, c.bucket.Counts()[http.MethodGet], "nothing is read back until a copy is to be dropped")
	require.EqualValues(t, 2*len(c.segments), c.Ledger.Copies())
}

// A claim is accepted until a sweep has voided its receipts, which is later than SweepAfter.
func lateClaimIsWrittenThrough(_ *testing.T, c archived) {
	c.awaitUploads()
	for range 4 {
		s := copiestest.NewSegment(len(c.segments), size)
		receipts := c.Hold(s, 1, 2)
		time.Sleep(sweepAfter + 10*poll)
		if c.Claim(s, receipts) != ledger.Accepted {
			c.Place(s, 1, 2)
		}
		c.segments = append(c.segments, s)
	}
	c.awaitUploads()
}

func segmentsOutliveBothHolders(t *testing.T, c archived) {
	c.tune = func(cfg *repair.Config) { cfg.Grace = patience }
	c.moveTo(t.Name())
	c.add(10, 1, 2)
	c.awaitUploads()
	c.SetDown(1, 2)
	lost := c.segments[len(c.segments)-10:]
	for _, s := range lost {
		require.NoError(t, c.Node(1).Store.Remove(s.Copy))
		require.NoError(t, c.Node(2).Store.Remove(s.Copy))
	}
	for _, s := range lost {
		require.False(t, c.Record(s).Facts.Archived)
		c.watch(3, s)
	}
	require.Empty(t, c.reencoded())
}

func lostHoldersCostNoBytes(t *testing.T, c archived) {
	c.awaitUploads()
	c.scrub(halted)
	c.SetDown(1, 2)
	require.Eventually(t, func() bool { return c.Ledger.Evicted() == 3 }, patience, poll)
	require.Zero(t, c.bucket.Counts()[http.MethodGet])
	require.Empty(t, c.reencoded())
}

func olderSegmentsAreUploaded(t *testing.T, c archived) {
	c.awaitUploads()
	c.moveTo("")
	c.add(20, 1, 2)
	c.remove(c.objects()[:2])
	before := c.bucket.Counts()[buckettest.Upload]
	c.moveTo(t.Name())
	c.awaitUploads()
	require.Equal(t, before+22, c.bucket.Counts()[buckettest.Upload])
}

func savesOfAnOutageAreUploadedAfterIt(_ *testing.T, c archived) {
	c.awaitUploads()
	c.bucket.Fail(buckettest.Denying)
	c.add(20, 1, 2)
	c.stops[1]() // it forgets its share
	c.Restart(1, c.Node(1).Disk)
	c.start(1)
	require.Eventually(c.t, func() bool { return !c.Node(2).Archive.Writable() }, patience, poll)
	c.bucket.Fail(buckettest.Healthy)
	c.awaitUploads()
}

// The nodes end between the placeholders and the uploads, and so forget what they were to upload.
func cutOffUploadsAreRepeated(t *testing.T, c archived) {
	c.awaitUploads()
	c.bucket.Fail(buckettest.Holding)
	c.add(5, 1, 2)
	require.Eventually(t, func() bool { return len(c.objects()) > len(c.segments)-5 }, patience, poll)
	for _, id := range []member.ID{1, 2} {
		c.stops[id]()
	}
	require.Contains(t, slices.Collect(maps.Values(c.bucket.List(t.Name()+"/"))), int64(buckettest.PlaceholderSize))
	c.bucket.Fail(buckettest.Healthy)
	for _, id := range []member.ID{1, 2} {
		c.Restart(id, c.Node(id).Disk)
		c.start(id)
	}
	c.awaitUploads()
}

func oneHolderUploadsThoughBothEvict(t *testing.T, c archived) {
	c.add(30, 1, 2)
	c.awaitUploads()
	for _, object := range c.objects() {
		c.bucket.Put(object, make([]byte, size))
	}
	before := c.bucket.Counts()[buckettest.Upload]
	c.evictAll()
	require.Equal(t, before+len(c.segments), c.bucket.Counts()[buckettest.Upload])
	c.recallAll()
}

func deletionOvertakesUploads(t *testing.T, c archived) {
	c.awaitUploads()
	c.bucket.Fail(buckettest.Narrow)
	c.add(10, 1, 2)
	require.Eventually(t, func() bool { return !c.bucket.Settled() }, patience, poll/5)
	c.deleteTitle()
	require.Eventually(t, c.cleared, patience, poll)
	never(t, func() bool { return len(c.objects()) > 0 }, 100*poll)
}
