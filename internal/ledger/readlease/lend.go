package readlease

import (
	"sync"
	"time"
)

// A cache in front of the nodes asks one whether a title still plays, and goes by that answer for a while. The
// node thereby lends it a part of its lease. A takedown waits out those loans too, or the cache would refill a
// CDN that was purged as soon as the takedown returned. Without such a cache, no takedown waits.
//
// A loan can outlive its process. One that stops leaves it with the leader. One that is killed can't, so the next
// process begins as if it had just lent.

// LongestLoan is the most that Lend may be asked for.
const LongestLoan = 2250 * time.Millisecond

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
	k.loan.mu.Lock() // first, so that a node which gives its lease up meanwhile sees this loan
	defer k.loan.mu.Unlock()
	if length > min(k.Left(), LongestLoan) {
		return false
	}
	k.loan.end = time.Now().Add(length)
	return true
}
