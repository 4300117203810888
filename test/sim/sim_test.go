package sim

import (
	"bytes"
	"flag"
	"io"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	seeds  = flag.Uint64("seeds", 3000, "how many seeds TestSeeds runs")
	first  = flag.Uint64("first", 1, "the seed that it starts from")
	replay = flag.Uint64("seed", 0, "run only this seed, and print its trace")
	enough = flag.Uint64("failures", 5, "stop after so many seeds have failed")
)

var (
	onlyLarge  = []string{"Extensions", "TakeOvers", "AdoptedRuns"}
	onlyShared = []string{"Renewals", "Replacements", "DroppedShares", "TitleMoves", "WorkerMoves", "RefusedCommands"}
)

func TestSeeds(t *testing.T) { runSeeds(t, Run, *seeds, slices.Concat(onlyLarge, onlyShared)...) }

func TestSharedSeeds(t *testing.T) { runSeeds(t, RunShared, *seeds/3) }

func TestLargeClusterSeeds(t *testing.T) { runSeeds(t, RunLarge, *seeds/3, onlyShared...) }

// runSeeds also checks that all that Stats counts has happened, but for some fields.
func runSeeds(t *testing.T, run func(uint64, io.Writer) (Stats, error), count uint64, rare ...string) {
	if *replay != 0 {
		_, err := run(*replay, os.Stdout)
		require.NoError(t, err)
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // the heap is tiny, and short-lived
	var (
		next, failures atomic.Uint64
		workers        sync.WaitGroup
		mu             sync.Mutex
		total          Stats
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1) - 1; n < count && failures.Load() < *enough; n = next.Add(1) - 1 {
				stats, err := run(*first+n, nil)
				if err != nil {
					failures.Add(1)
					t.Errorf("seed %d: %v\nreplay: go test ./test/sim -run %s -seed %[1]d", *first+n, err, t.Name())
				}
				mu.Lock()
				total.add(stats)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds: %+v", count, total)
	if !t.Failed() {
		rare = append(rare, "StaleRivals", "Conflicts") // about one seed in a thousand
		for field, sum := range reflect.ValueOf(total).Fields() {
			assert.True(t, slices.Contains(rare, field.Name) || sum.Int() > 0, "no run had any %s, so that went untested", field.Name)
		}
	}
}

func (s *Stats) add(other Stats) {
	longest := max(s.LongestWait, other.LongestWait)
	for field, sum := range reflect.ValueOf(s).Elem().Fields() {
		sum.SetInt(sum.Int() + reflect.ValueOf(other).FieldByIndex(field.Index).Int())
	}
	s.LongestWait = longest
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(20) {
		var one, two bytes.Buffer
		traced, _ := Run(seed, &one)
		_, _ = Run(seed, &two)
		silent, _ := Run(seed, nil)
		require.NotZero(t, one.Len())
		require.True(t, bytes.Equal(one.Bytes(), two.Bytes()), "seed %d", seed)
		require.Equal(t, traced, silent, "seed %d", seed)
	}
}
