package raft

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Nobody can be elected without the slow leader's vote, and its log is the longest.
func TestASlowLeaderOfABareMajorityHandsOver(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(s *sim, leader member.ID)
		within time.Duration
	}{
		"it keeps pausing": {func(s *sim, id member.ID) { s.t.Cleanup(s.stutter(id)) }, 3 * longestStutter},
		"its messages are late": {func(s *sim, id member.ID) {
			s.net.change(func() {
				s.net.holdUp = func(from, _ member.ID) time.Duration { return map[bool]time.Duration{true: loyalty}[from == id] }
			})
		}, 3 * time.Second},
		// Its pre-vote, its vote and its first ack may each wait for two writes, of two syncs each.
		"its disk is slow": {func(s *sim, id member.ID) { s.node(id).syncTime.Store(int64(loyalty)) }, time.Second + 3*4*loyalty},
	} {
		t.Run(name, func(t *testing.T) {
			underLoad(t, []int{7, 9, 19}, func(t *testing.T, s *sim, old member.ID) {
				s.leaveABareMajority(old)
				require.Less(t, s.failover(func() { c.fault(s, old) }), c.within)
				time.Sleep(probation)
				require.NotEqual(t, old, s.commit(1))
				require.Equal(t, 2, s.epochs())
			})
		})
	}
}

func TestASlowVoterGivesACandidateTheEntriesThatOnlyItHas(t *testing.T) {
	for _, size := range []int{10, window} { // the larger take several messages
		simulateRunning(t, 1, 3, func(s *sim) {
			slow := s.commit(1)
			_, followers := s.leaveABareMajority(slow)
			_, epoch := s.node(slow).Leader()
			s.net.change(func() { s.net.drop = func(m *message) bool { return m.Kind == kindAppend && m.Term == uint64(epoch) } })
			for range 3 {
				ctx, cancel := context.WithTimeout(s.t.Context(), time.Millisecond)
				_, err := s.node(slow).Propose(ctx, make([]byte, size))
				cancel()
				require.ErrorIs(s.t, err, context.DeadlineExceeded)
			}
			s.pause(slow, 2*bareIsolation)
			time.Sleep(2*bareIsolation + time.Second)
			require.Equal(s.t, followers[0], s.commit(1))
			require.Contains(s.t, s.node(followers[0]).disk.machine.commands(), string(make([]byte, size)))
		})
	}
}

// A larger cluster has enough monitors left to oust it.
func TestALeaderOfABareMajorityIsForgivenOneShortPause(t *testing.T) {
	underLoad(t, []int{3, 5}, func(t *testing.T, s *sim, leader member.ID) {
		s.leaveABareMajority(leader)
		s.pause(leader, stall)
		time.Sleep(3 * stall)
		require.Equal(t, leader, s.commit(1))
	})
}

func TestNodesThatAllPausedStillElectALeader(t *testing.T) {
	underLoad(t, []int{3, 5, 19}, func(t *testing.T, s *sim, leader member.ID) {
		for _, id := range s.all() {
			s.pause(id, 3*stall)
		}
		time.Sleep(5 * stall)
		require.Equal(t, 1, s.epochs())
		require.Less(t, s.failover(func() { s.crash(leader) }), time.Second)
	})
}
