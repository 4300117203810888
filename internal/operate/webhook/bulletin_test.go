package webhook

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// bytesOfAFurtherHook is the live heap that each hook after the first takes for a title.
func bytesOfAFurtherHook(t *testing.T) (bytes int) {
	// Each processor keeps ended goroutines on the heap. On 32, that fixed cost would pass for 8 bytes a title.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const count = 10_000
	simulate(t, func(t *testing.T, w *world) {
		heapOnceHeard := func(events int) int {
			time.Sleep(time.Minute)
			synctest.Wait()
			require.Len(t, w.heard, events)
			w.heard, w.attempts = nil, nil
			var memory runtime.MemStats
			runtime.GC()
			runtime.GC() // pools keep their buffers through one
			runtime.ReadMemStats(&memory)
			return int(memory.HeapAlloc)
		}
		var ids []media.TitleID
		for i := range count {
			ids = append(ids, media.TitleID(fmt.Sprint("title-", i)))
		}
		w.add(ids...)
		withOne := heapOnceHeard(count)
		for i := 1; i < MaxHooks; i++ {
			hook, err := New(fmt.Sprint("hook", i), w.hook.URL)
			require.NoError(t, err)
			w.apply(ledger.Command{Settings: []ledger.Setting{hook.Setting()}})
		}
		const further = (MaxHooks - 1) * count
		bytes = (heapOnceHeard(further) - withOne) / further
	})
	return bytes
}

func TestAFurtherHookTakesLittleMemoryForEachTitle(t *testing.T) {
	require.Less(t, bytesOfAFurtherHook(t), 200)
}

// A node of 4 GiB leaves half to its encoders, and its heap doubles between collections. Of the 1 GiB that may be
// live, a coordinator needs half for a million titles without any hook.
func TestTheHooksOfTheLargestCatalogueFitTheSmallestNode(t *testing.T) {
	live := bytesOfAFurtherHook(t) * MaxHooks * 1_000_000
	require.Less(t, live, 512<<20)
}
