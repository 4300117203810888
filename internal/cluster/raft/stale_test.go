package raft

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
	"github.com/wick-cluster/wick/internal/known"
)

var founders = []member.ID{1, 2, 3}

// growAndRollBack grows three nodes to seven, and stops the founders on copies from before.
func (s *sim) growAndRollBack(commitsBetween int) (want []string) {
	s.commit(3)
	time.Sleep(time.Second)
	old := map[member.ID]disk{}
	for _, id := range founders {
		old[id] = s.backup(id)
	}
	s.crash(founders...) // so that the cluster goes on in the very term that the copies will pick
	s.start(founders...)
	s.commit(commitsBetween)
	s.grow(4)
	want = s.node(s.converge()).disk.machine.commands()
	time.Sleep(time.Second)
	s.crash(founders...)
	maps.Copy(s.disks, old)
	return want
}

func TestFoundersOnOldFoldersWaitForTheNodesThatTheFileNames(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 3, func(s *sim) {
			want := s.growAndRollBack(int(seed%3) * 20)
			if seed%2 == 0 {
				s.crash(s.all()...)
			} else {
				s.commit(1)
				s.partition(founders...)
			}
			s.start(founders...)
			s.requireStuck(founders...)
			s.heal()
			s.converge()
			for _, id := range s.all() {
				require.Subset(t, s.node(id).disk.machine.commands(), want)
			}
		})
	})
}

func TestFoundersWithAnOldFileTooWaitForALeaderToCall(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		want := s.growAndRollBack(1)
		s.seeds = s.members[:3]
		s.commit(1)
		s.partition(founders...)
		s.start(founders...)
		time.Sleep(1250 * time.Millisecond) // as after a lost dial
		s.cut(nil)
		s.converge()
		require.Subset(t, s.node(1).disk.machine.commands(), want)
	})
}

func TestANodeThatTheFileNamesAndTheClusterRemovedHoldsNobodyUp(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		s.grow(2)
		s.removed = []member.ID{6, 7} // as by an older release
		s.seeds = append(slices.Clone(s.members), simMember(6), simMember(7))
		s.shrink(5, 4)
		s.converge()
		s.crash(s.all()...)
		s.start(1, 2)
		s.converge()
	})
}

func TestNodesThatARecoveryGaveUpHoldNobodyUp(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		s.seeds = append(slices.Clone(s.members), simMember(4), simMember(5), simMember(6))
		s.crash(2, 3)
		s.start(2, 3)
		s.acceptLoss(1)
		s.converge()
		time.Sleep(time.Second)
		s.crash(s.all()...)
		s.start(s.all()...)
		s.converge()
	})
}

// The source's machine has applied a change of members that its log does not know to be committed.
func TestASnapshotBringsTheMembersThatItHas(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		leader := s.node(s.commit(1))
		old := leader.membership()
		require.NoError(t, leader.AddMember(s.t.Context(), simMember(4)))
		want, log := leader.membership(), leader.Node.disk
		time.Sleep(time.Second)
		state := log.State()
		state.Commit = want.Index - 1
		require.NoError(t, leader.writeAndWait(&wal.Batch{State: state}))
		source := &Node{disk: log}
		source.members.Store(old)
		got, err := source.membershipAt(want.Index)
		require.NoError(t, err)
		require.Equal(t, want, got)
	})
}

// With an old cluster file as well, the founders can't know. They go on alone, in a log of their own.
func (s *sim) splitOff(commits int) {
	s.seeds = s.members[:3]
	s.commit(1)
	s.partition(founders...)
	rest := s.running
	shared := s.history
	s.mu.Lock()
	s.running, s.leaders = map[member.ID]*simNode{}, nil
	s.mu.Unlock()
	s.history = &history{}
	for _, id := range founders {
		m := s.disks[id].machine
		m.history = s.history
		if len(m.entries) > s.history.len() {
			s.history.entries = slices.Clone(m.entries)
		}
	}
	s.start(founders...)
	s.commit(commits)
	s.converge()
	time.Sleep(time.Second)
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.Copy(s.running, rest)
	s.history = shared
}

func TestFoundersWithAnOldFileTooWaitThoughNobodyCalls(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		want := s.growAndRollBack(1)
		s.splitOff(1)
		n := s.node(1)
		require.True(t, passesBarrier(n))
		known.Limit(t, `does not contain "command 5"`, func(t require.TestingT) { require.Subset(t, n.disk.machine.commands(), want) })
	})
}

func TestASplitEndsWithTheOlderSideKeepingWhatItHas(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 3, func(s *sim) {
			want := s.growAndRollBack(1)
			s.splitOff(100 + int(seed%3)*100)
			kept := s.node(1).disk.machine.commands()
			kept = kept[:len(kept)-1] // a crash may leave the last one in the log alone
			if seed%2 == 0 {
				s.crash(s.all()...)
			}
			s.heal()
			for range 2 { // it lasts through a restart
				time.Sleep(5 * handshakeGrace)
				for _, id := range founders {
					require.True(t, s.node(id).Superseded())
					require.Equal(t, kept, s.node(id).disk.machine.commands()[:len(kept)])
					require.NoError(t, s.node(id).Close())
				}
				require.Subset(t, s.node(s.commit(1)).disk.machine.commands(), want)
				s.crash(founders...)
				s.start(founders...)
			}
			s.crash(founders...)
			s.wipe(founders...)
			s.start(founders...)
			s.converge()
		})
	})
}

// splitBriefly gives the founders a few entries, with indexes and terms that the cluster used too before
// it grew. Then the sides meet.
func (s *sim) splitBriefly() (confirmed []string) {
	s.growAndRollBack(300)
	s.splitOff(2)
	confirmed = s.node(1).disk.machine.commands()
	for _, id := range founders {
		m := s.node(id).disk.machine
		m.mu.Lock()
		m.history = s.history
		m.mu.Unlock()
	}
	s.heal()
	time.Sleep(5 * handshakeGrace)
	return confirmed
}

func TestABriefSplitKeepsItsEntriesThoughTheLogsAreCompacted(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		confirmed := s.splitBriefly()
		require.Subset(t, s.node(1).disk.machine.commands(), confirmed)
		require.True(t, s.node(1).Superseded())
	})
}

func TestEqualIndexAndTermJoinNoTwoLogs(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulate(t, seed, 3, func(s *sim) {
			if seed%2 == 1 { // or the logs are compacted, and only the machines can be compared
				s.limits = defaultLimits
			}
			s.start(s.all()...)
			s.splitBriefly()
			s.commit(1)
			time.Sleep(time.Second)
			for _, id := range founders {
				require.True(t, s.node(id).Superseded())
			}
		})
	})
}

func TestANodeThatMissedAReplacementElectsWithTheNewMembers(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 3, func(s *sim) {
			s.commit(1)
			if seed%2 == 0 { // nor does its file know the newcomer
				s.seeds = s.members
			}
			time.Sleep(time.Second)
			s.crash(3)
			s.grow(1)
			s.shrink(1)
			s.converge()
			s.crash(2)
			s.start(3)
			s.converge()
		})
	})
}

func TestANodeThatWakesAmongStrangersCatchesUp(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 3, func(s *sim) {
			s.partition(3)
			s.grow(3)
			s.shrink(1, 2)
			for range 100 {
				s.commit(3)
				time.Sleep(turnGap)
			}
			s.cut(nil)
			s.converge()
			require.Equal(t, s.members, s.node(3).Members())
		})
	})
}
