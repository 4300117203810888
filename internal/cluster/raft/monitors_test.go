package raft

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/test/seeded"
)

func TestMonitorsAreLiveNodesFromAllZonesAlike(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		var members []member.Member
		var absent member.Set
		for id := range member.ID(rapid.IntRange(2, 40).Draw(t, "nodes")) {
			host := rapid.IntRange(0, 11).Draw(t, "host")
			members = append(members, member.Member{ID: id + 1, Host: fmt.Sprint(host), Zone: fmt.Sprint(host % 3)})
			if id > 0 && rapid.Bool().Draw(t, "absent") {
				absent.Add(id + 1)
			}
		}
		chosen := (&membership{Members: members}).monitors(rapid.Uint64Range(1, 99).Draw(t, "term"), 1, absent)
		require.Len(t, chosen, min(maxMonitors, len(members)-1))

		seats := map[string]int{}
		for _, id := range chosen {
			if !absent.Has(id) {
				seats[members[id-1].Zone]++
			}
		}
		for _, m := range members[1:] {
			if !absent.Has(m.ID) && !slices.Contains(chosen, m.ID) {
				require.False(t, slices.ContainsFunc(chosen, absent.Has), "an absent node has the seat of %s", m.ID)
				require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(seats))), seats[m.Zone]+1, "the zone of %s is passed over", m.ID)
			}
		}
	})
}

func TestASlowLeaderGivesWayThoughMostOfItsMonitorsHaveDied(t *testing.T) {
	underLoad(t, []int{11, 15}, func(t *testing.T, s *sim, id member.ID) {
		leader := s.node(id)
		_, epoch := leader.Leader()
		s.crash(leader.membership().monitors(uint64(epoch), id, nil)[:3]...)
		time.Sleep(absentAfter + 2*memory)
		require.Equal(t, 1, s.epochs())
		require.Less(t, s.failover(func() { leader.syncTime.Store(int64(loyalty)) }), 2*time.Second)
	})
}
