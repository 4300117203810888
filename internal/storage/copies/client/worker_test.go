package client_test

import (
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/client"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
)

func TestAWorkerPutsBothCopiesOnMembersOfTwoHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const origin, down, draining member.ID = 1, 4, 5
		c := copiestest.InMemory(t, "a", "a", "b", "c", "d")
		c.SetDown(down)
		net := c.Peers.AddWorker("evening")
		net.SetMembers(c.Peers.Net(origin).Members())
		worker := client.New(t.Context(), client.Config{
			Self: net.Self(), Net: net, Up: c.Up, Room: c.Room, Draining: func(id member.ID) bool { return id == draining },
			Traffic: transfer.NewTraffic(), Shunned: &transfer.Shunned{}, Metrics: transfer.NewMetrics(prometheus.NewRegistry()),
		})
		save := func(index int, priority media.Priority, origin member.ID) []member.ID {
			s := copiestest.NewSegment(index, 1000)
			claim, err := worker.Save(t.Context(), s.Key, s.Body, priority, origin)
			require.NoError(t, err)
			require.Equal(t, ledger.Accepted, c.Claim(s, claim.Receipts))
			return c.Record(s).Holders
		}
		for index := range 20 {
			require.ElementsMatch(t, []member.ID{origin, 3}, save(index, media.Start, origin))
			require.Contains(t, save(100+index, media.Prewarm, member.None), member.ID(3))
		}
	})
}
