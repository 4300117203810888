package queue

// Claims pile up in every deputy during an election. If all were sent at once, each on a new connection, the new leader
// would have no time for its heartbeats, and would hand its successor a longer backlog still. So a deputy has only a few
// batches of a bounded size on their way, and the rest wait here, in order. journal/big-night.md has the measurements.

import (
	"slices"
	"time"
)

const (
	// batchWindow is how many batches a deputy may have on their way.
	batchWindow = 4
	// fullBatches is how many claims fill one batch of each share together. So the log can take 50,000 claims a second
	// while a commit takes 0.6 s, and a new leader meets 3 MB at most.
	fullBatches = 8000
	// logIsFullAfter is how long full batches may wait without a break, which is longer than an election and its backlog last.
	logIsFullAfter = 2 * time.Second
)

type batchState uint8

const (
	unsent  batchState = iota
	sent               // its verdicts will come
	judged             // it has them, and waits for this node's ledger to show them
	refused            // for its authority, which may yet be renewed
)

// AwaitsLedger frees the place of a batch that has its verdicts, so that a ledger that trails holds up no other batch.
func (q *Queue) AwaitsLedger(b *Batch) { b.state = judged }

// windowIsShut reports whether no further batch may be sent now. After a refusal, all would be refused until the renewal.
func (q *Queue) windowIsShut() bool {
	if q.authority.IsFirst() { // the log is this node's own, and the queue ends with its epoch
		return false
	}
	onTheirWay := 0
	for _, b := range q.proposed {
		if b.state == refused && b.Command.Authority.Epoch == q.authority.Epoch {
			return true
		}
		if b.state == sent {
			onTheirWay++
		}
	}
	return onTheirWay >= batchWindow
}

// mayGrow reports whether the open batch could not be sent yet, and has room for more.
func (q *Queue) mayGrow() bool {
	return len(q.batch.Command.Claims) < fullBatches/max(1, q.shares) && q.windowIsShut()
}

// logIsFull reports whether claims have lately come faster than the log takes them. More viewers would then make all wait.
func (q *Queue) logIsFull(now time.Time) bool {
	if last := len(q.proposed) - 1; last < 0 || q.proposed[last].state != unsent {
		q.backlogSince = time.Time{}
		return false
	}
	if q.backlogSince.IsZero() {
		q.backlogSince = now
	}
	return now.Sub(q.backlogSince) >= logIsFullAfter
}

// sendOldest proposes the oldest batch that waits, under the queue's present authority. It reports whether it did.
func (q *Queue) sendOldest() bool {
	at := slices.IndexFunc(q.proposed, func(b *Batch) bool { return b.state == unsent || b.state == refused })
	if at < 0 || q.windowIsShut() {
		return false
	}
	b := q.proposed[at]
	b.state, q.effects.Commit = sent, b
	if q.authority.IsFirst() {
		return true
	}
	b.Command.Authority, b.Command.Claims = new(q.authority), slices.Clone(b.Command.Claims)
	for i := range b.Command.Claims {
		b.Command.Claims[i].Epoch = q.authority.Epoch
	}
	return true
}
