package raft

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

var sickDisks = map[string]func(*simNode){
	"full": func(n *simNode) { n.diskFull.Store(true) },
	"hung": func(n *simNode) { n.diskGate.shut() },
	"slow": func(n *simNode) { n.syncTime.Store(int64(5 * time.Second)) },
}

func forSickDisks(t *testing.T, test func(t *testing.T, seed uint64, sicken func(*simNode))) {
	for name, sicken := range sickDisks {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, func(t *testing.T, seed uint64) { test(t, seed, sicken) })
		})
	}
}

// requireServing waits for a commit, and for the given nodes to be ready.
func (s *sim) requireServing(ids ...member.ID) {
	s.t.Helper()
	s.commit(1)
	for _, id := range ids {
		s.eventually(10*time.Second, id.String()+" to be ready", s.node(id).isReady)
	}
}

// startSick starts a node whose disk fails once it has read its log.
func (s *sim) startSick(id member.ID, sicken func(*simNode)) {
	s.start(id)
	time.Sleep(10 * time.Millisecond)
	sicken(s.node(id))
}

func TestARestartBesideSickDisksEndsInCommits(t *testing.T) {
	forSickDisks(t, func(t *testing.T, seed uint64, sicken func(*simNode)) {
		size := []int{3, 5, 19}[seed%3]
		simulateRunning(t, seed, size, func(s *sim) {
			leader := s.commit(1)
			order := s.pick(size-1, without(s.all(), leader))
			if seed%2 == 0 { // the leader's disk is among them, and it is idle
				order = slices.Insert(order, 0, leader)
			} else {
				order = append(order, leader)
			}
			time.Sleep(time.Second)
			for _, id := range order[:size/2] {
				sicken(s.node(id))
			}
			s.crash(order[size/2])
			s.start(order[size/2])
			s.requireServing(order[size/2:]...)
			s.heal()
			s.converge()
		})
	})
}

func TestAPowerCutWithSickDisksEndsInCommits(t *testing.T) {
	forSickDisks(t, func(t *testing.T, seed uint64, sicken func(*simNode)) {
		size := []int{3, 6, 19}[seed%3]
		simulateRunning(t, seed, size, func(s *sim) {
			s.commit(5)
			s.crash(s.all()...)
			order := s.all() // the lowest ids convene first
			if seed%2 == 0 {
				order = s.pick(size, order)
			}
			sick, sound := order[:(size-1)/2], order[(size-1)/2:]
			for _, id := range sick {
				s.startSick(id, sicken)
			}
			s.start(sound...)
			s.requireServing(sound...)
			s.heal()
			s.converge()
		})
	})
}

// outrun stops three nodes, of which one has a longer log than the others.
func (s *sim) outrun() (holder member.ID, others []member.ID) {
	holder = s.commit(1)
	others = without(s.all(), holder)
	time.Sleep(time.Second)
	s.crash(others...)
	s.try(heartbeat)
	s.crash(holder)
	return holder, others
}

func TestTheLongestLogOnASickDiskHoldsNobodyUp(t *testing.T) {
	forSickDisks(t, func(t *testing.T, seed uint64, sicken func(*simNode)) {
		simulateRunning(t, seed, 3, func(s *sim) {
			holder, others := s.outrun()
			s.startSick(holder, sicken)
			s.node(holder).readsFail.Store(seed%2 == 0)
			s.start(others...)
			s.requireServing(others...)
			s.node(holder).readsFail.Store(false)
		})
	})
}

func TestTheHolderOfTheLongestLogMayDieAfterTheRollCall(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 3, func(s *sim) {
			holder, others := s.outrun()
			called := false
			s.net.change(func() {
				s.net.cut = func(from, to member.ID) bool {
					involvesHolder := from == holder || to == holder
					return called && involvesHolder
				}
				s.net.drop = func(m *message) bool {
					called = called || m.Kind == kindVerdict
					return false
				}
			})
			s.start(s.all()...)
			s.requireServing(others...)
		})
	})
}

func TestASickDiskGivesTheOnlyCopyOfACommit(t *testing.T) {
	forSickDisks(t, func(t *testing.T, seed uint64, sicken func(*simNode)) {
		simulateRunning(t, seed, 3, func(s *sim) {
			holder := s.commit(1)
			others := s.pick(2, without(s.all(), holder))
			old := s.backup(others[0])
			s.partition(others[1])
			s.commit([]int{1, 3, 300}[seed%3])
			want := s.node(holder).disk.machine.commands()
			s.crash(s.all()...)
			s.disks[others[0]] = old
			s.disks[holder].machine.entries = s.disks[holder].machine.entries[:s.disks[holder].machine.flushed]
			s.cut(nil)
			s.startSick(holder, sicken)
			s.start(others...)
			s.requireServing(others...)
			require.Subset(t, s.node(others[1]).disk.machine.commands(), want)
		})
	})
}

// The nodes that alone hold the last commits come back with sick disks, beside old and empty ones.
func TestRandomRollbacksBesideSickDisks(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		size, kinds := 3+int(seed%5), slices.Sorted(maps.Keys(sickDisks))
		simulateRunning(t, seed, size, func(s *sim) {
			defer s.load(40 * time.Millisecond)()
			for range 2 {
				order := s.pick(size, s.all())
				unaware, aware := order[:(size-1)/2], order[(size-1)/2:]
				victims, old := aware[:1+s.rng.IntN(size/2)], map[member.ID]disk{}
				for _, id := range victims {
					old[id] = s.backup(id)
				}
				s.partition(unaware...)
				s.commit(1 + s.rng.IntN(100))
				s.crash(s.all()...)
				s.cut(nil)
				for _, id := range victims {
					s.disks[id] = old[id]
					if s.rng.IntN(3) == 0 {
						s.wipe(id)
					}
				}
				for _, id := range aware[len(victims):] {
					s.startSick(id, sickDisks[kinds[s.rng.IntN(len(kinds))]])
				}
				for range 3 {
					s.start(s.all()...)
					s.sleepUpTo(2 * handshakeGrace)
					s.crash(s.pick(1, victims)...)
				}
				s.heal()
				s.converge()
				time.Sleep(time.Second) // until what they caught up on is synced
			}
		})
	})
}

