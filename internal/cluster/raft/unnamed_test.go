package raft

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// foundTwice leaves n3 stopped on a folder of one unnamed history, and has the others run a second.
func (s *sim) foundTwice() (kept []string) {
	s.commit(5)
	s.converge()
	require.NoError(s.t, s.node(3).Close())
	s.crash(s.all()...)
	// The first founding's machine goes on being checked against its own history.
	s.history, s.leaders = &history{}, map[member.Epoch]member.ID{}
	s.wipe(1, 2)
	for _, id := range []member.ID{1, 2} {
		require.NoError(s.t, found(s.disks[id].fs, simDir, id, s.members, 0, s.limits))
	}
	s.start(1, 2)
	s.commit(10)
	return s.disks[3].machine.commands()
}

func TestTwoFoundingsByTheFirstReleaseAreToldApart(t *testing.T) {
	simulateRunning(t, unnamedSeed, 3, func(s *sim) {
		kept := s.foundTwice()
		s.start(3)
		time.Sleep(10 * time.Second)
		require.True(t, s.node(3).Superseded())
		require.Subset(t, s.node(3).disk.machine.commands(), kept)
		s.commit(1)
	})
}

func TestTwoFoundingsByTheFirstReleaseAreToldApartAfterAPowerCut(t *testing.T) {
	simulateRunning(t, unnamedSeed, 3, func(s *sim) {
		kept := s.foundTwice()
		s.crash(1, 2)
		s.start(s.all()...)
		time.Sleep(10 * time.Second)
		require.True(t, s.node(3).Superseded())
		require.Subset(t, s.node(3).disk.machine.commands(), kept)
		s.commit(1)
	})
}

func TestAnOldFolderOfAnotherFoundingKeepsItsLedgerThoughTheLogIsCompacted(t *testing.T) {
	for _, noFootprint := range []bool{false, true} {
		simulateRunning(t, unnamedSeed, 3, func(s *sim) {
			kept := s.foundTwice()
			s.commit(300)
			for _, id := range []member.ID{1, 2} {
				base, _ := s.node(id).Node.disk.Bounds()
				require.Greater(t, base.Index, uint64(s.disks[3].machine.Applied()), "the log is compacted past the folder")
			}
			s.disks[3].machine.noFootprint = noFootprint
			backup := fmt.Sprintf("%s/%s.%d", simDir, replacedName, s.disks[3].machine.Applied())
			s.start(3)
			time.Sleep(10 * time.Second)

			keeper := s.node(3).disk.machine
			if noFootprint {
				s.crash(3)
				file, err := s.disks[3].fs.Open(backup)
				require.NoError(t, err)
				keeper = &machine{}
				_, err = keeper.Restore(file)
				require.NoError(t, errors.Join(err, file.Close()))
			}
			require.Subset(t, keeper.commands(), kept)
		})
	}
}

func TestAnUnnamedClusterStartsAgainAfterEveryPowerCut(t *testing.T) {
	for seed := range uint64(10) {
		simulateRunning(t, 4*seed+unnamedSeed, 3, func(s *sim) {
			for behind := member.ID(1); behind <= 3; behind++ {
				require.Equal(t, member.Unnamed, s.node(behind).History())
				s.crash(behind)
				s.commit(10)
				s.crash(s.all()...)
				s.start(s.all()...)
				s.commit(1)
				s.converge()
			}
		})
	}
}
