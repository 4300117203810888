package commit

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/ledger"
)

// anImport needs a little over 400 KiB.
func anImport() ledger.Command { return ledger.Command{Titles: sourcedTitles(1, 100<<10)} }

func roomOf(bytes uint64) Room { return func() (uint64, member.ID) { return bytes, 2 } }

// filling is a leader whose disk loses 400 KiB to each entry, which takes a while. The measure of it lags.
type filling struct {
	voter
	takes time.Duration
	free  *atomic.Int64
}

func (f filling) Propose(context.Context, []byte) (any, error) {
	time.Sleep(f.takes)
	time.AfterFunc(5*time.Second, func() { f.free.Add(-400 << 10) })
	return &ledger.Result{Added: 1}, nil
}

func clientOf(t *testing.T, log Consensus, net *peer.Network) *Client {
	founded := ledger.OpenMemory()
	_, err := founded.Apply(1, 1, ledger.Command{}.Encode())
	require.NoError(t, err)
	return New(log, net, founded)
}

// importAtOnce sends 12 imports through three nodes, and counts those that went in.
func importAtOnce(t *testing.T, room int64, each time.Duration) int {
	var free, added atomic.Int64
	free.Store(room)
	nets, e := peertest.InMemory(t, 3), &election{leader: 1}
	var all sync.WaitGroup
	for id := member.ID(1); id <= 3; id++ {
		client := clientOf(t, filling{voter{e, id}, each, &free}, nets.Net(id))
		bounded := client.Within(func() (uint64, member.ID) { return uint64(max(0, free.Load())), 2 })
		for range 4 {
			all.Go(func() {
				if result, err := bounded.Commit(t.Context(), anImport()); assert.NoError(t, err) && result.Added == 0 {
					assert.Contains(t, result.Refused, "too full")
				} else {
					added.Add(1)
				}
			})
		}
	}
	all.Wait()
	return int(added.Load())
}

func TestChangesThatAreSentAtOnceShareTheRoom(t *testing.T) {
	for _, each := range []time.Duration{0, 2 * bookingLife} {
		synctest.Test(t, func(t *testing.T) {
			require.Equal(t, 2, importAtOnce(t, 1<<20, each))
		})
	}
}

func TestChangesThatFitTogetherDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		require.Equal(t, 12, importAtOnce(t, 8<<20, time.Second))
		require.Less(t, time.Since(began), 2*time.Second)
	})
}

func TestAChangeThatStillFitsGetsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := clientOf(t, voter{&election{leader: 1}, 1}, peertest.InMemory(t, 1).Net(1)).Within(roomOf(500 << 10))
		for range 3 {
			result, err := client.Commit(t.Context(), anImport())
			require.NoError(t, err)
			require.Empty(t, result.Refused)
		}
	})
}

func TestALeaderThatKeepsNoBookingsHoldsUpNoChange(t *testing.T) {
	nets := peertest.New(t, 2)
	peer.HandleCall(nets.Net(2), commitPath, func(context.Context, member.ID, []byte) (*ledger.Result, error) {
		return &ledger.Result{Added: 1}, nil
	})
	client := clientOf(t, voter{&election{leader: 2}, 1}, nets.Net(1))
	result, err := client.Within(roomOf(1<<20)).Commit(t.Context(), anImport())
	require.NoError(t, err)
	require.Equal(t, 1, result.Added)
}
