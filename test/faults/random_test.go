//go:build linux

package faults_test

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wick-cluster/wick/test/rig"
)

var (
	seed   = flag.Uint64("seed", 1, "seed of TestRandomFaults")
	rounds = flag.Int("rounds", 8, "faults in TestRandomFaults; each takes about 3 s")
)

// TestRandomFaults strikes one minority after another, with no rest between and with prewarm on,
// so that each fault falls into the recovery from the last. The seed fixes the faults, but not the timing.
func TestRandomFaults(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5, Prewarm: true})
	c.Unbundle(nil)
	audience := c.Watch("--duration", "2h")
	saved := c.Save(20)
	strikeAtRandom(c)
	saved.ServedBy(c.Nodes...)
	audience.Judge()
}

// The race detector makes nodes too slow for the promised times, so the viewers here only make work.
// The rig fails the test if a node's log reports a race.
func TestRandomFaultsShowNoDataRace(t *testing.T) {
	c := rig.Up(t, rig.Options{Nodes: 5, Prewarm: true, BytesScale: 0.02, Binary: rig.RacingBinary(t)})
	c.Unbundle(nil)
	c.Watch("--duration", "2h")
	saved := c.Fill(20)
	strikeAtRandom(c)
	saved.ServedBy(c.Nodes...)
}

func strikeAtRandom(c *rig.Cluster) {
	random := rand.New(rand.NewPCG(*seed, 0))
	for range *rounds {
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
	}
}
