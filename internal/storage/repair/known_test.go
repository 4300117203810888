package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/known"
)

func TestAnObjectThatTheBucketLostIsMadeAgainUnasked(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	c.evictAll()
	c.remove(c.objects()[:1])
	time.Sleep(400 * poll) // several passes of the scrubber
	known.Bug(t, func(t require.TestingT) { require.NotEmpty(t, c.reencoded()) })
}

func TestACloneKeepsWhatItsFirstClusterDeletes(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	first := c.clone()
	time.Sleep(400 * poll)
	c.remove(first)
	_, err := fetch(t.Context(), c.Node(1), c.segments[0].Key, c.Record(c.segments[0]))
	known.Bug(t, func(t require.TestingT) { require.NoError(t, err) })
}
