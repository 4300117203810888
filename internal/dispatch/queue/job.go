package queue

import (
	"container/heap"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// tiers is the size of an array that wire.Tier indexes.
const tiers = media.Prewarm + 1

// A job is the wish for one segment. It is in a heap, leased, or claimed and being committed.
type job struct {
	key    media.Key
	plan   *media.Plan
	parts  int
	cost   encode.Cost // of its first part
	factor *factor
	run    *run // that it began or continued, once it is leased
	needs
	want  want       // the first of its needs, when it was last ranked
	began wire.Class // of its first lease
	// expect is the record, when the job replaces lost copies of a saved segment.
	expect *ledger.Record
	counted

	waiters []member.ID
	leases  []*lease
	helper  *lease // makes the second part for leases[0]
	claimed bool

	heap     *jobHeap // that it is in
	heapAt   int
	next     time.Time // orders that heap: its deadline, or when it is offered again
	order    wire.Serial
	asked    time.Time // when it became as important as it is
	unserved time.Time // since when no live worker could make it

	firstFailed time.Time
	failedOn    []*worker
	suspects    []suspect
	guestFailed bool // so it goes to a member
}

// counted is what a job adds to the queue's running totals.
type counted struct {
	starting, awaited time.Duration
	encoding          time.Duration // starting, while it is leased and not yet encoded
	claim             urgency
	optional          int // its parts, if it would only fill idle slots
}

func (j *job) leaseOn(w *worker) *lease {
	if i := slices.IndexFunc(j.leases, func(l *lease) bool { return l.worker == w }); i >= 0 {
		return j.leases[i]
	}
	return nil
}

func (j *job) isEncoded() bool {
	return j.claimed || slices.ContainsFunc(j.leases, func(l *lease) bool { return l.encoded })
}

// recount brings the totals in line with a job. A start counts until it is saved, unless it waits for its source,
// for a host, or for a late commit.
func (q *Queue) recount(j *job) {
	var c counted
	lastLeaseWaits := len(j.leases) > 0 && !j.leases[len(j.leases)-1].waiting.IsZero()
	waitsForSource := j.heap == &q.parked || lastLeaseWaits
	waitsForHost := slices.ContainsFunc(j.leases, func(l *lease) bool { return l.awaitsHost })
	if j.want.priority == media.Start && !j.want.due.IsZero() && !j.slight() && !waitsForSource && !waitsForHost && !q.hasLateClaim(j.key) {
		c.starting, c.claim = q.price(j), j.want.urgency
	}
	if len(j.leases) > 0 && !j.isEncoded() {
		c.encoding = c.starting
	}
	q.encoding += c.encoding - j.encoding
	waitsForSlots := j.heap != nil && j.heap != &q.parked && j.heap != &q.following
	if waitsForSlots && j.want.believed(q.ticked) && j.want.priority.Awaited() {
		c.awaited = q.price(j)
	}
	if j.want.unproven || j.want.waitsItsTurn(q.ticked) {
		c.optional = j.parts
	}
	q.optional += c.optional - j.optional
	q.admission.Load.Starting += c.starting - j.starting
	q.admission.Load.Awaited += c.awaited - j.awaited
	q.startsByUrgency[j.claim]--
	q.startsByUrgency[c.claim]++
	j.counted = c
}

// remove forgets a job and releases its leases.
func (q *Queue) remove(j *job) {
	q.dequeue(j)
	for len(j.leases) > 0 {
		q.release(j.leases[0])
	}
	q.passDecoder(j)
	j.want = want{}
	q.recount(j)
	delete(q.jobs, j.key)
}

func (q *Queue) push(j *job, h *jobHeap, next time.Time) {
	q.dequeue(j)
	j.heap, j.next = h, next
	heap.Push(h, j)
	q.countQueued(j, 1)
	q.recount(j)
}

// dequeue takes a job out of its heap, if it is in one.
func (q *Queue) dequeue(j *job) {
	if j.heap != nil {
		heap.Remove(j.heap, j.heapAt)
		q.countQueued(j, -1)
		j.heap = nil
	}
}

// countQueued counts a job that waits for a slot. One that waits for its decoder does not yet.
func (q *Queue) countQueued(j *job, change int) {
	if j.heap != &q.following {
		q.queued[j.want.priority] += change
	}
}

// enqueue offers a job to the workers, if nothing else will finish it.
func (q *Queue) enqueue(j *job) {
	if len(j.leases) == 0 && !j.claimed {
		q.push(j, &q.waiting[j.want.tier()], j.want.due)
	}
}

func (q *Queue) park(j *job, until time.Time) { q.push(j, &q.parked, until) }

func (q *Queue) unpark(now time.Time, from *jobHeap) {
	for len(*from) > 0 && !now.Before((*from)[0].next) {
		j := (*from)[0]
		q.dequeue(j)
		q.enqueue(j)
	}
}

// sweep looks at a few of the waiting jobs, for those that nobody needs any more.
func (q *Queue) sweep(now time.Time) {
	waiting := &q.waiting[media.Playback]
	for range min(len(*waiting), candidates+len(q.workers)/candidates) {
		q.swept++
		if q.swept >= len(*waiting) {
			q.swept = 0
		}
		if j := (*waiting)[q.swept]; !j.want.live(now) {
			q.rank(now, j)
		}
	}
}

// jobHeap yields the earliest, and among equals the oldest job.
type jobHeap []*job

func (h jobHeap) Len() int { return len(h) }

func (h jobHeap) Less(a, b int) bool {
	if c := h[a].next.Compare(h[b].next); c != 0 {
		return c < 0
	}
	return h[a].order < h[b].order
}

func (h jobHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapAt, h[b].heapAt = a, b
}

func (h *jobHeap) Push(x any) {
	j := x.(*job)
	j.heapAt, *h = len(*h), append(*h, j)
}

func (h *jobHeap) Pop() any {
	last := len(*h) - 1
	j := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return j
}
