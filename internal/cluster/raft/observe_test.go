package raft

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// startInMemory starts a node whose state machine can store nothing until the next start.
func (s *sim) startInMemory(id member.ID) {
	m := s.disks[id].machine
	m.inMemory, m.onDisk = true, slices.Clone(m.entries)
	s.start(id)
}

func (s *sim) loseMachine(id member.ID) {
	s.disks[id] = disk{s.disks[id].fs, &machine{history: s.history}}
}

// withObserver gives a cluster of three, of which one has caught up by a snapshot that it could not store.
func withObserver(t *testing.T, seed uint64, test func(s *sim, leader, follower, observer member.ID)) {
	simulateRunning(t, seed, 3, func(s *sim) {
		observer := without(s.all(), s.commit(20))[0]
		s.crash(observer)
		s.commit(400)
		s.startInMemory(observer)
		leader := s.converge()
		test(s, leader, without(without(s.all(), leader), observer)[0], observer)
	})
}

func TestASnapshotInMemoryIsFollowedButNotAcknowledged(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		withObserver(t, seed, func(s *sim, leader, follower, observer member.ID) {
			s.commit(300)
			s.converge()
			time.Sleep(time.Second)
			require.Less(s.t, s.node(observer).Lag(), 3*heartbeat)
			want := s.node(leader).disk.machine.commands()
			require.Equal(s.t, want, s.node(observer).disk.machine.commands())

			s.crash(follower)
			require.Equal(s.t, member.None, s.try(5*time.Second))

			s.crash(leader, observer)
			s.start(follower, observer)
			s.converge()
			require.Subset(s.t, s.node(observer).disk.machine.commands(), want)
		})
	})
}

func TestAnObserverFollowsANewLeaderAndNewMembers(t *testing.T) {
	withObserver(t, 1, func(s *sim, leader, _, observer member.ID) {
		s.crash(leader)
		s.start(leader)
		leader = s.converge()
		require.NoError(s.t, s.node(leader).AddMember(s.t.Context(), simMember(4)))
		s.converge()
		require.Len(s.t, s.node(observer).Members(), 4)

		require.NoError(s.t, s.node(leader).RemoveMember(s.t.Context(), observer))
		failed := s.node(observer).Failed()
		s.eventually(5*time.Second, "the removed node to stop", func() bool { return len(failed) > 0 })
		require.ErrorIs(s.t, <-failed, ErrRemoved)
	})
}

func TestANodeWhoseLogIsFullSaysThatItHasNoVote(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		full := s.node(without(s.all(), s.commit(1))[0])
		full.diskFull.Store(true)
		s.commit(1)
		time.Sleep(2 * unwritableAfter)
		for _, id := range s.all() {
			require.Equal(s.t, id == full.self, s.node(id).Voteless())
		}
		s.heal()
		s.eventually(time.Second, "its vote", func() bool { return !full.Voteless() })
	})
}

func TestALogOutlivesItsStateMachine(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 3, func(s *sim) {
			s.commit(400)
			leader := s.converge()
			others := without(s.all(), leader)
			witness, unaware := others[0], others[1]
			s.crash(unaware)
			s.commit(5)
			want := s.node(leader).disk.machine.commands()

			s.crash(leader, witness)
			s.loseMachine(witness)
			s.start(witness, unaware)
			s.converge()
			require.Subset(s.t, s.node(unaware).disk.machine.commands(), want)
		})
	})
}

// The other node has the last entries, but can't learn that they are committed without this one's acknowledgement.
func TestANodeWhoseMachineIsFarAheadOfItsLogRejoinsABareMajority(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 3, func(s *sim) {
			leader := s.commit(20)
			others := without(s.all(), leader)
			ahead, witness := others[0], others[1]
			s.crash(ahead)
			s.commit(400)
			s.disks[ahead] = disk{s.disks[ahead].fs, s.node(leader).disk.machine.survivor(true)}
			s.crash(leader, witness)

			s.start(witness)
			time.Sleep(2 * loyalty) // so that it convenes
			s.start(ahead)
			s.converge()
		})
	})
}

func TestALogThatNoSnapshotReachesElectsNobodyAndGivesWayToARecovery(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 3, func(s *sim) {
			s.commit(20)
			leader := s.converge()
			others := without(s.all(), leader)
			witness, unaware := others[0], others[1]
			s.crash(unaware)
			s.commit(400)

			s.crash(leader, witness)
			s.loseMachine(witness)
			s.start(witness, unaware)
			s.requireStuck(witness, unaware)

			if seed%2 == 0 {
				s.acceptLoss(unaware, leader)
			} else { // every ledger is lost
				s.crash(unaware)
				s.wipe(unaware)
				s.start(unaware)
				s.acceptLoss(witness, leader)
			}
			s.converge()
		})
	})
}

// One node at a time is away for long, starts on a full disk, or loses its state machine. Then a minority stays away.
func TestRandomAbsencesAndFullDisks(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		size := 3 + int(seed%3)
		simulateRunning(t, seed, size, func(s *sim) {
			defer s.load(40 * time.Millisecond)()
			for range 4 {
				id := s.victim()
				s.crash(id)
				s.commit(s.rng.IntN(2) * 300)
				if s.rng.IntN(2) == 0 {
					s.loseMachine(id)
				}
				if s.rng.IntN(3) == 0 {
					s.start(id)
				} else {
					s.startInMemory(id)
				}
				s.converge()
				s.crash(s.pick((size-1)/2, s.all())...)
				s.sleepUpTo(time.Second)

				s.crash(s.all()...)
				s.start(append(s.pick(size/2, without(s.all(), id)), id)...)
				s.converge()
				s.heal()
				s.converge()
			}
		})
	})
}
