package peer_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/known"
)

// Every path is alive and as slow as the next, so no detour can help.
func TestProbesAddNoConnectionsToASlowNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes = 8
		c := peertest.InMemory(t, nodes)
		c.SlowDials(600 * time.Millisecond)
		for id := member.ID(2); id <= nodes; id++ {
			c.Net(id).Send(1, peer.Raft, nil)
		}
		time.Sleep(10 * time.Second)
		const needed = nodes - 1
		known.Excess(t, c.Dials(), 2*needed, 10*needed)
	})
}
