package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

func TestAFollowerThatHalfWorksAilsUntilItHasRecovered(t *testing.T) {
	for name, strike := range map[string]func(*sim, member.ID) (mend func()){
		"links that keep stalling": func(s *sim, id member.ID) func() {
			began := time.Now()
			s.net.change(func() {
				s.net.holdUp = func(from, to member.ID) time.Duration {
					if !around(id)(from, to) {
						return 0
					}
					return max(0, 450*time.Millisecond-time.Since(began)%time.Second)
				}
			})
			return func() { s.losePackets(around()) }
		},
		"slow CPU": func(s *sim, id member.ID) func() {
			return s.starve(func(*simNode) time.Duration { return 350 * time.Millisecond }, id)
		},
		"slow disk": func(s *sim, id member.ID) func() {
			usual := s.node(id).syncTime.Swap(int64(loyalty))
			return func() { s.node(id).syncTime.Store(usual) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			underLoad(t, []int{3, 5, 18}, func(t *testing.T, s *sim, id member.ID) {
				leader, victim := s.node(id), without(s.all(), id)[0]
				mend, struck := strike(s, victim), time.Now()
				for !leader.Degraded().Has(victim) {
					require.Less(t, time.Since(struck), probation)
					time.Sleep(heartbeat)
				}
				t.Log("found in ms:", time.Since(struck).Milliseconds())
				for range probation / heartbeat {
					time.Sleep(heartbeat)
					require.True(t, leader.Degraded().Has(victim))
					require.Equal(t, 1, leader.Degraded().Len())
				}
				mend()
				time.Sleep(recovery + memory)
				require.Zero(t, leader.Degraded().Len())
			})
		})
	}
}

func TestNoFollowerAilsForOnePauseOrForWhatAllShare(t *testing.T) {
	for name, trouble := range map[string]func(s *sim, follower member.ID){
		"one pause":   func(s *sim, id member.ID) { s.pause(id, 3*time.Second) },
		"a lost node": func(s *sim, id member.ID) { s.crash(id) },
		"long links":  func(s *sim, _ member.ID) { s.net.change(func() { s.net.delay = 150 * time.Millisecond }) },
		"slow disks": func(s *sim, _ member.ID) {
			for _, id := range s.all() {
				s.node(id).syncTime.Store(int64(late) + s.rng.Int64N(int64(heartbeat)))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			underLoad(t, []int{3, 5, 19}, func(t *testing.T, s *sim, leader member.ID) {
				trouble(s, without(s.all(), leader)[0])
				for range probation / heartbeat {
					time.Sleep(heartbeat)
					require.Zero(t, s.node(leader).Degraded().Len())
				}
			})
		})
	}
}

func TestJurorsWhoAreKnownToAilOustNoSoundLeader(t *testing.T) {
	underLoad(t, []int{5}, func(t *testing.T, s *sim, leader member.ID) {
		far := without(s.all(), leader)[:2]
		holdUp := func(wait func() time.Duration) {
			s.net.change(func() {
				s.net.holdUp = func(from, to member.ID) time.Duration {
					if from == leader && around(far...)(from, to) {
						return wait()
					}
					return 0
				}
			})
		}
		holdUp(func() time.Duration { return loyalty })
		time.Sleep(recovery)
		require.Equal(t, 2, s.node(leader).Degraded().Len())

		end := time.Now().Add(memory)
		holdUp(func() time.Duration { return max(0, time.Until(end)) })
		time.Sleep(2 * memory)
		require.Zero(t, s.oustings())
		require.Equal(t, 1, s.epochs())
	})
}

func TestAnOustedLeaderAilsAtItsNextLapse(t *testing.T) {
	underLoad(t, []int{3, 5}, func(t *testing.T, s *sim, old member.ID) {
		s.commit(1) // or the first pause may follow a gap between heartbeats, and end in a plain election for silence
		s.failover(func() { s.starve(func(*simNode) time.Duration { return 450 * time.Millisecond }, old) })
		time.Sleep(1500 * time.Millisecond) // too short for four
		require.True(t, s.node(s.commit(1)).Degraded().Has(old))
	})
}
