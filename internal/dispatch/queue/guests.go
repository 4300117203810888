package queue

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// In this package a worker is any node that encodes. One that is not a member, and so runs "wick work", is called a
// guest. Guests differ from members in three ways:
//   - They hold no copies.
//   - They come and go by the thousand, so one that is gone is forgotten.
//   - They are set up apart from the members, so one may lack a mount or a credential. What a guest could not make
//     therefore goes to a member, and only a member's failure counts against the title.

const (
	// maxExamples is how many of the guests that are out of service an overview names.
	maxExamples = 64
	// needKnownAfter is when a new coordinator has heard from every viewer who is playing.
	needKnownAfter = 10 * time.Second
)

func (w *worker) guest() bool { return w.id.Role() == member.RoleWorker }

// guestsBack reports whether most of the last coordinator's guests have found this one, or have had the time to.
// Until then the cluster looks smaller than it is, and admission would turn viewers away for that.
func (q *Queue) guestsBack(now time.Time) bool {
	expected := q.lastFleet.Workers
	return len(q.workers)-len(q.members) >= expected-expected/10 || now.Sub(q.born) >= suspectAfter
}

// forgetGuests drops those that are gone, once their leases have been moved. One that was only paused comes back as new.
func (q *Queue) forgetGuests(now time.Time) {
	for place := len(q.workers) - 1; place >= 0; place-- {
		w := q.workers[place]
		if w.guest() && !w.up(now) && len(w.leases)+len(w.line) == 0 && w.outbox == 0 {
			q.assess(now, w)
			q.forget(w)
		}
	}
}

// forget removes a worker. The last one takes its index.
func (q *Queue) forget(w *worker) {
	end := len(q.workers) - 1
	last := q.workers[end]
	for tier := range q.open {
		q.open[tier].set(end, false)
	}
	last.index = w.index
	q.workers[last.index] = last
	q.workers = slices.Delete(q.workers, end, end+1)
	q.cursor = min(q.cursor, end)
	q.reopen(last)
	w.forgotten = true
	delete(q.byID, w.id)
}

// takesGuests reports whether a guest may be given a job.
func (j *job) takesGuests() bool {
	return !j.guestFailed && !j.plan.Undigested() // only a member can record a source's digest
}

// onlyGuestsHold reports whether no member has a lease on a job.
func (j *job) onlyGuestsHold() bool {
	return !slices.ContainsFunc(j.leases, func(l *lease) bool { return !l.worker.guest() })
}

// turnToMembers keeps a job from guests after one has not made it, unless no member could make it either.
func (q *Queue) turnToMembers(j *job) {
	j.guestFailed = slices.ContainsFunc(q.members, func(w *worker) bool { return w.usable && w.builds(j) })
}

// fleet counts the slots that the cluster has, and those that it should have.
func (q *Queue) fleet(now time.Time) wire.Fleet {
	f := wire.Fleet{Workers: len(q.workers) - len(q.members), Slots: q.slots, WorkerSlots: q.slots}
	for _, w := range q.members {
		f.WorkerSlots -= w.counted
	}
	wanted := q.admission.SlotsWanted()
	if q.slots > 0 { // from reference slots to the cluster's own, which may be slower
		wanted *= float64(q.slots) / q.admission.Load.Slots
	}
	f.SlotsWanted = int(math.Ceil(wanted))
	if now.Sub(q.born) < needKnownAfter {
		f.SlotsWanted = max(f.SlotsWanted, q.lastFleet.SlotsWanted)
	}
	return f
}

// Guests describes every guest, in order of host.
func (q *Queue) Guests(now time.Time) (guests []wire.NodeState) {
	for _, w := range q.workers {
		if w.guest() && w.up(now) {
			guests = append(guests, w.state(now))
		}
	}
	slices.SortFunc(guests, func(a, b wire.NodeState) int { return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.ID, b.ID)) })
	return guests
}

func (q *Queue) summarizeGuests(now time.Time) (s wire.WorkerSummary) {
	for _, w := range q.workers {
		if !w.guest() || !w.up(now) {
			continue
		}
		for class, slots := range w.report.Running {
			s.Running[class] += slots
		}
		if w.fault(now) == "" {
			continue
		}
		s.OutOfService++
		if len(s.Examples) < maxExamples {
			s.Examples = append(s.Examples, w.state(now))
		}
	}
	return s
}
