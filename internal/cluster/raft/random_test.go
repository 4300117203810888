package raft

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

var seeds = flag.Uint64("seeds", 6, "how many seeds each randomized test runs")

func forSeeds(t *testing.T, test func(t *testing.T, seed uint64)) { forSomeSeeds(t, *seeds, test) }

func forSomeSeeds(t *testing.T, count uint64, test func(t *testing.T, seed uint64)) {
	for seed := range count {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func (s *sim) sleepUpTo(d time.Duration) { time.Sleep(time.Duration(s.rng.Int64N(int64(d)))) }

// victim is the leader as often as not.
func (s *sim) victim() member.ID {
	if n := s.latestLeader(); s.rng.IntN(2) == 0 && n != nil {
		return n.self
	}
	return s.pick(1, s.all())[0]
}

func (s *sim) heal() {
	s.net.change(func() { s.net.cut, s.net.holdUp, s.net.loss, s.net.delay = nil, nil, 0, time.Millisecond })
	for _, id := range s.up() {
		n := s.node(id)
		n.diskGate.open()
		n.applyGate.open()
		n.diskFull.Store(false)
		n.syncTime.Store(int64(time.Millisecond))
	}
	s.start(s.all()...)
}

// randomFault does anything but take a disk back in time.
func (s *sim) randomFault() {
	id := s.victim()
	n := s.node(id)
	switch kind := s.rng.IntN(14); {
	case kind == 0:
		s.crash(s.pick(1+s.rng.IntN(len(s.members)), s.all())...)
	case kind == 1:
		s.partition(append(s.pick(s.rng.IntN(len(s.members)), s.all()), id)...)
	case kind == 2:
		deaf := s.rng.IntN(2) == 0
		s.cut(func(from, to member.ID) bool {
			if deaf {
				return to == id
			}
			return from == id
		})
	case kind == 3:
		links := s.rng.Uint64() & s.rng.Uint64()
		s.cut(func(from, to member.ID) bool { return links>>((from*8+to)%64)&1 == 1 })
	case kind == 4:
		loss, delay := s.rng.Float64()/3, time.Duration(1+s.rng.IntN(300))*time.Millisecond
		s.net.change(func() { s.net.loss, s.net.delay = loss, delay })
	case kind <= 6:
		s.heal()
	case n == nil:
		s.start(id)
	case kind == 7:
		s.crash(id)
		s.start(id)
	case kind == 8:
		s.pause(id, time.Duration(s.rng.IntN(4000))*time.Millisecond)
	case kind == 9:
		n.diskGate.shut()
	case kind == 10:
		n.diskFull.Store(true)
	case kind == 11:
		n.applyGate.shut()
	case kind == 12:
		n.syncTime.Store(s.rng.Int64N(int64(500 * time.Millisecond)))
	default:
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Millisecond)
		defer cancel()
		_ = n.Resign(ctx) // it need not be the leader
	}
}

// Throughout every simulated test, no two nodes apply different entries at one index, no epoch has
// two leaders, and no barrier is stale.
func TestRandomFaults(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, []int{3, 5, 2, 4, 7, 19}[seed%6], func(s *sim) {
			defer s.load(40 * time.Millisecond)()
			for range 25 {
				s.randomFault()
				s.sleepUpTo(2 * time.Second)
			}
			s.heal()
			s.converge()
		})
	})
}

// Up to a minority at a time comes back with an old or an empty disk, having been in the only
// majority that holds the latest entries. Sometimes all the other nodes lose power with them.
func TestRandomRollbacks(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		size := 3 + int(seed%5)
		simulateRunning(t, seed, size, func(s *sim) {
			defer s.load(40 * time.Millisecond)()
			for range 4 {
				old := map[member.ID]disk{}
				for _, id := range s.all() {
					old[id] = s.backup(id)
				}
				s.sleepUpTo(time.Second)
				unaware := s.pick((size-1)/2, s.all())
				s.partition(unaware...)
				s.commit(1 + s.rng.IntN(40))

				aware := slices.DeleteFunc(s.all(), func(id member.ID) bool { return slices.Contains(unaware, id) })
				victims := s.pick(1+s.rng.IntN(size/2), aware)
				if s.rng.IntN(2) == 0 {
					s.crash(s.all()...)
				}
				s.crash(victims...)
				for _, id := range victims {
					s.disks[id] = old[id]
					if s.rng.IntN(3) == 0 {
						s.wipe(id)
					}
				}
				// The nodes that know the least are back first, and get a head start.
				s.partition(slices.Concat(victims, unaware)...)
				s.start(slices.Concat(victims, unaware)...)
				s.sleepUpTo(handshakeGrace / 2)
				s.heal()
				s.converge()
				time.Sleep(time.Second) // until what they caught up on is synced
			}
		})
	})
}

func TestRandomChangesOfMembers(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, 1+int(seed%4), func(s *sim) {
			defer s.load(40 * time.Millisecond)()
			next := member.ID(len(s.members) + 1)
			for range 8 {
				add, leaver := len(s.members) == 1 || s.rng.IntN(2) == 0, s.victim()
				change := func(ctx context.Context, n *simNode) error { return n.RemoveMember(ctx, leaver) }
				if add {
					joiner := simMember(next)
					next++
					s.wipe(joiner.ID)
					s.members = append(slices.Clone(s.members), joiner)
					s.start(joiner.ID)
					change = func(ctx context.Context, n *simNode) error { return n.AddMember(ctx, joiner) }
				}
				attempt := func() bool {
					ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
					defer cancel()
					n := s.latestLeader()
					return n != nil && change(ctx, n) == nil
				}
				var attempts sync.WaitGroup
				for range 3 {
					s.randomFault()
					attempts.Go(func() { attempt() })
					s.sleepUpTo([]time.Duration{5 * time.Millisecond, time.Second}[s.rng.IntN(2)])
				}
				s.heal()
				attempts.Wait() // or a late one could undo the next change
				s.eventually(30*time.Second, "the change", attempt)
				if !add {
					s.crash(leaver)
					s.members = slices.DeleteFunc(slices.Clone(s.members), func(m member.Member) bool { return m.ID == leaver })
				}
			}
			s.converge()
			for _, id := range s.all() {
				n := s.node(id)
				s.eventually(5*time.Second, "everyone to vote", func() bool { return len(n.Joining()) == 0 })
				require.Equal(s.t, s.members, n.Members())
			}
		})
	})
}
