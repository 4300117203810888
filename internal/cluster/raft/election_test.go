package raft

import (
	"context"
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

var voters = flag.Int("voters", 60, "the size of the cluster in TestABareMajorityElectsALeader")

// The limits in these tests are in simulated time, so they hold on any machine.

func TestAFaultyLeaderIsReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(s *sim, leader member.ID)
		within time.Duration
	}{
		"killed":  {func(s *sim, id member.ID) { s.crash(id) }, time.Second},
		"paused":  {func(s *sim, id member.ID) { s.pause(id, 30*time.Second) }, time.Second},
		"cut off": {func(s *sim, id member.ID) { s.partition(id) }, time.Second},
		"mute":    {func(s *sim, id member.ID) { s.cut(func(from, _ member.ID) bool { return from == id }) }, time.Second},
		"deaf":    {func(s *sim, id member.ID) { s.cut(func(_, to member.ID) bool { return to == id }) }, time.Second},

		"stalled disk":    {func(s *sim, id member.ID) { s.node(id).diskGate.shut() }, 2 * stall},
		"full disk":       {func(s *sim, id member.ID) { s.node(id).diskFull.Store(true) }, 2 * stall},
		"stalled machine": {func(s *sim, id member.ID) { s.node(id).applyGate.shut() }, 2 * stall},
	} {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, func(t *testing.T, seed uint64) {
				simulateRunning(t, seed, []int{3, 5, 18}[seed%3], func(s *sim) {
					defer s.load(50 * time.Millisecond)()
					old := s.commit(5)
					s.sleepUpTo(time.Second)
					require.Less(t, s.failover(func() { c.fault(s, old) }), c.within)

					// The sick node disturbs nobody, and recovers by itself.
					epochs := s.epochs()
					time.Sleep(5 * time.Second)
					require.NotEqual(t, old, s.commit(1))
					s.heal()
					time.Sleep(5 * time.Second)
					if name != "paused" {
						s.converge()
					}
					require.Equal(t, epochs, s.epochs())
				})
			})
		})
	}
}

// With a bare majority left, only the longest log can win, and every vote is needed.
func TestABareMajorityElectsALeader(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, *voters, func(s *sim) {
			defer s.load(20 * time.Millisecond)()
			s.net.change(func() { s.net.delay, s.net.loss = 5*time.Millisecond, 0.02 }) // so that logs differ
			time.Sleep(500 * time.Millisecond)
			leader := s.commit(1)
			took := s.failover(func() {
				s.net.change(func() { s.net.loss = 0 })
				others := s.pick(*voters-1, without(s.all(), leader))
				if seed%2 == 0 { // the leader's last entry reaches only two survivors
					s.cut(func(_, to member.ID) bool { return !slices.Contains(others[len(others)-2:], to) })
					s.stopRelaying(leader)
					s.try(4 * minHedge)
				}
				s.crash(append(others[:(*voters-1)/2-1], leader)...)
				s.cut(nil)
			})
			t.Log("failover in ms:", took.Milliseconds())
			require.Less(t, took, 2*time.Second)
			s.converge()
		})
	})
}

func TestNodesThatCanNotHearDoNotHoldUpAnElection(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 7, func(s *sim) {
			leader := s.commit(1)
			deaf := append(s.pick(2, without(s.all(), leader)), leader)
			s.sleepUpTo(time.Second)
			require.Less(t, s.failover(func() {
				s.cut(func(_, to member.ID) bool { return slices.Contains(deaf, to) })
			}), isolation+silence)
		})
	})
}

// Deaf nodes that still hear each other take turns among themselves, for as long as the fault lasts.
func TestAGroupThatCanNotHearTheRestDoesNotHoldUpAnElection(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		size := []int{5, 7, 21}[seed%3]
		simulateRunning(t, seed, size, func(s *sim) {
			leader := s.commit(1)
			deaf := append(s.pick(size/2-1, without(s.all(), leader)), leader)
			if seed%2 == 0 { // first every node stands in vain
				s.cut(func(member.ID, member.ID) bool { return true })
				time.Sleep(5 * time.Second)
			}
			s.sleepUpTo(time.Second)
			took := s.failover(func() {
				s.cut(func(from, to member.ID) bool { return slices.Contains(deaf, to) && !slices.Contains(deaf, from) })
			})
			require.Less(t, took, 3*time.Second+time.Duration(1-seed%2)*time.Duration(size)*300*time.Millisecond)
		})
	})
}

func TestALeaderThatReachesAMajorityStays(t *testing.T) {
	simulateRunning(t, 1, 5, func(s *sim) {
		leader := s.commit(1)
		ring := append([]member.ID{leader}, without(s.all(), leader)...)
		s.cut(func(from, to member.ID) bool {
			apart := (slices.Index(ring, from) - slices.Index(ring, to) + 5) % 5
			return apart != 1 && apart != 4
		})
		time.Sleep(30 * time.Second)
		require.Equal(t, leader, s.commit(1))
		require.Equal(t, 1, s.epochs())
	})
}

