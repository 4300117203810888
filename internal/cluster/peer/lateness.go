package peer

import (
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

// On a machine that is short of CPU, every peer seems silent and every handshake slow. Probes would then find
// dead paths everywhere, and their handshakes and detours would take the rest of the CPU. So a node measures how
// late its own timers fire, and adds to each of its waits for a peer in proportion.
const (
	latenessEvery = 100 * time.Millisecond
	// usualLateness is that of a busy machine that keeps up.
	usualLateness = 5 * time.Millisecond
	// wakeUpsPerAnswer is about how often the two ends must get a core for one handshake, with a margin.
	wakeUpsPerAnswer = 40
	maxSlack         = 3 * time.Second
)

// lateness is a moving average, in nanoseconds.
type lateness struct{ average atomic.Int64 }

// add takes one timer's delay. A single pause of the whole process counts for little.
func (l *lateness) add(late time.Duration) {
	average := time.Duration(l.average.Load())
	late = min(max(late, 0), 4*(average+usualLateness))
	l.average.Store(int64(average + (late-average)/8))
}

// slack is how much longer than usual an answer may take, for this node's own slowness.
func (l *lateness) slack() time.Duration {
	excess := max(0, time.Duration(l.average.Load())-usualLateness)
	return min(wakeUpsPerAnswer*excess, maxSlack)
}

func (n *Network) measureLateness() {
	for {
		began := time.Now()
		wait := began.Truncate(latenessEvery).Add(latenessEvery).Sub(began) // when the node wakes anyway
		if !sleep.For(n.ctx, wait) {
			return
		}
		n.lateness.add(time.Since(began) - wait)
	}
}
