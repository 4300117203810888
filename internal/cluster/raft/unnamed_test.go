package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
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
	simulateRunning(t, 1, 3, func(s *sim) {
		kept := s.foundTwice()
		s.start(3)
		time.Sleep(10 * time.Second)
		require.True(t, s.node(3).Superseded())
		require.Subset(t, s.node(3).disk.machine.commands(), kept)
		s.commit(1)
	})
}

func TestTwoFoundingsByTheFirstReleaseAreToldApartAfterAPowerCut(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		s.foundTwice()
		s.crash(1, 2)
		s.start(s.all()...)
		time.Sleep(10 * time.Second)
		known.Bug(t, func(t require.TestingT) { require.True(t, s.node(3).Superseded()) })
	})
}
