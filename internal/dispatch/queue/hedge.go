package queue

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A hedge is a second lease on the same job, at another worker. It is given when a viewer waits and the first lease
// shows no progress. The first is left running, and whichever claims the segment first wins. Hedges come out of a
// budget, so that they can't double the work of a cluster that is merely overloaded.
//
// Guests are set up alike, so a route that one lacks, all may lack. A job that only guests have tried therefore goes to
// a member next.

const (
	// Where every machine is overloaded, every lease looks stuck, and hedges would only add to that.
	hedgeBurst = 64
	hedgeShare = 0.1 // earned by each lease that a viewer needs, and by each tick
	// sourcePatience is how long a source may be silent before that counts.
	sourcePatience = time.Second
	// deafAfter is how long a worker may go on reporting without a lease that it was sent. Its link may work only one way.
	deafAfter = 3 * wire.ReportEvery
)

// watch moves the leases of a worker that is gone or faulty, hedges those that make no progress, and ends those
// that have lapsed.
func (q *Queue) watch(now time.Time, w *worker) {
	q.assess(now, w)
	q.reviewLine(w)
	if !w.up(now) || w.fault(now) != "" {
		for len(w.leases) > 0 {
			l := w.leases[0]
			q.release(l)
			q.enqueue(l.job)
			q.effects.Counts.Expired++
		}
		return
	}
	if w.calm() && now.Sub(w.scanned) < 5*q.linger(w) {
		return
	}
	w.scanned = now
	for i := len(w.leases) - 1; i >= 0; i = min(i, len(w.leases)) - 1 {
		if l := w.leases[i]; !l.job.want.live(now) {
			q.rank(now, l.job)
		} else if q.policy.Hedge && q.hedges >= 1 && l.stalled(now) && l.mayHedge(now) {
			q.hedge(now, l)
		}
	}
}

// calm reports whether none of a worker's leases can need a hedge. One may have lapsed, but that can wait.
func (w *worker) calm() bool { return w.usable && len(w.troubled) == 0 && w.load[media.Start] == 0 }

// stalled is the rule for hedges: a lease gets another beside it when it shows no progress. How long its
// encode has taken plays no part, since an encode that is only dear would be as dear anywhere.
func (l *lease) stalled(now time.Time) bool {
	start := l.job.want.priority == media.Start
	switch {
	case !l.worker.usable, start && !l.worker.falteredAt.Before(l.born):
		return true
	case !l.acked && start:
		return now.Sub(l.termed) >= ackWithin
	case !l.acked && l.worker.heard.Sub(l.termed) >= deafAfter:
		return true
	case !l.waiting.IsZero():
		return now.Sub(l.waiting) >= sourcePatience && l.job.sourceIsWorthATry()
	case l.stuck.IsZero():
		return false
	}
	return start || now.Sub(l.stuck) >= wire.SlightHoldUp
}

// sourceIsWorthATry reports whether one more lease should show if only the present workers can't reach a job's source.
func (j *job) sourceIsWorthATry() bool {
	if j.onlyGuestsHold() {
		return true
	}
	anyReads := slices.ContainsFunc(j.leases, func(l *lease) bool { return l.waiting.IsZero() })
	return len(j.leases) < attempts && !anyReads
}

func (l *lease) mayHedge(now time.Time) bool {
	j := l.job
	needed := j.want.priority.Awaited() && j.want.believed(now) && !j.claimed
	failing := len(j.suspects) >= attempts // a job fails only with its last lease, so endless hedges would keep it for ever
	if !needed || failing || l.lead != member.None || now.Sub(l.tried) < turn {
		return false
	}
	if !l.hedged && len(j.leases) < attempts {
		return true
	}
	// A new coordinator may adopt that many leases from guests, and a member's hedge may have ended.
	anyMoves := slices.ContainsFunc(j.leases, func(l *lease) bool { return !l.stalled(now) })
	return j.onlyGuestsHold() && !anyMoves && len(j.leases) <= attempts
}

func (q *Queue) hedge(now time.Time, l *lease) {
	j := l.job
	l.tried = now
	if q.disks.Refusal != "" {
		return
	}
	if j.want.priority == media.Start && l.waiting.IsZero() {
		if l.worker.falteredAt.Before(l.born) { // or else each hedge would be the cause of the next
			l.worker.falteredAt = now
		}
		j.request.raiseUrgency()
		j.want.raiseUrgency()
		q.recount(j)
	}
	if l.shared && j.helper != nil && !l.stuck.IsZero() {
		q.release(j.helper) // its slots may be the only ones for a hedge
	}
	l.hedged = q.hedgeOnAnotherHost(now, l) || q.placeHedge(now, l)
	// Later starts take each slot as it comes free, so a stuck one can't wait for room. Gates run the earliest first.
	if !l.hedged && !l.stuck.IsZero() && j.want.priority == media.Start {
		list, _ := q.shortlist(j, j.failedOn, true, nil)
		if w := q.emptiest(j, list); w != nil {
			q.grant(now, j, w, q.widthAlone(now, j, w))
			l.hedged = true
		}
	}
	if l.hedged {
		q.hedges--
		q.effects.Counts.Hedges++
	}
}

// hedgeOnAnotherHost places the hedge of a member that waits for its source, since the nodes of a host share their routes.
func (q *Queue) hedgeOnAnotherHost(now time.Time, l *lease) (placed bool) {
	j := l.job
	if l.waiting.IsZero() || q.hosts[l.worker.id] == "" {
		return false
	}
	avoid := slices.Clone(j.failedOn)
	for _, w := range q.members {
		onItsHost := func(tried *lease) bool { return q.hosts[tried.worker.id] == q.hosts[w.id] }
		if slices.ContainsFunc(j.leases, onItsHost) {
			avoid = append(avoid, w)
		}
	}
	fits := func(w *worker) bool { return j.fits(w, avoid) }
	helpedElsewhere := j.helper != nil && !j.helper.worker.guest() && !slices.Contains(avoid, j.helper.worker)
	if helpedElsewhere && !slices.ContainsFunc(q.members, fits) {
		q.release(j.helper) // so that it may take the whole job
	}
	if slices.ContainsFunc(q.members, fits) {
		placed, _ = q.placeAvoiding(now, j, avoid)
	}
	return placed
}

// placeHedge finds a worker with room for a stalled lease's job. Members are few beside the guests, so a guest that has
// simply vanished is replaced by any worker. So is the first that is stuck, while no member has room.
func (q *Queue) placeHedge(now time.Time, l *lease) (placed bool) {
	j := l.job
	switch {
	case !j.onlyGuestsHold(), j.guestFailed:
	case len(j.leases) > 1, !l.waiting.IsZero():
		q.turnToMembers(j)
	case !l.stuck.IsZero():
		q.turnToMembers(j)
		placed, _ = q.place(now, j)
		if placed {
			return true
		}
		j.guestFailed = false
	}
	placed, _ = q.place(now, j)
	return placed
}