func TestAStallThatAllNodesShareCausesNoElection(t *testing.T) {
	simulateRunning(t, 1, 5, func(s *sim) {
		defer s.load(20 * time.Millisecond)()
		for _, stall := range []func(*simNode){
			func(n *simNode) { n.diskGate.shut() },
			func(n *simNode) { n.applyGate.shut() },
			func(n *simNode) { s.pause(n.self, 3*time.Second) },
		} {
			for _, id := range s.all() {
				stall(s.node(id))
			}
			time.Sleep(4 * time.Second)
			s.heal()
			s.converge()
			require.Equal(t, 1, s.epochs())
		}
	})
}

func TestALeaderWithoutAMajorityGivesUp(t *testing.T) {
	simulateRunning(t, 1, 5, func(s *sim) {
		n := s.node(s.commit(1))
		_, epoch := n.Leader()
		contexts := make(chan context.Context, 1)
		n.OnLead(func(ctx context.Context, _ member.Epoch) { contexts <- ctx })
		leading := <-contexts
		require.Less(t, n.QuorumAge(), 2*heartbeat)

		s.partition(n.self, s.pick(1, without(s.all(), n.self))[0])
		require.ErrorIs(t, s.read(n, isolation/2), context.DeadlineExceeded)
		require.GreaterOrEqual(t, n.QuorumAge(), isolation/2)
		_, err := n.Propose(s.t.Context(), []byte("lost"))
		require.ErrorIs(t, err, ErrDeposed)
		require.Error(t, leading.Err())
		require.Equal(t, time.Duration(math.MaxInt64), n.QuorumAge())

		next := s.node(s.commit(1))
		for _, to := range []*simNode{n, next} {
			_, err = awaitResult(s.t.Context(), func(done func(any, error)) { to.Submit(epoch, []byte("stale"), done) })
			require.ErrorIs(t, err, ErrNotLeader)
		}
		s.heal()
		s.converge()
		require.NotContains(t, n.disk.machine.commands(), "lost")
	})
}

func TestResigningTakesNoTimeout(t *testing.T) {
	simulateRunning(t, 1, 30, func(s *sim) {
		defer s.load(10 * time.Millisecond)()
		for range 5 {
			old := s.commit(10)
			require.Less(t, s.failover(func() { require.NoError(t, s.node(old).Resign(s.t.Context())) }), heartbeat)
			require.NotEqual(t, old, s.commit(1))
		}
	})
}

func TestElectionsSucceedOnSlowDisks(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 5, func(s *sim) {
			leader := s.commit(1)
			for _, id := range s.all() {
				s.node(id).syncTime.Store(int64(400*time.Millisecond) + s.rng.Int64N(int64(100*time.Millisecond)))
			}
			require.Less(t, s.failover(func() { s.crash(leader) }), 3*time.Second)
		})
	})
}

func TestElectionsSucceedOverLongLinks(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 5, func(s *sim) {
			s.net.change(func() { s.net.delay = 60 * time.Millisecond })
			leader := s.commit(5)
			require.Less(t, s.failover(func() { s.crash(leader) }), 2*time.Second)
		})
	})
}

func TestNodesThatMissHeartbeatsDoNotCampaignWhileTheStandbysHearTheLeader(t *testing.T) {
	simulateRunning(t, 1, 41, func(s *sim) {
		leader := s.node(s.commit(1))
		_, epoch := leader.Leader()
		line := leader.membership().line(uint64(epoch))
		starved := without(without(line[standbys:], leader.self), 1)[:15] // n1 stood at the start
		s.cut(func(from, to member.ID) bool {
			fromStandby := from != leader.self && slices.Contains(line[:standbys], from)
			return slices.Contains(starved, to) && !fromStandby
		})
		s.stopRelaying(leader.self)
		time.Sleep(10 * time.Second)
		for _, id := range starved {
			known, _ := s.node(id).Leader()
			require.Equal(t, member.None, known)
			require.Zero(t, testutil.ToFloat64(s.node(id).metrics.campaigns))
		}
	})
}

func TestAMinorityCampaignsQuietlyAndRejoins(t *testing.T) {
	simulateRunning(t, 1, 41, func(s *sim) {
		minority := s.pick(20, without(s.all(), s.commit(1)))
		s.partition(minority...)
		sent := func() (messages int) {
			s.net.change(func() {
				for _, id := range minority {
					messages += s.net.sent[id].messages
				}
			})
			return messages
		}
		before := sent()
		time.Sleep(10 * time.Second)
		require.Less(t, sent()-before, 10*10*41, "more than ten rounds of messages a second")
		s.heal()
		s.converge()
		require.Equal(t, 1, s.epochs())
	})
}
