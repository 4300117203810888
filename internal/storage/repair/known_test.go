package repair_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
)

func TestACloneKeepsWhatItsFirstClusterDeletesAtOnce(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	c.remove(c.clone())
	_, err := fetch(t.Context(), c.Node(1), c.segments[0].Key, c.Record(c.segments[0]))
	known.Bug(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestAnUnansweredUploadIsAwaitedAfterARestart(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	s := c.segments[0]
	c.bucket.Fail(buckettest.Hanging)
	brief, cancel := context.WithTimeout(t.Context(), 10*poll)
	defer cancel()
	require.Error(t, c.Node(1).Archive.Put(brief, s.Copy, s.Body))
	c.bucket.Fail(buckettest.Sound)
	c.moveTo(t.Name())
	c.deleteTitle()
	known.Bug(t, func(t require.TestingT) { require.Error(t, c.Node(1).Archive.AwaitUploads()) })
}

func TestANodeIsNotClearOfATitleWhileItsCopiesAreAway(t *testing.T) {
	c := newCluster(t, "a", "b")
	c.Apply(ledger.Command{Version: member.Newest})
	n := c.Node(1)
	require.NoError(t, n.Disk.Mem.Rename("/segments", "/away"))
	c.deleteTitle()
	c.startAll()
	c.awaitCleared(1)
	known.Bug(t, func(t require.TestingT) { require.False(t, n.Disk.Holds(c.segments[0].Body)) })
}
