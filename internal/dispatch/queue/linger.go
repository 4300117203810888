package queue

// With a thousand workers, the coordinator's time goes to system calls and to reading lists of leases. So the
// more guests there are, the longer their messages wait to share a packet, unless a start waits for them.
// Members are few, and their links carry the log too, so they are left as they are.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

const (
	lingerPerGuest = 200 * time.Microsecond
	// hurryPerGuest is to guests what hurryPerNode is to members. It adds at most guestsHurry to a start.
	hurryPerGuest = 10 * time.Microsecond
	guestsHurry   = 20 * time.Millisecond
)

func (q *Queue) guestCount() int { return len(q.workers) - len(q.holders) }

func (q *Queue) linger(w *worker) time.Duration {
	if !w.guest() {
		return 0
	}
	return min(wire.ReportEvery, time.Duration(q.guestCount())*lingerPerGuest)
}

// overcommit is how many parts may wait on a worker. It covers the slots that come free while messages linger,
// if a part takes about a second.
func (q *Queue) overcommit(w *worker) int {
	lingering := time.Duration(w.report.Slots) * q.linger(w) / time.Second
	return overcommit + len(q.hosts)/nodesPerOvercommit + int(lingering)
}

// hurriedGap is the least time between commits when a start waits.
func (q *Queue) hurriedGap() time.Duration {
	forGuests := min(guestsHurry, time.Duration(q.guestCount())*hurryPerGuest)
	return min(turn, time.Duration(len(q.hosts))*hurryPerNode+forGuests)
}
