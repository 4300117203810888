package queue

import (
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/playhead"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// An origin refuses a new viewer's request at its deadline. But it waits a little longer if the segment is being
// encoded and nothing else has delayed it. Any other delay, such as a queue, a hung worker or a silent source, is
// called a hold-up. This file tracks hold-ups, and tells an origin of them when it restates an ask.

// tellState answers a restated ask.
func (q *Queue) tellState(now time.Time, a *inbox.Ask, j *job) {
	q.vouchOnFullDisks(a)
	if q.builders[j.build()] > 0 { // a job that is far back in the queue has not been offered since they returned
		j.unserved = time.Time{}
	}
	if !j.unserved.IsZero() && now.Sub(j.unserved) >= slack { // a disk that has just recovered has yet to say so
		q.answer(a.From, q.whyUnserved(now, j))
		return
	}
	steady := speculative // all others wait their turn, however long it takes
	// An origin takes this for a newcomer's, even if the queue has guessed that it plays on.
	begins := playhead.Classify(playhead.Evidence{Trail: a.Start, Follows: a.Follows}).Begins()
	if j.want.newcomer || begins {
		steady = 0
		for _, l := range j.leases { // its steadiest lease speaks for it
			if l.behindOthers() {
				l.heldUp = now
			}
			if l.worker.usable {
				steady = max(steady, now.Sub(l.heldUp))
			}
		}
	}
	answers := q.answers(a.From)
	answers.HoldUps = append(answers.HoldUps, wire.HoldUp{Key: j.key, Ago: steady})
	follows := a.Start == wire.Continues || a.Follows || j.request.inLanes || q.followsRequest(now, a, j)
	follows = q.followsUnsaved(now, j, follows) || follows
	// With a ticket, only the coordinator may know that a request plays on: its origin's ledger can lag.
	originKnows := a.Start == wire.Continues && a.Viewer == 0
	if follows && !originKnows {
		answers.Follow = append(answers.Follow, j.key)
	}
}

// followsRequest reports whether an ask's viewer may be waiting for the segment before, in some rung. A CDN can hide its
// request behind that of another who plays there. But another ticket's start shows nobody who has something to watch.
func (q *Queue) followsRequest(now time.Time, a *inbox.Ask, j *job) bool {
	for before := range j.plan.InEachRung(j.key.At(j.key.Index - 1)) {
		other := q.jobs[before]
		if other == nil || !other.request.live(now) {
			continue
		}
		if isStrangersStart := other.request.newcomer && other.request.viewer != a.Viewer; !isStrangersStart {
			return true
		}
	}
	return false
}

// noteHoldUp marks a lease that has stood still for a while, and the title whose source keeps it waiting.
func (q *Queue) noteHoldUp(now time.Time, l *lease) {
	lasted := func(since time.Time, d time.Duration) bool { return !since.IsZero() && now.Sub(since) >= d }
	behind := l.job.want.newcomer && l.behindOthers()
	if behind || lasted(l.hung, wire.SlightHoldUp) || lasted(l.waiting, wire.SlightHoldUp) {
		l.heldUp = now
	}
	j := l.job
	leftToMembers := l.worker.guest() && j.guestFailed
	if l.waiting.IsZero() || !j.want.priority.Awaited() || leftToMembers {
		return
	}
	// Only a job that is believed has been tried on a second node.
	silent := lasted(l.waiting, wire.AnswerWithin) && j.want.believed(now) && q.silentForAll(now, j)
	listable := silent && len(q.unreadable) < maxListed
	_, listed := q.unreadable[j.file()]
	if listed || listable {
		q.unreadable[j.file()] = now
	}
}

// silentForAll reports whether a job's source holds up every lease, and a second worker has tried it, if there is one.
// One node alone may lack a route to the store.
func (q *Queue) silentForAll(now time.Time, j *job) bool {
	for _, l := range j.leases {
		if l.waiting.IsZero() || now.Sub(l.waiting) < wire.SlightHoldUp {
			return false
		}
	}
	another := func(w *worker) bool { return j.leaseOn(w) == nil && !w.guest() }
	if len(j.leases) > 1 || slices.ContainsFunc(j.failedOn, another) {
		return true
	}
	return !slices.ContainsFunc(q.workers, func(w *worker) bool { return j.fits(w, j.failedOn) })
}

// behindOthers reports whether a lease finds its worker's slots taken by work that goes before it.
func (l *lease) behindOthers() bool {
	taken, tier := 0, min(l.job.want.tier(), media.Playback)
	for _, other := range l.worker.leases {
		if other == l || other.encoded {
			continue
		}
		dueSooner := other.tier == tier && !other.job.want.due.After(l.job.want.due)
		if other.tier < tier || dueSooner {
			taken += other.slots
		}
	}
	return taken >= l.worker.report.Slots
}

// unreadableTitles lists those whose sources keep viewers waiting.
func (q *Queue) unreadableTitles(now time.Time) []media.TitleID {
	maps.DeleteFunc(q.unreadable, func(_ media.TitleID, last time.Time) bool { return now.Sub(last) >= sourcePatience })
	return slices.Sorted(maps.Keys(q.unreadable))
}
