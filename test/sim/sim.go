// Package sim runs a whole cluster in one goroutine, on simulated time, from a seed.
//
// The queue, the gates, admission, the prewarm planner, each origin's demand and every node's ledger are the
// real code. What surrounds them is modelled: the network, clocks, encoders, disks, origins and the
// replicated log. The models promise less than the real parts do. Messages are reordered and
// repeated, a deposed coordinator may ignore the news for seconds, and its proposals may land in
// its successor's term.
//
// A referee, which shares no code with the rules, watches each step. The same seed always gives the
// same run, so a failure replays exactly.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/sim/model"
)

// Stats counts what happened in a run, which shows that it tested something.
type Stats struct {
	Served, Saved, Rebuilt             int
	Encodes, Suspensions               int
	SharedParts, Hedges                int
	Abandoned, Waits                   int // requests, and parts that waited for their source
	Extensions, TakeOvers, AdoptedRuns int // only in a large cluster
	Elections, Swept                   int
	StaleOrders                        int // grants and releases that workers rejected
	StaleClaims                        int // that the ledger rejected
	StaleRivals                        int // those among them whose bytes differed from the recorded ones
	BadCopies, Conflicts               int
	// Only with several shares:
	Renewals, Replacements, DroppedShares int
	TitleMoves, WorkerMoves               int
	RefusedCommands                       int // for their authority

	LongestWait time.Duration // of a viewer, not counting time before the faults stopped
}

// Run plays the cluster and the faults that a seed draws, and returns the first broken promise.
// If trace is not nil, it gets a line for each step.
func Run(seed uint64, trace io.Writer) (Stats, error) { return newWorld(seed, trace).run() }

// RunLarge is Run for a cluster that takes itself for large, and so leases runs by extensions.
func RunLarge(seed uint64, trace io.Writer) (Stats, error) {
	w := newWorld(seed, trace)
	w.large, w.hasTickets = true, true
	return w.run()
}

// RunShared is Run for a cluster whose coordinators take it for too large for one queue.
func RunShared(seed uint64, trace io.Writer) (Stats, error) {
	w := newWorld(seed, trace)
	w.shared, w.hasTickets = true, w.chance(0.6)
	w.large = w.hasTickets && w.chance(0.5)
	return w.run()
}

// drawSharing gives a new coordinator limits of its own, so that shares are added and dropped, often in a hurry.
func (w *world) drawSharing() sharing.Policy {
	policy := sharing.DefaultPolicy()
	if !w.shared {
		return policy
	}
	policy.Slots = max(1, w.slots()*2/pick(w, 3, 3, 5, 7))
	policy.DropAfter, policy.Settle = w.between(0, time.Second), pick(w, 300*time.Millisecond, time.Second)
	if w.twoShares {
		policy.Slots = w.slots() * 2 / 3
	} else if w.log.term > 1 && w.chance(0.3) {
		policy.Slots = w.slots() * pick(w, 1, 2)
	}
	return policy
}

func (w *world) run() (Stats, error) {
	err := w.play(func() {
		if w.chance(0.2) {
			w.drawOneFault()
		} else {
			w.drawManyFaults()
		}
		w.finish()
	})
	return w.stats, err
}

// setup is the shape of a cluster.
type setup struct {
	slots    []int // of each node
	titles   int
	segments int // in a title, at most
	policy   queue.Policy
	prewarm  bool
}

// world is everything in one run.
type world struct {
	model.Timeline
	setup
	random *rand.Rand
	trace  io.Writer
	stats  Stats

	large, shared, twoShares, hasTickets bool
	beforeStep                           func(*process) // if set, it sees every event of every process, and may pause it

	nodes     []*node
	catalogue []media.Title
	network   network
	log       replicatedLog
	referee   referee

	briefReceipts float64 // the chance, while faults last, that a receipt is good for only a few entries

	viewers   []*viewer
	calm      time.Duration // when the last fault ends
	destroyed int
	victim    *node // if set, the only node that is ever at fault
	sick      bool  // some encoder was made to fail or to give wrong bytes
	corrupted bool  // some encoder was made to give wrong bytes
}

