package queue

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// worker is what the queue knows of one node that encodes.
type worker struct {
	usable     bool
	counted    int      // its share of the queue's slots
	worth      float64  // and of its reference slots
	present    int      // and of those that are present
	offers     []string // the builds that it is counted for
	id         member.ID
	index      int  // among the queue's workers
	forgotten  bool // and its index is another's
	report     wire.Report
	heard      time.Time
	leases     []*lease
	load       [tiers]int    // slots that its leases ask for
	factor     float64       // time that its encodes take, over their price
	lag        time.Duration // that it takes to acknowledge a start
	falteredAt time.Time     // when it last gave cause to think that it half works
	outbox     int           // position of its pending orders in the effects, counting from 1

	troubled []media.Key // the leases that its last report had as stuck, or waiting for their source or a host
	scanned  time.Time   // when its leases were last looked over

	booked time.Duration // the price of a segment of each of its runs
	line   jobHeap       // jobs of its runs that wait for a slot

	hasRuns  bool // it has had extensions, so its claims need no job
	extended int  // the part of its load that they make

	strikes      []media.TitleID // on which its encoder broke down in a row, and another worker's did not
	struckAt     capability      // that of the last of those
	lastStruck   time.Time
	differed     media.TitleID // the last for which it made wrong bytes
	benchedUntil time.Time
	benchedFor   string
	benchings    int  // in a row, for breaking down
	dismissed    bool // for wrong bytes: see wrongbytes.go
}

func (w *worker) up(now time.Time) bool { return now.Sub(w.heard) < expireAfter }

// unreliable reports whether a worker has lately been silent, let a lease stall, or been deposed as coordinator.
// Starts avoid such a worker. One that loses packets or hardly runs is heard often enough to stay usable, and would
// otherwise attract them by being the emptiest.
func (w *worker) unreliable(now time.Time) bool { return now.Sub(w.falteredAt) < unreliableFor }

// fault says why a worker that is up gets no work.
func (w *worker) fault(now time.Time) string {
	switch {
	case w.report.Fault != "":
		return w.report.Fault
	case w.dismissed:
		return w.report.Erred
	case now.Before(w.benchedUntil):
		return w.benchedFor
	}
	return ""
}

// assess decides whether a worker can be given work, and brings the queue's totals in line.
func (q *Queue) assess(now time.Time, w *worker) {
	if now.Sub(w.heard) >= falterAfter || q.disks.Degraded.Has(w.id) {
		w.falteredAt = now
	}
	slots, offers := 0, []string(nil)
	present := 0
	if w.report.Presence == wire.Staying && now.Sub(w.heard) < suspectAfter {
		present = w.report.Slots
	}
	q.present, w.present = q.present+present-w.present, present
	w.usable = present > 0 && w.fault(now) == ""
	if w.usable {
		slots, offers = w.report.Slots, w.report.Builds
	} else {
		q.countExtended(w, 0)
	}
	if !slices.Equal(offers, w.offers) {
		for _, build := range w.offers {
			q.builders[build]--
		}
		for _, build := range offers {
			q.builders[build]++
		}
	}
	worth := float64(slots) / w.factor
	q.slots, q.admission.Load.Slots = q.slots+slots-w.counted, q.admission.Load.Slots+worth-w.worth
	w.counted, w.worth, w.offers = slots, worth, offers
	q.reopen(w)
}

// reopen notes in which tiers a worker may have room.
func (q *Queue) reopen(w *worker) {
	if w.forgotten {
		return
	}
	room := w.report.Slots + q.overcommit(w)
	for tier, load := range w.load {
		room -= load
		tooTight := media.Priority(tier) == media.Prewarm && w.report.Tight
		q.open[tier].set(w.index, w.usable && room+q.backlog(w, media.Priority(tier)) > 0 && !tooTight)
	}
}

