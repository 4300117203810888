package peer_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/known"
)

// Every path is alive and as slow as the next, so no detour can help. Until a dial has ended, nothing tells
// a node that, so each may try one go-between.
func TestProbesAddNoConnectionsToASlowNetwork(t *testing.T) {
	for _, nodes := range []int{8, 40} {
		for _, millis := range []time.Duration{300, 600, 1500, 4000} {
			t.Run(fmt.Sprintf("%d nodes, dials of %d ms", nodes, millis), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := peertest.InMemory(t, nodes)
					c.SlowDials(millis * time.Millisecond)
					for id := 2; id <= nodes; id++ {
						c.Net(member.ID(id)).Send(1, peer.Raft, nil)
					}
					time.Sleep(10 * time.Second)
					t.Log(c.Dials(), "connections")
					assert.LessOrEqual(t, c.Dials(), 2*(nodes-1))
				})
			})
		}
	}
}

func TestHeartbeatsAddNoConnectionsToASlowNetwork(t *testing.T) {
	const nodes = 20
	for _, millis := range []time.Duration{200, 400, 700} {
		t.Run(fmt.Sprintf("round trips of %d ms", millis), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := peertest.InMemory(t, nodes)
				c.SpreadOut(millis * time.Millisecond)
				c.Net(1).Handle(peer.Raft, func(from member.ID, _ []byte) { c.Net(1).Send(from, peer.Answers, nil) })
				for range 200 {
					for id := member.ID(2); id <= nodes; id++ {
						c.Net(id).Send(1, peer.Raft, nil)
					}
					time.Sleep(50 * time.Millisecond)
				}
				t.Log(c.Dials(), "connections")
				assert.LessOrEqual(t, c.Dials(), 2*(nodes-1))
			})
		})
	}
}

// Node 1 had a quick dial, and has since found three peers slow. Its ping to one of them is then held up.
func TestANetworkThatBecomesSlowDrawsNoDetour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dial = 600 * time.Millisecond
		c := peertest.InMemory(t, 5)
		c.Net(2).Handle(peer.Raft, func(_ member.ID, large []byte) {
			if len(large) > 0 {
				time.Sleep(5 * dial)
			}
		})
		for _, link := range [][2]member.ID{{1, 2}, {3, 2}, {4, 2}, {5, 2}} {
			c.Net(link[0]).Send(link[1], peer.Raft, nil)
		}
		time.Sleep(3 * time.Second)
		c.SlowDials(dial)
		for id := member.ID(3); id <= 5; id++ {
			c.Net(1).Send(id, peer.Raft, nil)
		}
		time.Sleep(10 * time.Second)

		before := c.Dials()
		c.Net(1).Send(2, peer.Raft, []byte("large"))
		for range 500 {
			time.Sleep(10 * time.Millisecond)
			require.Equal(t, member.None, c.Net(1).GoBetween(2))
		}
		assert.LessOrEqual(t, c.Dials()-before, 3, "one to ask a go-between, one to time it, and one to time the direct path")
	})
}

// A slow network must not keep a node from a detour that it needs, whether it has just started or not.
func TestADeadLinkGetsItsDetourOnAnyNetwork(t *testing.T) {
	for millis, within := range map[time.Duration]time.Duration{1: 500 * time.Millisecond, 300: 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := peertest.InMemory(t, 8)
			c.SpreadOut(millis * time.Millisecond)
			c.Silence(1, 2, time.Hour)
			began := time.Now()
			for c.Net(1).GoBetween(2) == member.None && time.Since(began) < time.Minute {
				c.Net(1).Send(2, peer.Raft, nil)
				time.Sleep(10 * time.Millisecond)
			}
			t.Log("round trip", millis*time.Millisecond, "detours after", time.Since(began))
			assert.Less(t, time.Since(began), within)
		})
	}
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