func newWorld(seed uint64, trace io.Writer) *world {
	return &world{random: rand.New(rand.NewPCG(seed, 0)), trace: trace}
}

func (w *world) drawSetup() setup {
	s := setup{
		slots: make([]int, 3+w.random.IntN(5)), titles: 1 + w.random.IntN(6), segments: 3 + w.random.IntN(12),
		policy: queue.DefaultPolicy(), prewarm: w.chance(0.7),
	}
	widest := pick(w, 1, 2, 4, 10)
	for i := range s.slots {
		s.slots[i] = max(1, widest-w.random.IntN(2))
	}
	if w.chance(0.3) {
		s.policy.Lookahead, s.policy.Share, s.policy.Hedge = w.random.IntN(4), w.chance(0.5), w.chance(0.5)
	}
	if w.large {
		s.policy.LargeFrom = pick(w, 1, len(s.slots)*widest*2/3) // the loss of a node may make it small
	}
	return s
}

// found starts the nodes on a log that holds the catalogue.
func (w *world) found(s setup) {
	w.setup, w.referee = s, newReferee(w)
	prefix := "t"
	if w.large && w.chance(0.5) {
		prefix = model.Decoded
	}
	for i := range s.titles {
		length := time.Duration(s.segments)*media.SegmentLength - w.between(0, media.SegmentLength-time.Second)
		w.catalogue = append(w.catalogue, media.Title{
			ID: media.TitleID(fmt.Sprint(prefix, i)), Popularity: 1 / float64(i+1), Plan: media.StandInPlan(length, media.StandIn{}),
		})
	}
	for i, slots := range s.slots {
		w.nodes = append(w.nodes, &node{id: member.ID(i + 1), slots: slots, slowness: 1, clockRate: 1, disk: newDisk()})
	}
	w.network = newNetwork(len(w.nodes))
	w.commit(ledger.Command{Titles: w.catalogue})
	for _, n := range w.nodes {
		w.start(n)
	}
	w.watchLeader()
}

// finish lets the faults end, the viewers leave and the work drain, and has the referee look at what is left.
func (w *world) finish() {
	w.RunUntil(w.calm + watchAfterCalm)
	for w.watching() {
		w.RunUntil(w.Now + 500*time.Millisecond)
	}
	w.prewarm = false
	for limit := w.Now + drainWithin; ; {
		// A backlog may take a small cluster long, but it must keep shrinking.
		saved := w.stats.Saved
		w.RunUntil(w.Now + 500*time.Millisecond)
		if w.stats.Saved > saved {
			limit = w.Now + drainWithin
		}
		if left := w.referee.leftover(); left == "" {
			break
		} else if w.Now > limit {
			w.fail(noLeak, "%s", left)
		}
	}
	w.referee.compareReplicas()
	w.referee.probeCapacity()
}

// Violation is a broken promise.
type Violation struct {
	Rule   string
	At     time.Duration
	Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s: at %v, %s", v.Rule, v.At, v.Detail) }

// fail ends the run.
func (w *world) fail(rule, format string, args ...any) {
	panic(&Violation{rule, w.Now, fmt.Sprintf(format, args...)})
}

func (w *world) must(err error) {
	if err != nil {
		w.fail(noCrash, "%v", err)
	}
}

// play runs a script. A panic in the code under test is a violation like any other.
func (w *world) play(script func()) (err error) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case *Violation:
			err = r
		default:
			err = &Violation{noCrash, w.Now, fmt.Sprintf("%v\n%s", r, debug.Stack())}
		}
	}()
	script()
	return nil
}

func (w *world) note(who member.ID, format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.4f %v %s\n", w.Now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

func (w *world) slots() (total int) {
	for _, n := range w.nodes {
		total += n.slots
	}
	return total
}

func (w *world) node(id member.ID) *node { return w.nodes[id-1] }

func (w *world) chance(p float64) bool { return p > 0 && w.random.Float64() < p }

func (w *world) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.random.Int64N(int64(hi-lo)+1))
}

func pick[T any](w *world, options ...T) T { return options[w.random.IntN(len(options))] }
