package raft

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// lead names the type where a variable has its name.
type lead = leader

// inspect runs f on a leader's goroutine.
func (s *sim) inspect(id member.ID, f func(*leader)) {
	require.NoError(s.t, s.node(id).command(s.t.Context(), func(l *leader, done func(any, error)) error {
		f(l)
		done(nil, nil)
		return nil
	}))
}

func (s *sim) stopRelaying(id member.ID) {
	s.inspect(id, func(l *leader) { l.limits.relayFrom, l.groups = math.MaxInt, []*group{{followers: l.line}} })
}

// stream commits a command every 20 ms, and returns the slowest commit and what each node sent.
func (s *sim) stream(leader member.ID, commands, size int) (slowest time.Duration, sent map[member.ID]traffic) {
	s.net.change(func() { clear(s.net.sent) })
	for range commands {
		began := time.Now()
		_, err := s.node(leader).Propose(s.t.Context(), make([]byte, size))
		require.NoError(s.t, err)
		slowest = max(slowest, time.Since(began))
		time.Sleep(20*time.Millisecond - time.Since(began))
	}
	s.net.change(func() { sent = maps.Clone(s.net.sent) })
	return slowest, sent
}

func simulateDefaults(t *testing.T, size int, test func(s *sim, leader member.ID)) {
	simulate(t, 1, size, func(s *sim) {
		s.limits = defaultLimits
		s.limits.segment = 16 << 10
		s.start(s.all()...)
		leader := s.converge()
		time.Sleep(2 * directFor)
		test(s, leader)
		s.converge()
		require.Equal(t, 1, s.epochs())
	})
}

func TestSlowFollowersAreLeftOutOfTheQuickMajority(t *testing.T) {
	simulateDefaults(t, 25, func(s *sim, leader member.ID) {
		_, sent := s.stream(leader, 50, 100)
		require.Less(t, sent[leader].messages, 50*24*3/4)

		var prompt []member.ID
		s.inspect(leader, func(l *lead) {
			for _, f := range l.line {
				if f.prompt {
					prompt = append(prompt, f.id)
				}
			}
		})
		for _, id := range s.pick(10, prompt) {
			s.node(id).syncTime.Store(int64(80 * time.Millisecond))
		}
		slowest, _ := s.stream(leader, 25, 100)
		require.Less(t, slowest, 3*minHedge, "the others are asked once a commit is late")
		slowest, _ = s.stream(leader, 25, 100)
		require.Less(t, slowest, minHedge, "and then take the slow ones' place")
	})
}

func TestRelaysSpareTheLeaderAndMayDie(t *testing.T) {
	const size = 2000
	simulateDefaults(t, 75, func(s *sim, leader member.ID) {
		// The leader's own host has 24 followers. Each of the two others needs the bytes twice: for
		// those that get them at once, and for the rest.
		const copies = 24 + 2*2
		_, sent := s.stream(leader, 20, size)
		require.Less(t, sent[leader].bytes, 20*size*copies*5/4)

		var relays []member.ID
		s.inspect(leader, func(l *lead) {
			for _, g := range l.groups {
				if g.relay != nil {
					relays = append(relays, g.relay.id)
				}
			}
		})
		require.Len(t, relays, 2)
		lost := make(chan member.ID, 1000)
		for _, id := range s.all() {
			s.node(id).OnLeader(func(leader member.ID, _ member.Epoch) {
				if leader == member.None && !slices.Contains(relays, id) {
					lost <- id
				}
			})
		}
		s.crash(relays...)
		slowest, _ := s.stream(leader, 20, size)
		require.Less(t, slowest, silence)

		time.Sleep(2 * directFor)
		_, sent = s.stream(leader, 20, size)
		require.Less(t, sent[leader].bytes, 20*size*copies*5/4, "new relays have taken over")
		require.Empty(t, lost, "followers that gave the leader up")
	})
}

func TestAFastLogGoesThroughRelaysThoughEachNodeHasAHostOfItsOwn(t *testing.T) {
	const nodes, fast, slow = 25, 4 << 10, 1 << 10
	var ids []member.ID
	for i := range member.ID(nodes) {
		ids = append(ids, 1+25*i)
	}
	simulateOf(t, 1, ids, func(s *sim) {
		s.limits = defaultLimits
		s.limits.fastLog = 4 << 20
		s.start(s.all()...)
		leader := s.converge()
		copiesSent := func(size int) int {
			s.stream(leader, 110, size) // for two measures of the pace
			_, sent := s.stream(leader, 20, size)
			return sent[leader].bytes / (20 * size)
		}
		require.LessOrEqual(t, copiesSent(fast), 2*nodes/minGroup)
		require.GreaterOrEqual(t, copiesSent(slow), nodes-2)
		require.Equal(t, 1, s.epochs())
	})
}

func TestALargeEntryOnASlowLinkCausesNoElection(t *testing.T) {
	for _, size := range []int{3, 12} {
		simulateDefaults(t, size, func(s *sim, leader member.ID) {
			// A gigabit shared by the followers, or a tenth of it when there are only two.
			s.net.change(func() { s.net.perByte = map[int]time.Duration{3: 80, 12: 8}[size] })
			slowest, _ := s.stream(leader, 1, 12<<20)
			require.Greater(t, slowest, silence)
		})
	}
}

// Package commit sends a large change in pieces of this size, and after each it rests for twice as long as that took.
func TestASmallCommitDoesNotWaitBehindALargeChange(t *testing.T) {
	const piece, change = 256 << 10, 3 << 20
	simulateDefaults(t, 25, func(s *sim, leader member.ID) {
		s.net.change(func() { s.net.perByte = 80 }) // each follower has the share that one of 250 has of a gigabit
		staged := make(chan error, 1)
		go func() {
			var err error
			for sent := 0; sent < change && err == nil; sent += piece {
				began := time.Now()
				_, err = s.node(leader).Propose(s.t.Context(), make([]byte, piece))
				time.Sleep(2 * time.Since(began))
			}
			staged <- err
		}()
		for len(staged) == 0 {
			time.Sleep(time.Millisecond)
			slowest, _ := s.stream(leader, 1, 100)
			require.Less(t, slowest, 2*time.Second)
		}
		require.NoError(t, <-staged)
	})
}

func TestBarriersShareRounds(t *testing.T) {
	simulateDefaults(t, 25, func(s *sim, leader member.ID) {
		s.net.change(func() { clear(s.net.sent) })
		began, done := time.Now(), make(chan error)
		for i := range 1000 {
			go func() { done <- s.read(s.node(member.ID(1+i%25)), time.Second) }()
		}
		for range 1000 {
			require.NoError(t, <-done)
		}
		require.Less(t, time.Since(began), heartbeat/4)
		s.net.change(func() { require.Less(t, s.net.sent[leader].messages, 200) })
	})
}
