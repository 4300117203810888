package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

// takeTurns lets two nodes run only for a moment each in every period, and half a period apart.
func (s *sim) takeTurns(period time.Duration, first, second member.ID) {
	for id, pause := range map[member.ID]time.Duration{first: period / 2, second: period} {
		n := s.node(id)
		go func() {
			for awake := true; awake; pause = period - heartbeat {
				length := pause
				n.call(0, func(*replica) { sleep.For(n.ctx, length) })
				awake = sleep.For(n.ctx, length+heartbeat)
			}
		}()
	}
}

// Each of the pre-votes, the votes and the first commit needs both slow voters, and they take turns.
func TestAnElectionOutwaitsVotersThatAreNeverAwakeTogether(t *testing.T) {
	const period = 2 * handshakeGrace
	underLoad(t, []int{7, 15, 41}, func(t *testing.T, s *sim, leader member.ID) {
		others := s.pick(len(s.members)-1, without(s.all(), leader))
		s.takeTurns(period, others[0], others[1])
		require.Less(t, s.failover(func() { s.crash(append(others[len(s.members)/2+1:], leader)...) }), 3*period)
		require.Equal(t, 2, s.epochs())
	})
}

// candidateWith waits for a node that asks for votes, and has so many.
func (s *sim) candidateWith(votes int) (candidate member.ID) {
	s.eventually(10*time.Second, "a candidate", func() bool {
		for _, id := range s.up() {
			has := make(chan bool)
			s.node(id).call(0, func(r *replica) {
				has <- r != nil && r.campaign != nil && r.campaign.request.Kind == kindVote && len(r.campaign.grants) == votes
			})
			if <-has {
				candidate = id
			}
		}
		return candidate != member.None
	})
	return candidate
}

// Of five nodes, the candidate has its own vote and a second one. The third comes after campaignLife.
func TestALateVoteElectsOnlyIfNoVoterCanHaveForgottenItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(s *sim, candidate, slow member.ID)
		elects    bool
	}{
		"nothing happens": {func(*sim, member.ID, member.ID) {}, true},
		"the late voter answers a restart handshake": {func(s *sim, candidate, slow member.ID) {
			call := message{Kind: kindHandshake, Round: roundTerms, Lineage: lineage{ID: simHistory}}
			s.node(slow).receive(without(without(s.up(), candidate), slow)[0], call.encode())
		}, false},
		"the late voter names no incarnation, as in cluster version 9": {func(s *sim, _, slow member.ID) {
			s.node(slow).call(0, func(r *replica) { r.incarnation = 0 })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRunning(t, 1, 5, func(s *sim) {
				leader := s.commit(1)
				others := without(s.all(), leader)
				slow := others[0]
				s.net.change(func() {
					s.net.dropTo = func(to member.ID, m *message) bool {
						withheld := m.Kind == kindVote || m.Kind == kindPreVoted // so it is never the candidate
						return to == slow && withheld
					}
				})
				s.crash(leader, others[1])
				candidate := s.candidateWith(2)
				term := member.Epoch(s.node(candidate).Node.disk.State().Term)
				time.Sleep(2 * campaignLife)
				c.meanwhile(s, candidate, slow)
				s.net.change(func() { s.net.dropTo = nil })
				_, epoch := s.node(s.commit(1)).Leader()
				require.Equal(s.t, c.elects, epoch == term)
			})
		})
	}
}

// Votes are slow to come, while a node restarts on a disk that lacks its own, and another is cut off. Together with the
// slow ones they are one short of a majority, which is the most that safety allows.
func TestRandomRollbacksDuringLongElections(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		size := 7 + 2*int(seed%2)
		simulateRunning(t, seed, size, func(s *sim) {
			defer s.load(200 * time.Millisecond)()
			for range 2 {
				leader := s.converge()
				time.Sleep(time.Second) // until what they caught up on is synced
				order := s.pick(size-1, without(s.all(), leader))
				victim, old := order[0], s.backup(order[0])
				stop := s.stutter(order[1 : size/2-1]...)
				s.crash(append(order[size/2+1:], leader)...)
				s.sleepUpTo(outwaitFor)
				s.crash(victim)
				s.disks[victim] = old
				s.partition(order[1+s.rng.IntN(size/2)])
				s.start(s.all()...)
				s.sleepUpTo(outwaitFor)
				stop()
				s.heal()
			}
			s.converge()
		})
	})
}
