package repair_test

import (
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
	c.scrub(halted)
	c.remove(c.clone())
	_, err := fetch(t.Context(), c.Node(1), c.segments[0].Key, c.Record(c.segments[0]))
	known.Bug(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestANodeThatStartsWhileItsCopiesAreAwayIsNotClearOfATitle(t *testing.T) {
	c := newCluster(t, "a", "b")
	c.Apply(ledger.Command{Version: member.Newest})
	n := c.Node(1)
	require.NoError(t, n.Disk.Mem.Rename("/segments", "/away"))
	c.Restart(1, n.Disk)
	c.deleteTitle()
	c.startAll()
	c.awaitCleared(1)
	known.Bug(t, func(t require.TestingT) { require.False(t, n.Disk.Holds(c.segments[0].Body)) })
}
