package raft

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// requireStuck checks that the cluster neither elects a leader nor lets the nodes in.
func (s *sim) requireStuck(ids ...member.ID) {
	s.t.Helper()
	time.Sleep(2 * time.Second)
	epochs := s.epochs()
	time.Sleep(30 * time.Second)
	require.Equal(s.t, epochs, s.epochs())
	for _, id := range ids {
		require.False(s.t, s.node(id).isReady())
	}
}

func TestAnOldDiskDoesNotElectANodeThatMissedACommit(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 3, func(s *sim) {
			witness := s.commit(1)
			others := s.pick(2, without(s.all(), witness))
			forgetful, unaware := others[0], others[1]
			old := s.backup(forgetful)
			s.partition(unaware)
			s.commit(3)
			want := s.node(witness).disk.machine.commands()

			s.crash(s.all()...)
			s.disks[forgetful] = old
			s.cut(nil)
			s.start(forgetful, unaware)
			time.Sleep(handshakeGrace - resend)
			s.start(witness)
			s.converge()
			require.Subset(t, s.node(unaware).disk.machine.commands(), want)
		})
	})
}

// rot zeroes the sector of a stopped node's log in which a command is stored.
func (s *sim) rot(id member.ID, command string) {
	fs := s.disks[id].fs
	names, err := fs.List(LogDir)
	require.NoError(s.t, err)
	for _, name := range names {
		file, err := fs.OpenReadWrite(fs.PathJoin(LogDir, name), vfs.WriteCategoryUnspecified)
		require.NoError(s.t, err)
		data, err := io.ReadAll(file)
		require.NoError(s.t, err)
		if at := bytes.Index(data, []byte(command)); at >= 0 {
			_, err = file.WriteAt(make([]byte, 512), int64(at/512*512))
		}
		require.NoError(s.t, errors.Join(err, file.Close()))
	}
}

func TestAZeroedSectorDoesNotElectANodeThatMissedACommit(t *testing.T) {
	for _, damaged := range []int{100, 200} { // in the middle of the log, and at its very end
		simulate(t, 1, 3, func(s *sim) {
			s.limits = defaultLimits
			s.start(s.all()...)
			witness := s.converge()
			others := without(s.all(), witness)
			rotten, unaware := others[0], others[1]
			s.partition(unaware)
			s.commit(200)
			want := s.node(witness).disk.machine.commands()
			require.NoError(t, s.node(rotten).Close())
			lost := s.disks[rotten].fs
			s.crash(s.all()...)
			s.disks[rotten] = disk{lost, &machine{history: s.history}}
			s.rot(rotten, want[damaged])

			s.cut(nil)
			s.start(rotten, unaware)
			s.requireStuck(rotten, unaware)
			s.start(witness)
			s.converge()
			require.Subset(t, s.node(unaware).disk.machine.commands(), want)
		})
	}
}

// A candidate that is paused with the vote of a node that then forgets it must not win with it.
func TestACandidateDiscardsOldVotes(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		for _, id := range s.all() {
			s.node(id).diskGate.shut()
		}
		s.crash(s.latestLeader().self)
		var candidate *simNode
		s.eventually(5*time.Second, "a request for votes", func() bool {
			for _, id := range s.up() {
				asking := make(chan bool)
				s.node(id).call(0, func(r *replica) { asking <- r.campaign != nil && r.campaign.request.Kind == kindVote })
				if <-asking {
					candidate = s.node(id)
					return true
				}
			}
			return false
		})
		_, before := candidate.Leader()
		s.pause(candidate.self, campaignLife)
		for _, id := range s.up() {
			s.node(id).diskGate.open()
		}
		time.Sleep(heartbeat) // both votes now wait in its inbox
		s.partition(candidate.self)
		time.Sleep(2 * campaignLife)
		_, after := candidate.Leader()
		require.Equal(t, before, after)
	})
}

