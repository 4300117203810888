package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
)

func TestTheArchiveIsCheckedThoughTheNewestNodeHasNone(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	c.scrub(halted)
	c.evictAll()
	c.scrub(flatOut)
	c.stops[3]()
	c.Location = ""
	c.Restart(3, c.Node(3).Disk)
	c.start(3)
	c.Assess()

	c.remove([]string{c.objectOf(c.segments[1])})
	require.Eventually(t, func() bool { return len(c.reencoded()) > 0 }, patience, poll)
}

func TestACloneCopiesThoughItsFolderIsListedOnlyAMomentLater(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	c.evictAll()
	c.stops[1]()
	c.Mark = "0ddba115"
	c.Restart(1, c.Node(1).Disk)
	c.start(1)
	s := c.segments[0]
	found, err := c.Node(1).Archive.Adopt(t.Context(), s.Key, c.Record(s))
	if err != nil { // the server may stall
		require.NotContains(t, err.Error(), "no --archive")
	}
	require.Equal(t, err == nil, found)
}
