package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// acceptLoss restarts a node as the one to go on from. The machines of the new history are checked
// against each other, and no longer against those of the nodes that are left out.
func (s *sim) acceptLoss(id member.ID, leftOut ...member.ID) {
	s.t.Helper()
	if n := s.node(id); n != nil {
		require.NoError(s.t, n.Close())
	}
	s.crash(id)
	d := s.disks[id]
	if len(leftOut) > 0 {
		old := &history{entries: s.history.entries}
		s.history.entries, s.leaders = append([]applied(nil), d.machine.entries...), map[member.Epoch]member.ID{}
		for _, id := range leftOut {
			s.disks[id].machine.history = old
		}
	}
	require.NoError(s.t, acceptLoss(d.fs, simDir, id, s.members, uint64(d.machine.Applied()), member.NewHistory(true)))
	s.start(id)
}

// found restarts an empty node as the founder.
func (s *sim) found(id member.ID) {
	s.t.Helper()
	s.crash(id)
	require.NoError(s.t, foundCluster(s.disks[id].fs, simDir, id, s.members))
	s.start(id)
}

// simulateFounding starts every node on an empty folder, founds the cluster, and waits until they are ready.
func simulateFounding(t *testing.T, seed uint64, size int, test func(s *sim)) {
	simulate(t, seed, size, func(s *sim) {
		s.wipe(s.all()...)
		for _, id := range s.pick(size, s.all()) {
			s.start(id)
			s.sleepUpTo(3 * handshakeGrace)
		}
		require.Zero(t, s.epochs(), "founded without an operator")
		s.found(s.pick(1, s.all())[0])
		s.converge()
		test(s)
	})
}

func (s *sim) requireOneHistory() member.History {
	s.t.Helper()
	first := s.node(s.up()[0]).History()
	require.NotZero(s.t, first)
	for _, id := range s.up() {
		require.Equal(s.t, first, s.node(id).History(), id)
	}
	return first
}

func TestAFoundingGivesEveryNodeOneHistory(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateFounding(t, seed, 1+int(seed%6), func(s *sim) {
			founded := s.requireOneHistory()
			s.crash(s.all()...)
			s.start(s.all()...)
			s.converge()
			require.Equal(t, founded, s.requireOneHistory())
		})
	})
}

func TestAFoundingSurvivesFaults(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulate(t, seed, 2+int(seed%4), func(s *sim) {
			s.wipe(s.all()...)
			s.found(1)
			s.start(s.all()...)
			for range 20 {
				s.sleepUpTo([]time.Duration{5 * time.Millisecond, resend}[s.rng.IntN(2)])
				s.randomFault()
			}
			s.heal()
			s.converge()
			s.requireOneHistory()
		})
	})
}

func TestAWipedMajorityFoundsNothingBehindASurvivorsBack(t *testing.T) {
	simulateFounding(t, 1, 3, func(s *sim) {
		s.commit(5)
		s.converge()
		want := s.node(3).disk.machine.commands()
		require.NoError(t, s.node(3).Close())
		s.crash(s.all()...)
		s.wipe(1, 2)
		s.start(1, 2)
		s.requireStuck(1, 2)
		s.start(3)
		s.requireStuck(1, 2)
		s.acceptLoss(3)
		s.converge()
		require.Subset(t, s.node(1).disk.machine.commands(), want)
	})
}

func TestANodeThatARecoveryLeftOutKeepsItsHistoryApart(t *testing.T) {
	for name, run := range map[string]func(*testing.T, uint64, int, func(*sim)){"named": simulateFounding, "unnamed": simulateRunning} {
		for _, survivors := range []int{0, 1} {
			t.Run(name, func(t *testing.T) {
				run(t, 1, 5, func(s *sim) {
					s.partition(1)
					s.commit(30)
					time.Sleep(time.Second)
					require.NoError(t, s.node(5).Close())
					want, old := s.node(5).disk.machine.commands(), s.node(5).History()
					s.crash(s.all()...)
					s.cut(nil)
					s.wipe(s.all()[survivors:4]...)
					s.start(2, 3, 4)
					s.acceptLoss(1, 5)
					s.commit(300)
					leader := s.node(s.converge())
					require.NotEqual(t, old, s.requireOneHistory())

					s.start(5)
					s.requireStuck(5)
					require.Equal(t, want, s.node(5).disk.machine.commands())
					require.Equal(t, []member.ID{5}, leader.Apart())
					require.Contains(t, s.node(5).Apart(), leader.self)
					require.True(t, s.node(5).Superseded())
					require.False(t, leader.Superseded())

					// An empty folder follows the leader, whomever it hears first.
					emptied := without(s.all()[:4], leader.self)[0]
					s.crash(emptied)
					s.wipe(emptied)
					s.partition(emptied, 5)
					s.start(emptied)
					s.eventually(time.Minute, "it to meet the old history", func() bool { return s.node(emptied).Founded() })
					s.cut(nil)
					s.crash(5)
					s.wipe(5)
					s.start(5)
					s.converge()
					s.requireOneHistory()
					require.Empty(t, leader.Apart())
				})
			})
		}
	}
}