func TestACommitNeedsAMajorityOfDisks(t *testing.T) {
	for _, leaderStalls := range []bool{false, true} {
		simulateRunning(t, 1, 3, func(s *sim) {
			leader := s.commit(1)
			stalled := without(s.all(), leader)
			if leaderStalls {
				stalled[0] = leader
			}
			for _, id := range stalled {
				s.node(id).diskGate.shut()
			}
			require.Equal(t, member.None, s.try(stall/2))
			s.node(stalled[1]).diskGate.open()
			require.Equal(t, leader, s.try(stall/4))
		})
	}
}

// An old leader may hold acknowledgements, and an old candidate votes, that the node has forgotten.
func TestARollCallEndsTheOldTermAndSpendsTheVote(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		leader := s.commit(1)
		_, epoch := s.node(leader).Leader()
		others := without(s.all(), leader)
		s.net.change(func() { s.net.drop = func(m *message) bool { return m.Kind == kindPreVote } })
		s.partition(leader)
		s.crash(others[0])
		s.start(others[0])
		time.Sleep(2 * handshakeGrace)
		for _, id := range others {
			require.Equal(t, uint64(epoch)+1, s.node(id).Node.disk.State().Term)
		}

		ballots := make(chan *message, 1)
		s.net.change(func() {
			s.net.drop = func(m *message) bool {
				if m.Kind == kindVoted {
					ballots <- m
				}
				return true
			}
		})
		request := &message{Kind: kindVote, Lineage: lineage{ID: simHistory}, Term: uint64(epoch) + 1, At: wal.Position{Index: 99, Term: uint64(epoch)}}
		s.node(others[0]).receive(others[1], request.encode())
		require.True(t, (<-ballots).Reject)
	})
}

func TestEmptyFoldersCatchUpFromFollowers(t *testing.T) {
	simulateRunning(t, 1, 9, func(s *sim) {
		leader := s.commit(400)
		wiped := s.pick(4, without(s.all(), leader))
		s.crash(wiped...)
		s.wipe(wiped...)
		s.node(leader).snapshots <- struct{}{} // with every token taken, it could give no snapshot
		s.node(leader).snapshots <- struct{}{}
		defer s.load(20 * time.Millisecond)()
		s.start(wiped...)
		s.converge()
		for _, id := range wiped {
			require.Equal(t, 1.0, testutil.ToFloat64(s.node(id).metrics.snapshots))
		}
		require.Equal(t, 1, s.epochs())
	})
}

func TestLagShowsAFollowerThatStopsApplying(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		defer s.load(20 * time.Millisecond)()
		leader := s.node(s.commit(1))
		others := without(s.all(), leader.self)
		stuck, sound := s.node(others[0]), s.node(others[1])
		stuck.applyGate.shut()
		time.Sleep(3 * time.Second)
		require.Greater(t, stuck.Lag(), 2500*time.Millisecond)
		require.Less(t, max(sound.Lag(), leader.Lag()), 3*heartbeat)
		stuck.applyGate.open()
		time.Sleep(3 * heartbeat)
		require.Less(t, stuck.Lag(), 3*heartbeat)

		// A stall that all share, as for a large import, is no lag.
		s.history.largeGate.shut()
		defer s.history.largeGate.open()
		ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Second)
		defer cancel()
		_, err := leader.Propose(ctx, []byte(largeCommand))
		require.Error(t, err)
		require.Error(t, ctx.Err(), "the stall lasts for the whole time")
		require.Less(t, max(stuck.Lag(), sound.Lag(), leader.Lag()), 3*heartbeat)
	})
}

func TestAFollowerCatchesUpOnWhatItsTwinAcknowledged(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		id := without(s.all(), s.commit(1))[0]
		first, end, own := s.node(id), s.net.ends[id], s.disks[id]
		s.disks[id] = s.backup(id)
		s.mu.Lock()
		delete(s.running, id)
		s.mu.Unlock()
		s.start(id)
		s.converge()
		s.commit(3)
		time.Sleep(heartbeat)
		s.crash(id)

		s.net.change(func() { s.net.ends[id] = end })
		s.mu.Lock()
		s.running[id], s.disks[id] = first, own
		s.mu.Unlock()
		s.converge()
	})
}

