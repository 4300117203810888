package raft

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
)

// passesBarrier is what a node needs for a read lease.
func passesBarrier(n *simNode) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 5*handshakeGrace)
	defer cancel()
	return n.Barrier(ctx) == nil
}

func TestAnAnswerFromBeforeACutConfirmsNobodysLog(t *testing.T) {
	simulateRunning(t, 1, 5, func(s *sim) {
		s.converge()
		time.Sleep(time.Second)
		s.crash(1, 3, 4, 5)
		time.Sleep(2 * bareIsolation)
		s.start(1)
		time.Sleep(5 * handshakeGrace)
		s.partition(1, 3)
		s.start(4, 5)
		s.commit(1)
		s.start(3)
		time.Sleep(5 * handshakeGrace)
		require.False(t, passesBarrier(s.node(1)))
		require.False(t, passesBarrier(s.node(3)))
	})
}

// returnWithTheRemoved has the members change while some are down, and then runs only those and n1. It starts
// on a copy from before, with the current cluster file, and they with the file of their time.
func (s *sim) returnWithTheRemoved(joining int, removed ...member.ID) {
	s.converge()
	time.Sleep(time.Second)
	old, oldFile := s.backup(1), slices.Clone(s.members)
	s.crash(removed...)
	s.grow(joining)
	s.shrink(removed...)
	s.converge()
	s.crash(s.up()...)
	s.disks[1] = old
	s.mu.Lock()
	s.leaders = nil
	s.mu.Unlock()
	for _, id := range append(removed, 1) { // they may go on in a log of their own
		m := s.disks[id].machine
		m.history = &history{entries: slices.Clone(m.entries)}
	}
	s.start(1)
	s.seeds = oldFile
	s.start(removed...)
	time.Sleep(10 * handshakeGrace)
}

func TestARemovedNodeConfirmsNoOldFolderWhoseFileNamesItsSuccessor(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		s.returnWithTheRemoved(1, 3)
		require.False(t, passesBarrier(s.node(1)))
	})
}

// The file is that of three founders, and the folders those of a cluster that has grown from them.
func TestRemovedNodesConfirmNoOldFolderAfterTheClusterShrank(t *testing.T) {
	simulateRunning(t, 1, 5, func(s *sim) {
		s.returnWithTheRemoved(0, 4, 5)
		passes := passesBarrier(s.node(1))
		known.Limit(t, "Should be false", func(t require.TestingT) { require.False(t, passes) })
	})
}
