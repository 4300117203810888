//go:build linux

// Package chaos draws faults from many seeds for whole clusters on simulated time. Viewers watch and an operator
// works throughout.
//
// A seed fixes the cluster and the faults, but not the order of goroutines that wake together. So a failure may need
// several runs of its seed to show again.
package chaos

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

var (
	firstSeed = flag.Uint64("chaos.seed", 1, "the first seed")
	seeds     = flag.Uint64("chaos.seeds", 2, "how many seeds each test runs")
	rounds    = flag.Int("chaos.rounds", 6, "faults or storms for each seed")
	seeks     = flag.String("chaos.seeks", "0", "seeks in each session; about one seed in 200 then meets a known issue")
	rest      = flag.Duration("chaos.rest", rig.ColdLimit, "the time between faults; with less, one start can meet several, and be late")
)

// TestFaults strikes with one fault at a time, and holds the cluster to all five promises.
func TestFaults(t *testing.T) {
	eachSeed(t, func(x *trial) {
		for range *rounds {
			x.keepAnOldDisk()
			x.replaceWorker()
			x.strike(pick(x, faults...))
			time.Sleep(*rest)
		}
		x.checkCalm()
		x.audience.Judge()
	})
}

// TestStorms lets faults overlap, on any number of nodes, while the members change. That may cost any amount of
// time, but never a right answer. At the end the cluster loses its ledgers, and is recovered in further storms.
func TestStorms(t *testing.T) { eachSeed(t, (*trial).weatherStorms) }

func (x *trial) weatherStorms() {
	x.fragile = pick(x, x.Nodes...)
	for range *rounds {
		x.replaceWorker()
		x.storm(pick(x, x.operator.draw, x.operator.draw, x.operator.drawUpkeep)())
		x.Coordinator()
	}
	x.checkCalm()
	x.audience.JudgeAnswers()

	x.disaster()
	x.checkCalm()
}

// trial is one seed's cluster.
type trial struct {
	*rig.Cluster
	t        *testing.T
	random   *rand.Rand // only for the test's own goroutine
	audience *rig.Audience
	saved    rig.Saved
	operator *operator
	oldDisks map[*rig.Node]func() // each puts back an earlier state of the node's folder, once
	fragile  *rig.Node            // the only one whose folder a storm may wipe

	zoned       bool
	workerToken string // empty if the cluster has no worker
	worker      *rig.Worker
}

func eachSeed(t *testing.T, play func(*trial), shapes ...func(*trial, *rig.Options)) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), rig.Simulated(func(t *testing.T) { play(newTrial(t, seed, shapes)) }))
	}
}

func newTrial(t *testing.T, seed uint64, shapes []func(*trial, *rig.Options)) *trial {
	x := &trial{t: t, random: rand.New(rand.NewPCG(seed, 0)), oldDisks: map[*rig.Node]func(){}}
	options := rig.Options{
		Nodes: pick(x, 3, 3, 4, 5, 5), Slots: pick(x, 16, 32), Prewarm: x.oneIn(3), Catalog: rig.Titles(40, 120),
		Burn: 0.0001, BytesScale: pick(x, rig.PackScale, rig.PackScale, rig.FileScale),
	}
	if options.Prewarm { // which would otherwise take most of the test's time
		options.Catalog, options.BytesScale = rig.Titles(20, 60), rig.PackScale
	}
	x.zoned = seed%4 == 3
	if x.zoned {
		options.Flags = []string{"--zones", "3"}
	}
	for _, shape := range shapes {
		shape(x, &options)
	}
	x.Cluster = rig.Up(t, options)
	if seed%4 == 0 {
		x.workerToken = x.WorkerToken("evening")
		x.replaceWorker()
	}
	x.Note("%d nodes of %d slots, prewarm %v, bytes scale %v", options.Nodes, options.Slots, options.Prewarm, options.BytesScale)
	if !x.oneIn(3) {
		x.ShortenLease()
	}
	// A node can't tell every start from playback without CMCD, nor every seek with it. docs/design/guarantees.md excepts those.
	x.audience = x.Watch("--cmcd", "--seed", fmt.Sprint(seed+1), "--seeks", *seeks, "--viewers", "12", "--session", "4s", "--duration", "2h")
	x.saved = x.Save(6)
	x.operator = newOperator(x)
	return x
}

// replaceWorker stops or kills the worker, if the cluster has one, and starts another.
func (x *trial) replaceWorker() {
	if x.workerToken == "" {
		return
	}
	if x.worker != nil && !x.worker.Ended() {
		x.worker.Send(pick(x, syscall.SIGTERM, syscall.SIGKILL))
	}
	x.worker = x.StartWorker(x.workerToken, pick(x, x.Nodes...), "--slots", "32")
}

// checkCalm requires that nothing was lost, once every fault is over.
func (x *trial) checkCalm() {
	time.Sleep(rig.ColdLimit) // TCP may still be in its back-off
	x.Coordinator()
	for key, digest := range x.saved {
		require.Equal(x.t, digest, x.Nodes[0].Record(key).SHA256, "the record of %s", key)
	}
	x.outwaitRepairs()
	x.saved.AwaitRepair(x.Nodes[0])
	x.saved.ServedBy(x.Nodes...)
	x.operator.checkCalm()
}

// outwaitRepairs waits for as long as repair makes headway. A disaster may have lost thousands of prewarmed segments.
func (x *trial) outwaitRepairs() {
	for last, left := math.MaxInt, x.Nodes[0].Status().UnderReplicated; left > 0 && left < last; {
		time.Sleep(10 * time.Second)
		last, left = left, x.Nodes[0].Status().UnderReplicated
	}
}

func pick[T any](x *trial, from ...T) T { return from[x.random.IntN(len(from))] }

func (x *trial) oneIn(chances int) bool { return x.random.IntN(chances) == 0 }

func (x *trial) upTo(most time.Duration) time.Duration {
	return time.Duration(x.random.Int64N(int64(most) + 1))
}
