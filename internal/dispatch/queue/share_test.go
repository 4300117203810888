package queue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
)

// The rig's workers report as those of the last release do.
func TestAWorkerThatKnowsNothingOfSharesWorksOnlyUnderACoordinatorsFirstLease(t *testing.T) {
	for lease, want := range map[share.Lease]int{share.FirstLease(epoch): 12, share.FirstLease(epoch).Next(): 0} {
		r := newTerm(t, 3, 4)
		r.Queue = queue.New(r.now, queue.Config{Self: 1, Epoch: epoch, Lease: lease, Policy: queue.DefaultPolicy()})
		r.report()
		load := r.Load(r.now)
		require.Equal(t, want, load.Fleet.Slots)
		require.Equal(t, want, load.Unmovable)
	}
}

// A deputy that wins an election may find itself the only one left.
func TestAQueueIsRenewedByAnyTableThatKeepsItsLease(t *testing.T) {
	lease := share.FirstLease(epoch).Next()
	q := queue.New(time.Now(), queue.Config{Self: 1, Epoch: epoch, Lease: lease})
	q.Follow(&share.Table{Epoch: epoch + 1, Shares: [share.Max]share.Share{{Deputy: 1, Lease: lease}}})
	require.EqualValues(t, epoch+1, q.Authority().Epoch)
	q.Follow(&share.Table{Epoch: epoch + 2, Shares: [share.Max]share.Share{{Deputy: 1, Lease: lease.Next()}}})
	require.EqualValues(t, epoch+1, q.Authority().Epoch)
}
