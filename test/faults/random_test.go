//go:build linux

package faults_test

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wick-cluster/wick/test/rig"
)

// The seed fixes the faults, but not the timing.
var (
	seed   = flag.Uint64("seed", 1, "seed of the random faults")
	rounds = flag.Int("rounds", 8, "random faults in each test")
)

// TestRandomFaults strikes one minority after another, with prewarm on. They are a cold start's
// time apart, so that no start meets two.
func TestRandomFaults(t *testing.T) {
	underRandomFaults(t, func(_ *rig.Audience, strike func()) {
		for range *rounds {
			strike()
			time.Sleep(rig.ColdLimit)
		}
	})
}

// TestStormOfFaults lets each fault fall into the recovery from the last. No majority lasts, so
// starts may be late or refused meanwhile. No answer may be wrong, and the cluster must recover.
func TestStormOfFaults(t *testing.T) {
	underRandomFaults(t, func(audience *rig.Audience, strike func()) {
		defer audience.NoMajority()()
		for range 2 * *rounds {
			strike()
		}
	})
}

func underRandomFaults(t *testing.T, run func(audience *rig.Audience, strike func())) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5, Prewarm: true})
	c.Unbundle(nil)
	audience := c.Watch("--duration", "2h")
	saved := c.Save(20)
	random := rand.New(rand.NewPCG(*seed, 0))
	run(audience, func() {
		coordinator, _ := c.Coordinator()
		others := c.Except(coordinator)
		random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		victims := append([]*rig.Node{coordinator}, others...)[random.IntN(2):][:1+random.IntN(2)]

		x := &trial{Cluster: c, fault: faults[random.IntN(len(faults))]}
		x.hit(victims...)
		if wipe := random.IntN(2) == 0; wipe && !victims[0].Running() {
			c.Note("wiped: %s", victims[0])
			victims[0].Wipe()
		}
		x.mendAfter(time.Duration(random.Int64N(int64(faultLength))))
	})
	saved.ServedBy(c.Nodes...)
	audience.Judge()
}