func TestALostStateMachineIsCopiedAgain(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		id := without(s.all(), s.commit(400))[0]
		s.crash(id)
		s.disks[id] = disk{s.disks[id].fs, &machine{history: s.history}}
		s.start(id)
		s.converge()
		require.Len(t, s.node(id).disk.machine.commands(), 402)
	})
}

func TestMemoryAndLogStayBoundedWhileAFollowerIsAway(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		leader := s.node(s.commit(1))
		away := without(s.all(), leader.self)[0]
		s.partition(away)
		for range 100 {
			_, err := leader.Propose(s.t.Context(), []byte(strings.Repeat("x", 1000)))
			require.NoError(t, err)
			time.Sleep(200 * time.Millisecond)
		}
		inMemory := make(chan int)
		leader.call(0, func(r *replica) { inMemory <- len(r.tail.entries) })
		require.Less(t, <-inMemory, 15)
		require.Less(t, leader.Node.disk.Size(), 25_000)

		s.heal()
		s.converge()
		require.Equal(t, 1.0, testutil.ToFloat64(s.node(away).metrics.snapshots))
	})
}

func TestAStalledFollowerQueuesABoundedAmount(t *testing.T) {
	simulate(t, 1, 3, func(s *sim) {
		s.limits = defaultLimits
		s.start(s.all()...)
		leader := s.node(s.converge())
		stalled := s.node(without(s.all(), leader.self)[0])
		stalled.applyGate.shut()
		for range 48 {
			_, err := leader.Propose(s.t.Context(), make([]byte, 1<<20))
			require.NoError(t, err)
			time.Sleep(heartbeat)
		}
		require.Less(t, stalled.tasks.backlog(), maxBacklog+4<<20)
		s.heal()
		s.converge()
	})
}

func TestARestartServesWhatItHadWithoutALeader(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		id := s.commit(10)
		time.Sleep(time.Second)
		n := s.node(id)
		require.NoError(t, n.Close())
		_, err := n.Propose(s.t.Context(), nil)
		require.ErrorIs(t, err, ErrNotLeader)
		require.ErrorIs(t, n.Barrier(s.t.Context()), ErrClosed)
		s.crash(s.all()...)

		s.disks[id] = disk{s.disks[id].fs, &machine{history: s.history}}
		s.start(id)
		s.requireStuck(id)
		require.Len(t, s.node(id).disk.machine.commands(), 11)
	})
}

func TestAWipedMajorityNeedsARecovery(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 5, func(s *sim) {
			s.commit(int(seed%2) * 300) // with and without a snapshot
			s.converge()
			want := s.node(1).disk.machine.commands()
			time.Sleep(time.Second)
			order := s.pick(5, s.all())
			wiped := order[:3+seed%3%2]
			s.crash(wiped...)
			s.wipe(wiped...)
			s.start(wiped...)
			s.requireStuck(wiped...)

			s.acceptLoss(order[4])
			s.converge()
			for _, id := range s.all() {
				require.Subset(t, s.node(id).disk.machine.commands(), want)
			}

			// The operator's leave is good for one time only.
			time.Sleep(time.Second)
			s.crash(s.all()...)
			s.wipe(wiped...)
			s.start(s.all()...)
			s.requireStuck(s.all()...)
		})
	})
}

func TestARecoveryKeepsWhatOnlyTheSurvivorsMachineHas(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		survivor := s.commit(1)
		s.node(survivor).diskGate.shut()
		s.commit(3)
		ahead := s.node(survivor).disk.machine.survivor(true)
		want, behind := ahead.commands(), s.disks[survivor].fs.CrashClone(vfs.CrashCloneCfg{})
		s.crash(s.all()...)
		s.wipe(s.all()...)
		s.disks[survivor] = disk{behind, ahead}

		require.NoError(t, acceptLoss(behind, simDir, survivor, s.members, uint64(ahead.Applied()), member.NewHistory(true)))
		s.start(s.all()...)
		s.converge()
		for _, id := range s.all() {
			require.Subset(t, s.node(id).disk.machine.commands(), want)
		}
	})
}

