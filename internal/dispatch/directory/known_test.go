package directory_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/directory"
	"github.com/wick-cluster/wick/internal/known"
)

// The members have gone back to snapshots from before the cluster was divided.
func TestAWorkerDropsATableOfSharesThatTheMembersHaveLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t)
		table := &share.Table{Epoch: 8, Version: 1, Newest: 2, Shares: [share.Max]share.Share{{Deputy: 2, Lease: 1}, {Deputy: 3, Lease: 2}}}
		c.elect(directory.Directory{Coordinator: 1, Epoch: 8, Shares: table}, 1, 2, 3, 4, 5)
		time.Sleep(time.Minute)
		require.True(t, c.worker.Shares().Divided())
		c.elect(directory.Directory{Coordinator: 4, Epoch: 9}, 1, 2, 3, 4, 5)
		time.Sleep(time.Minute)
		c.requireFollows(t, 4)
		known.Bug(t, "Should be false", func(t require.TestingT) { require.False(t, c.worker.Shares().Divided()) })
	})
}
