package queue

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/wire"
)

// failure is a segment that is not tried again for a while.
type failure struct {
	key    media.Key
	reason string
	until  time.Time
}

// failure says why a segment was given up on, if it was.
func (q *Queue) failure(key media.Key) string {
	if i := slices.IndexFunc(q.failed, func(f failure) bool { return f.key == key }); i >= 0 {
		return q.failed[i].reason
	}
	return ""
}

// fail ends a lease that gave no segment. The job moves to another worker until its attempts run out.
func (q *Queue) fail(now time.Time, l *lease, f wire.Failure) {
	j, w := l.job, l.worker
	q.release(l)
	q.alarm(w.id, j.key, f.Reason)
	again := slices.Contains(j.failedOn, w.id)
	if !again {
		j.failedOn = append(j.failedOn, w.id)
	}
	attempts := encoderAttempts
	switch f.Cause {
	case wire.BadSource:
		attempts = sourceAttempts
		j.attempts++
	case wire.BadEncoder:
		j.attempts++
		// A segment that fails everywhere says nothing about the worker.
		if j.attempts == 1 {
			w.strikes++
		}
		if w.strikes >= strikesToBench && q.othersUsable(now, w) {
			q.bench(now, w, j, crashBench, "its encoder keeps failing: "+f.Reason)
		}
	case wire.NoCopies:
	}
	switch {
	case len(j.leases) > 0 || j.claimed:
	case j.attempts >= attempts:
		q.failed = append(q.failed[max(0, len(q.failed)+1-maxFailed):], failure{j.key, f.Reason, now.Add(failedFor)})
		q.effects.Counts.Failed++
		q.settle(j, wire.Answer{Failure: f.Reason})
	case again:
		q.park(now, j)
	default:
		q.requeue(j)
	}
}

func (q *Queue) othersUsable(now time.Time, w *worker) bool {
	return slices.ContainsFunc(q.workers, func(other *worker) bool { return other != w && other.usable(now) })
}

// bench takes a worker out of service for a while. The next tick moves its leases.
func (q *Queue) bench(now time.Time, w *worker, j *job, period time.Duration, reason string) {
	w.benchedUntil, w.benchedFor = now.Add(period), reason
	q.alarm(w.id, j.key, "out of service: "+reason)
}
