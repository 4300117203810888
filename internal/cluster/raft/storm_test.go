package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

func TestLeadersThatAreSwampedAsTheyTakeOfficeEndTheirStorm(t *testing.T) {
	const swampedFor = 3 * time.Second
	underLoad(t, []int{5, 19}, func(t *testing.T, s *sim, _ member.ID) {
		nodes, tookOffice := map[member.ID]*simNode{}, map[member.Epoch]time.Time{}
		for _, id := range s.all() {
			nodes[id] = s.node(id)
		}
		s.net.change(func() {
			s.net.holdUp = func(_, to member.ID) time.Duration {
				leader, epoch := nodes[to].Leader()
				if leader != to {
					return 0
				}
				if tookOffice[epoch].IsZero() {
					tookOffice[epoch] = time.Now()
				}
				return max(0, time.Until(tookOffice[epoch].Add(swampedFor)))
			}
		})
		time.Sleep(2 * probation)
		s.net.change(func() {
			require.LessOrEqual(t, len(tookOffice), 2+stormAfter, "leaders")
			s.net.holdUp = func(_, _ member.ID) time.Duration { return 0 }
		})

		// After a calm, a leader that half works goes as quickly as before.
		time.Sleep(stormMemory)
		leader := s.node(s.commit(1))
		require.Less(t, s.failover(func() { leader.syncTime.Store(int64(loyalty)) }), time.Second)
	})
}
