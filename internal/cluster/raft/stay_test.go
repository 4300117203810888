package raft

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// leaveABareMajority kills as many followers as can be spared, and returns those and the others.
func (s *sim) leaveABareMajority(leader member.ID) (dead, followers []member.ID) {
	others := s.pick(len(s.members)-1, without(s.all(), leader))
	dead, followers = others[:len(s.members)/2], others[len(s.members)/2:]
	s.crash(dead...)
	time.Sleep(2 * syncPatience)
	return dead, followers
}

func TestALeaderStaysWhileAnySuccessorWouldWaitForTheSameVoters(t *testing.T) {
	underLoad(t, []int{3, 5, 19}, func(t *testing.T, s *sim, leader member.ID) {
		_, followers := s.leaveABareMajority(leader)
		stop := s.stutter(followers[:(len(followers)+3)/4]...)
		for range 300 {
			time.Sleep(heartbeat)
			require.True(t, s.node(leader).MajorityLikely())
		}
		stop()
		require.Equal(t, leader, s.commit(1))
		require.Equal(t, 1, s.epochs())
	})
}

func TestALeaderOutlivesALossThatLeavesItOnlySlowVotersToSpare(t *testing.T) {
	underLoad(t, []int{3, 5, 19}, func(t *testing.T, s *sim, leader member.ID) {
		others := s.pick(len(s.members)-1, without(s.all(), leader))
		for range strikesToDegrade {
			s.pause(others[0], stall)
			time.Sleep(2 * stall)
		}
		s.pause(others[0], longestStutter)
		s.crash(others[1 : 1+len(s.members)/2]...)
		require.Equal(t, leader, s.commit(1))
		require.Equal(t, 1, s.epochs())
	})
}

func TestALeaderDoesNotExpectAMajorityThatWentAllAtOnce(t *testing.T) {
	underLoad(t, []int{3, 5, 19}, func(t *testing.T, s *sim, leader member.ID) {
		require.True(t, s.node(leader).MajorityLikely())
		s.crash(s.pick(len(s.members)/2+1, without(s.all(), leader))...)
		time.Sleep(late + heartbeat/2 + s.net.delay)
		require.False(t, s.node(leader).MajorityLikely())
		time.Sleep(isolation)
		require.Nil(t, s.latestLeader())
	})
}

func TestALeaderGivesABareMajorityUpInTheEnd(t *testing.T) {
	underLoad(t, []int{3, 5}, func(t *testing.T, s *sim, leader member.ID) {
		_, followers := s.leaveABareMajority(leader)
		s.crash(followers[0])
		time.Sleep(longIsolation + heartbeat)
		require.Nil(t, s.latestLeader())
		require.False(t, s.node(leader).MajorityLikely())
	})
}

// The leader still hears enough nodes to stay, and the others still hear it.
func TestALeaderThatStaysKeepsNoMajorityFromElectingAnother(t *testing.T) {
	underLoad(t, []int{3, 5, 19}, func(t *testing.T, s *sim, leader member.ID) {
		dead, followers := s.leaveABareMajority(leader)
		unheard := slices.Concat(dead, followers[:1])
		took := s.failover(func() {
			s.cut(func(from, to member.ID) bool { return slices.Contains(unheard, from) && !slices.Contains(unheard, to) })
			s.start(dead...)
		})
		require.Less(t, took, bareIsolation+2*handshakeGrace)
	})
}

// Nothing waits in a queue for the follower, as it would after a pause.
func TestALeaderThatStaysTakesAFollowerBackAtOnce(t *testing.T) {
	underLoad(t, []int{3, 5, 41}, func(t *testing.T, s *sim, leader member.ID) {
		_, followers := s.leaveABareMajority(leader)
		s.partition(followers[0])
		time.Sleep(2 * bareIsolation)
		s.cut(nil)
		require.Equal(t, leader, s.try(2*heartbeat))
	})
}

func TestALeaderThatSurvivesALossOfHalfKeepsOfficeBesideVotersThatStutter(t *testing.T) {
	forSomeSeeds(t, *seeds/2, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 9, func(s *sim) {
			require.LessOrEqual(t, s.loseAllButABareMajority(2, survives).elections, 1)
		})
	})
}
