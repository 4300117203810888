package queue

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A lease is a worker's right and duty to make a job's segment, or one part of it.
type lease struct {
	job    *job
	worker *worker
	serial wire.Serial
	width  int
	shared bool      // a helper makes the second part
	lead   member.ID // if set, this is the helper's lease, and that node gets its part

	guestHelps bool // that helper is no member
	takenOver  bool // from an extension, so its run has moved past it already
	oneSlot    bool // its parts are made one after the other
	tier       media.Priority
	slots      int // what it adds to the worker's load

	born, termed, sent     time.Time
	stuck, hung, waiting   time.Time // since when its worker has said so
	heldUp                 time.Time // when it began, or last stood still
	tried                  time.Time // to hedge it
	timed                  bool      // it awaits an acknowledgement that its worker sends at once
	awaitsHost             bool      // its save only waits for a slow second host
	acked, hedged, encoded bool
}

// grant leases a whole job to a worker.
func (q *Queue) grant(now time.Time, j *job, w *worker, width int) {
	q.add(now, &lease{job: j, worker: w}, width)
}

// grantShared leases a job to one worker, and its second part to another.
func (q *Queue) grantShared(now time.Time, j *job, lead, helper *worker, width int) {
	q.add(now, &lease{job: j, worker: lead, shared: true, guestHelps: helper.guest()}, width)
	q.add(now, &lease{job: j, worker: helper, lead: lead.id}, width)
}

func (q *Queue) add(now time.Time, l *lease, width int) {
	j := l.job
	q.dequeue(j)
	l.born, l.heldUp, j.unserved = now, now, time.Time{}
	if l.lead != member.None {
		j.helper = l
	} else {
		if len(j.leases) == 0 {
			j.began = wire.ClassOf(j.want.priority)
		}
		j.leases = append(j.leases, l)
		q.leases++
	}
	l.worker.leases = append(l.worker.leases, l)
	if !j.want.priority.Background() {
		q.hedges = min(hedgeBurst, q.hedges+hedgeShare)
	}
	q.setTerms(now, l, width)
	if !l.takenOver {
		q.extendRun(now, j, l.worker)
	}
}

// lastPartMaker is the worker whose decoder reaches the end of the segment.
func (l *lease) lastPartMaker() *worker {
	if l.shared && l.job.helper != nil {
		return l.job.helper.worker
	}
	return l.worker
}

// setTerms brings a lease in line with its job's want, and tells the worker.
func (q *Queue) setTerms(now time.Time, l *lease, width int) {
	q.serial++
	l.width, l.serial, l.termed, l.acked = min(width, media.MaxWidth), q.serial, now, false
	l.oneSlot = q.fitsOneSlot(now, l)
	l.timed = l.job.want.priority == media.Start
	q.count(l)
	q.send(now, l)
}

// count brings a worker's load in line with one of its leases. A lease takes no room once its encode has
// ended, nor while it waits for its source, unless it is background work, which would pile up without end.
func (q *Queue) count(l *lease) {
	j, slots := l.job, l.width
	switch {
	case l.encoded, j.slight(), !l.waiting.IsZero() && !j.want.priority.Background():
		slots = 0
	case !l.shared && l.lead == member.None && !l.oneSlot:
		slots *= j.parts
	}
	q.occupy(l, slots)
	q.recount(j)
}

// occupy sets the slots that a lease asks for, in its job's tier.
func (q *Queue) occupy(l *lease, slots int) {
	w, freed := l.worker, l.slots-slots
	w.load[l.tier], q.load[l.tier] = w.load[l.tier]-l.slots, q.load[l.tier]-l.slots
	l.tier, l.slots = l.job.want.tier(), slots
	w.load[l.tier], q.load[l.tier] = w.load[l.tier]+slots, q.load[l.tier]+slots
	q.reopen(w)
	q.offerAgain(w, freed)
}

func (q *Queue) send(now time.Time, l *lease) {
	j := l.job
	o := q.orders(l.worker)
	o.Grants = append(o.Grants, wire.Grant{
		Key: j.key, Plan: q.planToSend(l), Serial: l.serial, Origin: j.want.origin, Shared: l.shared, For: l.lead, OneSlot: l.oneSlot,
		Terms: wire.Terms{Priority: j.want.priority, Due: j.want.due.Sub(now), Width: l.width}, TakesOver: l.takenOver,
	})
	l.sent = now
}

// release ends a lease, and that of its helper. The caller decides what becomes of the job.
func (q *Queue) release(l *lease) {
	j, w := l.job, l.worker
	if l.lead != member.None {
		j.helper = nil
	} else {
		j.leases = slices.DeleteFunc(j.leases, func(other *lease) bool { return other == l })
		q.leases--
	}
	w.leases = slices.DeleteFunc(w.leases, func(other *lease) bool { return other == l })
	q.occupy(l, 0)
	q.breakRun(l)

	o := q.orders(w)
	o.Grants = slices.DeleteFunc(o.Grants, func(g wire.Grant) bool { return g.Key == j.key })
	o.Releases = append(o.Releases, wire.Release{Key: j.key, Serial: q.serial})
	if l.shared && j.helper != nil {
		q.release(j.helper)
	}
}

// vacate frees the slots of a lease whose encode has ended, and notes where its decoder stands. The lease
// lasts until its claim is recorded.
func (q *Queue) vacate(now time.Time, l *lease) {
	if !l.takenOver && !l.encoded {
		q.extendRun(now, l.job, l.lastPartMaker())
	}
	l.encoded = true
	q.count(l)
	if l.shared && l.job.helper != nil {
		l.job.helper.encoded = true
		q.release(l.job.helper)
	}
}
