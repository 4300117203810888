package demand

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

type ledByTwo struct{}

func (ledByTwo) Leader() (member.ID, member.Epoch) { return 2, 1 }

func (ledByTwo) Joining() []member.ID { return nil }

// The table's clock stands still, so only the new connection can be the cause.
func TestAWaitIsRestatedOnceItsConnectionIsReplaced(t *testing.T) {
	peers, now, asks := peertest.New(t, 2), time.Now(), 0
	c := New(Config{Net: peers.Net(1), Consensus: ledByTwo{}})
	c.tables = NewTables(now, func(_ share.Number, d *wire.Demand, _ bool) bool {
		asks += len(d.Asks)
		return true
	})
	connect := func() {
		before := c.Net.Connections(2)
		require.Eventually(t, func() bool {
			c.Net.Send(2, peer.Uplink, nil)
			return c.Net.Connections(2) > before
		}, time.Minute, time.Millisecond)
	}
	connect()
	c.tables.Of("t").Await(now, Request{Key: media.Key{Title: "t", Rendition: media.R720}, Arrived: now}, Surroundings{}, func(Outcome, error) {})
	c.tick(now)
	require.Equal(t, 1, asks)

	peers.Partition(1)
	peers.Heal()
	connect()
	c.tick(now)
	require.Equal(t, 2, asks)
}

// The client never ticks, and its consensus has yet to hear of the election.
func TestWaitsAreRestatedToACoordinatorWhoseCallOvertakesItsElection(t *testing.T) {
	peers, now, key := peertest.New(t, 3), time.Now(), media.Key{Title: "t", Rendition: media.R720}
	restatedTo := make(chan member.ID, 2)
	for _, id := range []member.ID{2, 3} {
		peers.Net(id).Handle(peer.Uplink, func(_ member.ID, data []byte) {
			var m wire.Uplink
			if wire.Decode(data, &m) == nil && len(m.Demand.Asks) == 1 && m.Demand.Asks[0].Again {
				restatedTo <- id
			}
		})
	}
	c := New(Config{Net: peers.Net(1), Consensus: ledByTwo{}})
	c.tables.Of("t").Await(now, Request{Key: key, Arrived: now}, Surroundings{}, func(Outcome, error) {})
	c.receive(3, wire.Encode(wire.Answers{Epoch: 2}))
	require.EqualValues(t, 3, <-restatedTo)
}