func TestANodeThatKeepsCrashingDoesNotHoldTheRollCallOpen(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 5, func(s *sim) {
			s.commit(1)
			s.crash(s.all()...)
			order := s.pick(5, s.all())
			s.start(order[:3]...)
			for began := time.Now(); s.try(heartbeat) == member.None; time.Sleep(time.Second) {
				require.Less(t, time.Since(began), 15*time.Second)
				s.start(order[3])
				time.Sleep(600 * time.Millisecond)
				s.crash(order[3])
			}
		})
	})
}

func TestNoNodeIsSparedThatTheSoundOnesNeed(t *testing.T) {
	forSickDisks(t, func(t *testing.T, seed uint64, sicken func(*simNode)) {
		simulateRunning(t, seed, 5, func(s *sim) {
			ctx, leader := s.t.Context(), s.node(s.commit(1))
			others := s.pick(4, without(s.all(), leader.self))
			require.NoError(t, leader.Spare(ctx, leader.self, others[0]))
			require.ErrorIs(t, leader.Spare(ctx, others[:3]...), ErrNoMajority)
			time.Sleep(time.Second)
			sicken(s.node(others[0]))
			sicken(s.node(others[1]))
			require.ErrorIs(t, leader.Spare(ctx, others[2]), ErrNoMajority)
			require.ErrorIs(t, leader.RemoveMember(ctx, others[2]), ErrNoMajority)
			require.NoError(t, leader.Spare(ctx, others[0]))
			require.NoError(t, leader.RemoveMember(ctx, others[0]))
			s.commit(1)
		})
	})
}

func TestALeaderThatAcceptsNoConnectionsGivesWayToOneThatDoes(t *testing.T) {
	underLoad(t, []int{3, 5, 19}, func(t *testing.T, s *sim, old member.ID) {
		s.net.change(func() { s.net.shut = s.all() })
		time.Sleep(probation)
		require.Equal(t, 1, s.epochs())
		require.Less(t, s.failover(func() { s.net.change(func() { s.net.shut = []member.ID{old} }) }), 2*dialEvery)
		time.Sleep(probation)
		require.NotEqual(t, old, s.commit(1))
		require.Equal(t, 2, s.epochs())
	})
}

func TestABareMajorityKeepsItsLeaderThroughPauses(t *testing.T) {
	underLoad(t, []int{3, 5, 19}, func(t *testing.T, s *sim, leader member.ID) {
		others := s.pick(len(s.members)-1, without(s.all(), leader))
		s.crash(others[:len(s.members)/2]...)
		time.Sleep(2 * syncPatience)
		for range 5 {
			s.pause(others[len(others)-1], 2*time.Second)
			time.Sleep(3 * time.Second)
		}
		require.Equal(t, leader, s.commit(1))
		require.Equal(t, 1, s.epochs())
	})
}

func TestABareMajorityIsBackSoonAfterARestart(t *testing.T) {
	underLoad(t, []int{3, 5}, func(t *testing.T, s *sim, leader member.ID) {
		others := s.pick(len(s.members)-1, without(s.all(), leader))
		s.crash(others[1 : 1+len(s.members)/2]...)
		time.Sleep(2 * syncPatience)
		require.Less(t, s.failover(func() { s.crash(others[0]); s.start(others[0]) }), isolation+2*handshakeGrace)
	})
}

func TestTheJuryFollowsAChangeOfMembers(t *testing.T) {
	underLoad(t, []int{3}, func(t *testing.T, s *sim, leader member.ID) {
		s.grow(1)
		s.shrink(without(s.all(), leader)[0])
		time.Sleep(2 * memory)
		require.Less(t, s.failover(func() { s.node(leader).syncTime.Store(int64(loyalty)) }), time.Second)
	})
}

// change repeats a change of members until some leader has made it.
func (s *sim) change(f func(context.Context, *simNode) error) {
	s.t.Helper()
	s.eventually(30*time.Second, "a change of members", func() bool {
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
		defer cancel()
		n := s.latestLeader()
		return n != nil && f(ctx, n) == nil && sleep.For(ctx, heartbeat)
	})
}

// grow adds nodes, and waits until they vote.
func (s *sim) grow(count int) {
	s.t.Helper()
	for range count {
		joiner := simMember(s.members[len(s.members)-1].ID + 1)
		s.wipe(joiner.ID)
		s.members = append(slices.Clone(s.members), joiner)
		s.change(func(ctx context.Context, n *simNode) error { return n.AddMember(ctx, joiner) })
		s.start(joiner.ID)
	}
	s.eventually(20*time.Second, "all to vote", func() bool { return len(s.node(s.commit(1)).Joining()) == 0 })
}

func (s *sim) shrink(ids ...member.ID) {
	s.t.Helper()
	for _, id := range ids {
		s.change(func(ctx context.Context, n *simNode) error { return n.RemoveMember(ctx, id) })
		s.crash(id)
		s.members = slices.DeleteFunc(slices.Clone(s.members), func(m member.Member) bool { return m.ID == id })
	}
}
