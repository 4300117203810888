package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
)

func TestTwoFoundingsByTheFirstReleaseAreToldApart(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		s.commit(5)
		s.converge()
		require.NoError(t, s.node(3).Close())
		s.crash(s.all()...)
		// The first founding's machine goes on being checked against its own history.
		s.history, s.leaders = &history{}, map[member.Epoch]member.ID{}
		s.wipe(1, 2)
		for _, id := range []member.ID{1, 2} {
			require.NoError(t, found(s.disks[id].fs, simDir, id, s.members, 0, s.limits))
		}
		s.start(1, 2)
		s.commit(10)

		s.start(3)
		time.Sleep(10 * time.Second)
		known.Bug(t, func(t require.TestingT) { require.True(t, s.node(3).Superseded()) })
	})
}
