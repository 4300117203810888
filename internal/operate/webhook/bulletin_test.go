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

func TestAFurtherHookTakesLittleMemoryForEachTitle(t *testing.T) {
	const count = 10_000
	simulate(t, func(t *testing.T, w *world) {
		heapOnceHeard := func(events int) int {
			time.Sleep(time.Minute)
			synctest.Wait()
			require.Len(t, w.heard, events)
			w.heard, w.attempts = nil, nil
			var memory runtime.MemStats
			runtime.GC()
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
		require.Less(t, (heapOnceHeard(further)-withOne)/further, 200, "bytes")
	})
}
