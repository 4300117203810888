package raft

import (
	"testing"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
)

// The coordinator's work keeps whoever leads from reading its links for 2 s in every 10, so no successor is any better.
func TestLeadersThatAreSwampedAgainAndAgainDoNotFallInTurn(t *testing.T) {
	const swampedEvery, swampedFor = 10 * time.Second, 2 * time.Second
	simulateRunning(t, 1, 5, func(s *sim) {
		defer s.load(100 * time.Millisecond)()
		s.commit(5)
		nodes := map[member.ID]*simNode{}
		for _, id := range s.all() {
			nodes[id] = s.node(id)
		}
		s.net.change(func() {
			s.net.holdUp = func(_, to member.ID) time.Duration {
				leader, _ := nodes[to].Leader()
				if leader != to {
					return 0
				}
				return max(0, time.Until(time.Now().Truncate(swampedEvery).Add(swampedFor)))
			}
		})
		time.Sleep(9*swampedEvery + swampedEvery/2)
		s.net.change(func() { s.net.holdUp = func(_, _ member.ID) time.Duration { return 0 } })
		s.commit(1)
		known.Excess(s.t, s.epochs(), 2+stormAfter, 25)
	})
}