// report renews a worker's leases, adopts those of other queues, and repeats orders that were lost.
func (q *Queue) report(now time.Time, r *inbox.Report) {
	w := q.byID[r.From]
	if w == nil {
		w = &worker{id: r.From, index: len(q.workers), factor: 1}
		q.byID[r.From], q.workers = w, append(q.workers, w)
		if !w.guest() {
			q.members = append(q.members, w)
		}
		if w.id == q.predecessor {
			w.falteredAt = now
		}
	}
	builds := r.Builds
	if r.SameBuilds {
		builds = w.report.Builds
	}
	w.report, w.heard = *r.Report, r.At
	w.report.Builds = builds
	w.report.Held, w.report.Stuck, w.report.Hung, w.report.Waiting, w.report.AwaitingHost = nil, nil, nil, nil, nil
	if !r.FollowsShares && !q.authority.IsFirst() { // its claims would name an epoch, and never this queue
		w.report.Fault = TooOldForShares
	}
	if r.Sparse { // so that its silence counts from later
		w.heard = w.heard.Add(wire.ReportEvery)
	}
	if r.Presence == wire.Gone {
		w.heard = time.Time{}
	}
	q.hearWrongBytes(w)
	q.hearRuns(now, w, r.Report)
	q.assess(now, w)
	for _, l := range w.leases {
		stillAcked := l.acked && r.Brief
		l.acked = stillAcked || l.lead != member.None
	}
	for _, held := range r.Held {
		if l := w.lease(held.Key); l == nil {
			q.adopt(now, w, held, r.Inherited[held.Key])
		} else if held.Queue == q.authority.Lease && held.Serial >= l.serial {
			l.acked = true
			if l.timed {
				l.timed, w.lag = false, w.lag+(min(r.At.Sub(l.termed), ackWithin)-w.lag)/2
			}
		}
	}
	w.lag -= w.lag / 256 // so that one who was slow is tried again
	wasTroubled := len(w.troubled) > 0
	w.troubled = slices.Concat(r.Stuck, r.Waiting, r.AwaitingHost)
	mayBeHeldUp := wasTroubled || len(w.troubled) > 0 || w.load[media.Start]+w.load[media.Playback] >= r.Slots
	for _, l := range w.leases {
		if mayBeHeldUp {
			q.progress(now, l, r.Report)
		}
		if !l.acked && r.At.Sub(l.sent) >= ackWithin+q.lingered(l) {
			q.send(now, l)
		}
	}
}

// progress takes a worker's word on how a lease is getting on.
func (q *Queue) progress(now time.Time, l *lease, r *wire.Report) {
	since := func(at *time.Time, keys []media.Key) (changed bool) {
		is := slices.Contains(keys, l.job.key)
		changed = is == at.IsZero()
		if changed && is {
			*at = now
		} else if changed {
			*at = time.Time{}
		}
		return changed
	}
	since(&l.stuck, r.Stuck)
	since(&l.hung, r.Hung)
	if since(&l.waiting, r.Waiting) {
		q.count(l)
	}
	if !l.encoded && l.lead == member.None && slices.Contains(r.AwaitingHost, l.job.key) {
		l.awaitsHost = true
		q.vacate(now, l)
		q.passDecoder(l.job)
	}
	q.noteHoldUp(now, l)
}

// adopt grants a worker what it already runs, or releases it if it is of no use.
func (q *Queue) adopt(now time.Time, w *worker, held wire.Held, facts inbox.Facts) {
	j := q.jobs[held.Key]
	// A lease of its own that the queue has forgotten was released, expired or moved.
	useful := held.Queue != q.authority.Lease && w.fault(now) == ""
	if useful && j == nil {
		j = q.wish(now, inbox.Segment{Key: held.Key, Facts: facts},
			want{priority: held.Terms.Priority, due: now.Add(held.Terms.Due), until: now.Add(soon)})
	}
	if !useful || j == nil || len(j.leases) >= attempts {
		o := q.orders(w)
		o.Releases = append(o.Releases, wire.Release{Key: held.Key, Serial: q.serial})
		return
	}
	if j.leaseOn(w) == nil { // or else the new job has taken it over
		q.grant(now, j, w, max(held.Terms.Width, q.widthAlone(now, j, w)))
	}
}

// lease is the one on a whole segment, if the worker has it.
func (w *worker) lease(key media.Key) *lease {
	for _, l := range w.leases {
		if l.job.key == key && l.lead == member.None {
			return l
		}
	}
	return nil
}

func (w *worker) builds(j *job) bool { return slices.Contains(w.report.Builds, j.build()) }
