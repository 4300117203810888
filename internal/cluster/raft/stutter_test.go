package raft

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

// longestStutter is the longest pause of a node that stutters.
const longestStutter = 7 * time.Second

// stutter stops each node again and again, mostly for a second or two, and lets it run for 0.1 to 0.6 s in between.
func (s *sim) stutter(ids ...member.ID) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var pausing sync.WaitGroup
	for _, id := range ids {
		n, rng := s.node(id), rand.New(rand.NewPCG(s.rng.Uint64(), 0))
		pausing.Go(func() {
			for n.ctx.Err() == nil {
				share := rng.Float64()
				pause := 2*heartbeat + time.Duration(share*share*float64(longestStutter-2*heartbeat))
				n.call(0, func(*replica) { sleep.For(n.ctx, pause) })
				if !sleep.For(ctx, pause+heartbeat+time.Duration(rng.Int64N(int64(silence)))) {
					return
				}
			}
		})
	}
	return func() { cancel(); pausing.Wait() }
}

// fate is what becomes of the leader when all but a bare majority die.
type fate string

const (
	dies     fate = "dies"
	survives fate = "survives"
	stutters fate = "stutters"
)

// aftermath is what followed such a loss.
type aftermath struct {
	elections int
	// The time until a sound node first led, and the share of all the time in which one did.
	firstSound time.Duration
	soundShare float64
}

// loseAllButABareMajority leaves a bare majority, of which slow nodes stutter, and watches it for 45 s.
func (s *sim) loseAllButABareMajority(slow int, leaders fate) (a aftermath) {
	const watched, step = 45 * time.Second, 50 * time.Millisecond
	defer s.load(100 * time.Millisecond)()
	leader := s.commit(5)
	order := s.pick(len(s.members)-1, without(s.all(), leader))
	majority := len(s.members)/2 + 1
	order = slices.Insert(order, map[fate]int{dies: majority, survives: slow, stutters: 0}[leaders], leader)
	defer s.stutter(without(order[:slow], leader)...)()
	time.Sleep(10 * time.Second)
	before := s.epochs()
	s.crash(order[majority:]...)
	if leaders == stutters {
		defer s.stutter(leader)()
	}
	a.firstSound = watched
	for at := time.Duration(0); at < watched; at += step {
		if n := s.latestLeader(); n != nil && !slices.Contains(order[:slow], n.self) && n.hasBegunToLead() {
			a.firstSound = min(a.firstSound, at)
			a.soundShare += float64(step) / float64(watched)
		}
		time.Sleep(step)
	}
	a.elections = s.epochs() - before
	return a
}

// hasBegunToLead reports whether the node's term has its first commit, so that a coordinator runs.
func (n *simNode) hasBegunToLead() bool {
	term := n.term.Load()
	return term != nil && (*term).Err() == nil
}
