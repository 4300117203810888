package peer_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestALatePongFromADistantNodeCausesNoDetour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 90 * time.Millisecond
		c := peertest.InMemory(t, 3)
		c.SlowDials(2 * roundTrip)
		c.Net(2).Handle(peer.Raft, func(_ member.ID, large []byte) {
			if len(large) > 0 { // it holds up the ping behind it
				time.Sleep(5 * roundTrip)
			}
		})
		for _, link := range [][2]member.ID{{1, 2}, {1, 3}, {3, 2}} {
			c.Net(link[0]).Send(link[1], peer.Raft, nil)
		}
		time.Sleep(3 * time.Second)

		c.Net(1).Send(2, peer.Raft, []byte("large"))
		for range 200 {
			time.Sleep(10 * time.Millisecond)
			assert.Equal(t, member.None, c.Net(1).GoBetween(2))
		}
	})
}

// A follower answers its leader's heartbeats. The link is back before its detour is ready.
func TestABriefCutBetweenDistantNodesCostsNoMoreThanItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, heartbeat, cut = 95 * time.Millisecond, 50 * time.Millisecond, 1200 * time.Millisecond
		c := peertest.InMemory(t, 3)
		c.SpreadOut(roundTrip)
		var answers atomic.Int64
		c.Net(1).Handle(peer.Raft, func(member.ID, []byte) { answers.Add(1) })
		c.Net(2).Handle(peer.Raft, func(member.ID, []byte) { c.Net(2).Send(1, peer.Raft, nil) })
		c.Net(3).Send(1, peer.Raft, nil)
		c.Net(3).Send(2, peer.Raft, nil)
		unansweredIn := func(period time.Duration) (unanswered time.Duration) {
			for range period / heartbeat {
				before := answers.Load()
				c.Net(1).Send(2, peer.Raft, nil)
				time.Sleep(heartbeat)
				synctest.Wait()
				if answers.Load() == before {
					unanswered += heartbeat
				}
			}
			return unanswered
		}
		unansweredIn(5 * time.Second)
		assert.Zero(t, unansweredIn(time.Second))

		c.Silence(1, 2, cut)
		known.Excess(t, unansweredIn(10*time.Second), cut+roundTrip, 3*time.Second)
	})
}
