package raft

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// found writes the log of a founder as release 0.1 did: for every member, and with no name for the history.
func found(fs vfs.FS, dir string, self member.ID, members []member.Member, applied uint64, limits limits) error {
	return amend(fs, dir, limits, func(*wal.Log) (wal.Batch, error) { return firstBatch(self, members, applied) })
}

// startFromFile starts nodes with a cluster file that lists only the first so many members.
func (s *sim) startFromFile(listed int, ids ...member.ID) {
	all := s.members
	s.members = slices.Clone(all[:listed])
	s.start(ids...)
	s.members = all
}

func TestWipedFoundersFoundNothingBesideMembersThatTheirFileLacks(t *testing.T) {
	for name, size := range map[string]int{"they are a majority": 5, "they are a minority": 7} {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, func(t *testing.T, seed uint64) {
				simulateFounding(t, seed, size, func(s *sim) {
					s.commit(5)
					s.converge()
					history := s.requireOneHistory()
					s.crash(1, 2, 3)
					s.wipe(1, 2, 3)
					time.Sleep(2 * time.Second)
					s.partition(1, 2, 3) // as long as a lost dial takes
					s.startFromFile(3, 1, 2, 3)
					time.Sleep(1750 * time.Millisecond)
					s.cut(nil)
					time.Sleep(10 * time.Second)
					require.Equal(t, history, s.requireOneHistory())
					for _, id := range s.all() {
						require.Len(t, s.node(id).Members(), size)
					}
				})
			})
		})
	}
}

func TestARecoveryTakesTheMembersThatItIsGiven(t *testing.T) {
	simulateFounding(t, 1, 3, func(s *sim) {
		s.commit(5)
		s.converge()
		require.NoError(t, s.node(2).Close())
		s.crash(1, 3)
		s.members = append(s.members, simMember(4), simMember(5)) // whose joining no surviving log has
		s.wipe(1, 3, 4, 5)
		s.acceptLoss(2)
		require.True(t, s.node(2).Recovering())
		s.start(1, 3, 4, 5)
		s.converge()
		require.Len(t, s.node(2).Members(), 5)
		require.False(t, s.node(2).Recovering())
	})
}

// wipeFoundersOutOfReach starts the first three nodes on empty folders, with a file that lists only them, and cut
// off from the rest.
func (s *sim) wipeFoundersOutOfReach() (founders []member.ID) {
	founders = []member.ID{1, 2, 3}
	s.crash(founders...)
	s.commit(5)
	s.wipe(founders...)
	s.partition(founders...)
	s.startFromFile(3, founders...)
	return founders
}

func TestWipedFoundersWaitForLaterMembersThatNoFileNames(t *testing.T) {
	simulateFounding(t, 1, 7, func(s *sim) {
		first := s.requireOneHistory()
		founders := s.wipeFoundersOutOfReach()
		time.Sleep(time.Minute)
		for _, id := range founders {
			require.False(t, s.node(id).Founded())
		}
		s.cut(nil)
		s.converge()
		require.Equal(t, first, s.requireOneHistory())
	})
}

func TestASecondFoundingEndsWhenALaterMemberCalls(t *testing.T) {
	simulateFounding(t, 1, 7, func(s *sim) {
		first := s.requireOneHistory()
		founders := s.wipeFoundersOutOfReach()
		s.crash(founders...)
		second := &history{}
		for _, id := range founders {
			s.disks[id].machine.history = second
		}
		s.mu.Lock()
		s.leaders = nil // the two histories share their epochs
		s.mu.Unlock()
		require.NoError(t, foundCluster(s.disks[1].fs, simDir, 1, s.members[:len(founders)]))
		s.startFromFile(len(founders), founders...)
		s.eventually(time.Minute, "a second founding", func() bool { return s.node(1).isReady() && s.node(2).isReady() && s.node(3).isReady() })

		s.cut(nil)
		time.Sleep(time.Minute)
		for _, id := range s.all()[len(founders):] {
			require.False(t, s.node(id).Superseded())
			require.Equal(t, first, s.node(id).History())
		}
		runsApart := slices.ContainsFunc(founders, func(id member.ID) bool {
			return s.node(id).History() != first && !s.node(id).Superseded()
		})
		require.False(t, runsApart, "it runs on")
	})
}