func TestAnOlderCopyOfAFolderFollowsARecovery(t *testing.T) {
	simulateFounding(t, 1, 3, func(s *sim) {
		older := s.backup(3)
		s.commit(5)
		s.converge()
		s.crash(2, 3)
		s.wipe(2)
		s.start(2)
		s.acceptLoss(1)
		s.converge()
		s.disks[3] = older
		s.start(3)
		s.converge()
		s.requireOneHistory()
	})
}

func TestAClusterThatWasFoundedWithFewOfItsFilesNodesRestarts(t *testing.T) {
	simulate(t, 1, 3, func(s *sim) {
		for id := range member.ID(7) {
			s.seeds = append(s.seeds, simMember(id+1))
		}
		s.wipe(s.all()...)
		require.NoError(t, foundCluster(s.disks[1].fs, simDir, 1, s.members, s.seeds...))
		for range 2 {
			s.start(s.all()...)
			s.converge()
			s.crash(s.all()...)
		}
	})
}

func TestAMajorityThatWasGivenUpStopsOnceItHearsOfTheRecovery(t *testing.T) {
	simulateRunning(t, 1, 5, func(s *sim) {
		s.commit(5)
		s.converge()
		givenUp := s.all()[:3]
		s.partition(givenUp...)
		s.crash(5)
		require.NoError(t, s.node(4).Close())
		s.crash(4)
		s.commit(5)

		d := s.disks[4]
		require.NoError(t, acceptLoss(d.fs, simDir, 4, s.members[3:], uint64(d.machine.Applied()), member.NewHistory(true)))
		s.start(4)
		s.cut(nil)
		time.Sleep(time.Second)
		for _, id := range givenUp {
			s.node(4).TellMembers(id) // as a node does when a removed one calls
		}
		time.Sleep(time.Second)
		for range 2 { // it lasts through a restart
			for _, id := range givenUp {
				require.True(t, s.node(id).Superseded(), id)
			}
			s.crash(givenUp...)
			s.start(givenUp...)
		}
	})
}

// giveUpMajorityFromNothing recovers n4 and n5 on empty folders, starts some of them, and has n4 answer the other three.
func (s *sim) giveUpMajorityFromNothing(started ...member.ID) {
	s.commit(5)
	s.converge()
	givenUp := s.all()[:3]
	s.crash(4, 5)
	s.cut(func(from, to member.ID) bool { return from <= 3 && to > 3 }) // they take no message from nodes that they have revoked
	recovered, itsLog := member.NewHistory(true), &history{}
	for _, id := range s.all()[3:] {
		s.wipe(id)
		d := s.disks[id]
		d.machine.history = itsLog
		require.NoError(s.t, d.fs.MkdirAll(simDir, 0o700))
		require.NoError(s.t, acceptLoss(d.fs, simDir, id, s.members[3:], 0, recovered))
	}
	s.start(started...)
	time.Sleep(10 * time.Second)
	for _, id := range givenUp {
		s.node(4).TellMembers(id)
	}
	time.Sleep(time.Second)
}

func TestAMajorityThatWasGivenUpStopsThoughTheRecoveryKeptNoLedger(t *testing.T) {
	simulateRunning(t, 1, 5, func(s *sim) {
		s.giveUpMajorityFromNothing(4, 5)
		for _, id := range s.all()[:3] {
			require.True(t, s.node(id).Superseded(), id)
		}
	})
}

func TestAMajorityThatWasGivenUpStopsThoughItWasOnceRecoveredItself(t *testing.T) {
	for name, c := range map[string]struct {
		serial func() uint64 // of the majority's own recovery
		stops  bool
	}{
		"by the last release": {func() uint64 { return 0 }, true},
		"earlier":             {func() uint64 { return uint64(time.Now().Unix()) - 1 }, true},
		"later":               {func() uint64 { return uint64(time.Now().Add(time.Hour).Unix()) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRunning(t, 1, 5, func(s *sim) {
				s.converge()
				s.crash(s.all()...)
				own := lineage{ID: member.NewHistory(true), Serial: c.serial()}
				for _, id := range s.all() {
					require.NoError(t, writeLineage(s.disks[id].fs, simDir, own))
				}
				s.start(s.all()...)
				s.giveUpMajorityFromNothing(4, 5)
				for _, id := range s.all() {
					require.Equal(t, c.stops && id <= 3, s.node(id).Superseded(), id)
				}
			})
		})
	}
}

func TestARecoveryFollowsItsParentThoughTheClockWentBack(t *testing.T) {
	parent := lineage{ID: member.NewHistory(true), Serial: uint64(time.Now().Add(time.Hour).Unix())}
	require.True(t, parent.next(member.NewHistory(true), 1).isLaterThan(parent))
}

func TestOneNodeOfAnAbandonedRecoveryStopsNobody(t *testing.T) {
	simulateRunning(t, 1, 5, func(s *sim) {
		s.giveUpMajorityFromNothing(4)
		for _, id := range s.all()[:3] {
			require.False(t, s.node(id).Superseded(), id)
		}
	})
}
