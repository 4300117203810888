package source

import (
	"sync"
	"time"
)

const longWait = 100 * time.Millisecond

// waits measures how much a source holds its readers up. Many short waits in a row count as one long one.
type waits struct {
	mu      sync.Mutex
	readers int
	debt    time.Duration // grows while somebody waits, and shrinks while nobody does
	total   time.Duration // for which somebody has waited
	settled time.Time
}

func (w *waits) begin() (end func()) {
	w.add(1)
	return func() { w.add(-1) }
}

func (w *waits) long() bool { return w.add(0) }

func (w *waits) sum() time.Duration {
	w.add(0)
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.total
}

func (w *waits) add(readers int) (long bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	passed := min(now.Sub(w.settled), 2*longWait)
	if w.readers == 0 {
		passed = -passed
	} else {
		w.total += now.Sub(w.settled)
	}
	w.debt, w.settled = min(max(0, w.debt+passed), 2*longWait), now
	w.readers += readers
	return w.readers > 0 && w.debt > longWait
}
