//go:build manual

package raft

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

// TestPrintBareMajorities gives the table of journal/slow-voters.md. Run it with -voters and -seeds.
func TestPrintBareMajorities(t *testing.T) {
	for _, leaders := range []fate{dies, survives, stutters} {
		var mu sync.Mutex
		var firsts []time.Duration
		var elections, most int
		var share float64
		t.Run(string(leaders), func(t *testing.T) {
			forSeeds(t, func(t *testing.T, seed uint64) {
				simulateRunning(t, seed, *voters, func(s *sim) {
					a := s.loseAllButABareMajority(min(2, *voters/2), leaders)
					mu.Lock()
					defer mu.Unlock()
					firsts, share = append(firsts, a.firstSound), share+a.soundShare
					elections, most = elections+a.elections, max(most, a.elections)
				})
			})
		})
		slices.Sort(firsts)
		runs := len(firsts)
		fmt.Printf("the leader %s: a sound one after %v / %v / %v (p50, p90, max), for %.0f%% of the time; %.1f elections, %d at most\n",
			leaders, firsts[runs/2], firsts[runs*9/10], firsts[runs-1], 100*share/float64(runs), float64(elections)/float64(runs), most)
	}
}