// Beyond what rejoining assumes, a node that can see the loss stops rather than differ from the others.
func TestANodeStopsIfNoLogHasWhatItApplied(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		old := map[member.ID]disk{}
		for _, id := range s.all() {
			old[id] = s.backup(id)
		}
		id := s.commit(3)
		old[id] = disk{old[id].fs, s.node(id).disk.machine.survivor(true)}
		s.crash(s.all()...)
		s.disks = old
		for _, d := range old {
			d.machine.history = &history{entries: slices.Clone(d.machine.entries)}
		}
		s.start(s.all()...)
		time.Sleep(2 * handshakeGrace)
		require.Len(t, s.node(id).Failed(), 1)
		require.ErrorContains(t, <-s.node(id).Failed(), "too many nodes lost data")
	})
}

func TestEmptyFoldersFoundNoClusterWithoutLeave(t *testing.T) {
	simulate(t, 1, 3, func(s *sim) {
		s.wipe(s.all()...)
		s.start(s.all()...)
		s.requireStuck(s.all()...)
		require.Equal(t, s.members, s.node(1).Members())
	})
}

func TestANewClusterIsFoundedOverABackup(t *testing.T) {
	for _, founders := range [][]member.ID{{2}, {1, 2, 3}} {
		simulateRunning(t, 1, 3, func(s *sim) {
			backup := s.node(s.commit(20)).disk.machine
			s.crash(s.all()...)
			s.wipe(s.all()...)
			for _, id := range founders {
				s.disks[id] = disk{s.disks[id].fs, backup.survivor(true)}
				require.NoError(t, found(s.disks[id].fs, simDir, id, s.members, uint64(backup.Applied()), s.limits))
			}
			s.start(s.all()...)
			s.converge()
			for _, id := range s.all() {
				commands := s.node(id).disk.machine.commands()
				require.Equal(t, backup.commands(), commands[:len(commands)-1])
			}
		})
	}
}

func TestALargeClusterStartsWithFewMessages(t *testing.T) {
	const size = 200
	simulate(t, 1, size, func(s *sim) {
		for _, id := range s.pick(size, s.all()) {
			s.start(id)
			time.Sleep(5 * time.Millisecond)
		}
		s.eventually(2*time.Second, "all to be ready", func() bool {
			return !slices.ContainsFunc(s.all(), func(id member.ID) bool { return !s.node(id).isReady() })
		})
		s.net.change(func() { require.Less(t, len(s.net.links), 20*size, "pairs of nodes that talked") })
	})
}

func TestANodeThatCanNotHearDoesNotHoldUpARestart(t *testing.T) {
	simulate(t, 1, 3, func(s *sim) {
		s.cut(func(_, to member.ID) bool { return to == 1 })
		require.Less(t, s.failover(func() { s.start(s.all()...) }), 2*handshakeGrace)
	})
}

func TestChangesOfMembersAreChecked(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		ctx, leader := s.t.Context(), s.node(s.commit(1))
		others := without(s.all(), leader.self)
		require.ErrorIs(t, s.node(others[0]).AddMember(ctx, simMember(4)), ErrNotLeader)
		require.ErrorContains(t, leader.AddMember(ctx, member.Member{ID: 4}), "peer address")
		require.ErrorContains(t, leader.AddMember(ctx, member.Member{ID: 4, PeerAddr: "n1"}), "n1 has the peer address")

		// Nodes that are added and never start don't count against the majority.
		s.crash(others[0])
		for id := range member.ID(3) {
			require.NoError(t, leader.AddMember(ctx, simMember(4+id)))
		}
		time.Sleep(time.Second)
		require.Equal(t, []member.ID{4, 5, 6}, leader.Joining())
		require.ErrorContains(t, leader.RemoveMember(ctx, others[1]), "only 1 of 2 voters")

		// A node that was down for its removal learns of it.
		require.NoError(t, leader.RemoveMember(ctx, others[0]))
		require.NoError(t, leader.RemoveMember(ctx, others[0]))
		s.start(others[0])
		failed := s.node(others[0]).Failed()
		s.eventually(5*time.Second, "the removed node to stop", func() bool { return len(failed) > 0 })
		require.ErrorIs(t, <-failed, ErrRemoved)
	})
}
