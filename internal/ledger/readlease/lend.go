package readlease

import (
	"sync"
	"time"
)

// A cache in front of the nodes asks one whether a title still plays, and goes by that answer for a while. The
// node thereby lends it a part of its lease. A takedown waits out those loans too, or the cache would refill a
// CDN that was purged as soon as the takedown returned. Without such a cache, no takedown waits.

// loan is the end of the last one that a node has given.
type loan struct {
	mu  sync.Mutex
	end time.Time
}

func (l *loan) left() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(0, time.Until(l.end))
}

// Lend notes that a cache will go by this node's next answer for some time, which must always be the same. Call it
// before the ledger is read. It refuses if the node's lease would end sooner.
func (k *Keeper) Lend(length time.Duration) bool {
	if k.Left() < length {
		return false
	}
	k.loan.mu.Lock()
	defer k.loan.mu.Unlock()
	k.loan.end = time.Now().Add(length)
	return true
}
