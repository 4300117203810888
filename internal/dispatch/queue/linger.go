package queue

// With a thousand workers, the coordinator's time goes to system calls and to reading lists of leases. So the
// more guests there are, the longer their messages wait to share a packet, unless a start waits for them.
// Members are few, and their links carry the log too, so they are left as they are.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	lingerPerGuest = 200 * time.Microsecond
	longestLinger  = 2 * wire.ReportEvery
	// hurryPerGuest is to guests what hurryPerNode is to members. It adds at most guestsHurry to a start.
	hurryPerGuest = 20 * time.Microsecond
	guestsHurry   = 20 * time.Millisecond
)

func (q *Queue) guestCount() int { return len(q.workers) - len(q.members) }

func (q *Queue) linger(w *worker) time.Duration {
	if !w.guest() {
		return 0
	}
	return min(longestLinger, time.Duration(q.guestCount())*lingerPerGuest)
}

// waitOf is how long some orders may wait. Most only extend runs, whose viewers will not ask for seconds.
func waitOf(o *wire.Orders) time.Duration {
	wait := max(time.Nanosecond, min(2*o.Linger, longestLinger))
	for _, g := range o.Grants {
		if g.Terms.Priority == media.Start {
			return 0
		}
		if !g.TakesOver {
			wait = max(time.Nanosecond, o.Linger/2)
		}
	}
	return wait
}

// lingered is the longest that a lease's grant may have waited.
func (q *Queue) lingered(l *lease) time.Duration {
	if l.job.want.priority == media.Start {
		return 0
	}
	return min(2*q.linger(l.worker), longestLinger)
}

// answerWait is how long the answer for a job may wait, which is not at all unless its viewers have time.
func (q *Queue) answerWait(j *job) time.Duration {
	if q.large() && j.want.due.Sub(q.ticked) > slack {
		return turn
	}
	return 0
}

// Pause is how long the caller should pause after a round that has left nothing waiting. A large cluster
// has news every few microseconds, and to wake for each costs more than to hear it.
func (q *Queue) Pause() time.Duration {
	if q.large() {
		return 2 * time.Millisecond
	}
	return 0
}

// overcommit is how many parts may wait on a worker. It covers the slots that come free while messages linger,
// if a part takes about a second.
func (q *Queue) overcommit(w *worker) int {
	lingering := time.Duration(w.report.Slots) * q.linger(w) / time.Second
	return overcommit + len(q.hosts)/nodesPerOvercommit + int(lingering) + w.lent()
}

// lent is how many slots a worker's gate has dealt out twice, since its encodes left them unused.
func (w *worker) lent() int {
	running := 0
	for _, slots := range w.report.Running {
		running += slots
	}
	return max(0, running-w.report.Slots)
}

// hurriedGap is the least time between commits when a start waits.
func (q *Queue) hurriedGap() time.Duration {
	forGuests := min(guestsHurry, time.Duration(q.guestCount())*hurryPerGuest)
	return min(turn, time.Duration(len(q.hosts))*hurryPerNode+forGuests+time.Duration(q.shares-1)*hurryPerShare)
}
