package queue

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// This file chooses the worker for a job. There may be thousands, so it never compares them all. It takes a
// shortlist of a few that have room, going round the workers in turn. A start goes to the one that would finish it
// first, and any other job to the emptiest. A job that continues a run stays with the run's worker (run.go).

// dispatch leases jobs in order of need while workers have room. Room is judged for each tier as if
// the lower tiers were not there, because a worker's gate suspends them.
func (q *Queue) dispatch(now time.Time) {
	for tier := range q.waiting {
		for len(q.waiting[tier]) > 0 {
			j := q.waiting[tier][0]
			if !j.want.live(now) {
				q.rank(now, j)
			} else if failure, resting := q.resting(now, j.key, j.plan); resting && j.want.priority.Background() {
				q.settle(j, failure)
			} else if q.awaitsDecoder(now, j) {
				q.push(j, &q.following, now.Add(reviewFollowerAfter))
			} else if !q.offer(now, j) {
				break
			}
		}
	}
}

// offer leases a job, or sets it aside so that it does not hold up others. It reports false if the cluster is simply full.
func (q *Queue) offer(now time.Time, j *job) bool {
	switch {
	case q.disks.Refusal == "" && q.builders[j.build()] > 0:
		j.unserved = time.Time{}
		if q.continueRun(now, j) {
			return true
		}
		if placed, room := q.place(now, j); placed || !room {
			return placed
		}
	case j.want.priority.Background():
		q.settle(j, q.whyUnserved(now, j))
		return true
	case q.disks.Refusal != "" || q.awaitsOwnSlots(): // room or slots may come, so it is only a hold-up
		j.unserved = time.Time{}
	case j.unserved.IsZero():
		j.unserved = now
	}
	q.park(j, now.Add(turn))
	return true
}

// room is how many more slots a worker can be asked for in a tier.
func (q *Queue) room(w *worker, tier media.Priority) int {
	room := w.report.Slots
	storesLag := w.report.Tight && len(w.leases) >= 2*room // some of its segments wait to be stored
	switch {
	case tier == media.Prewarm && w.report.Tight,
		tier == media.Pinned && q.disks.NoRepair.Has(w.id),
		tier == media.Pinned && storesLag:
		return 0
	case tier != media.Start, len(q.waiting[media.Start]) > len(q.workers): // a lone start had better wait for the first free slot
		room += q.overcommit(w) + q.backlog(w, tier)
	}
	for _, load := range w.load[:tier+1] {
		room -= load
	}
	return room
}

// slight reports whether a job is the audio or subtitles of a start. It is over so soon that it needs
// no room, and takes none from the video.
func (j *job) slight() bool {
	return j.want.priority == media.Start && j.key.Rendition.Kind() != media.Video
}

// slightStarts counts those that a worker has yet to encode. They go before all else there, so they are spread
// out: a film's audio and subtitles could otherwise take every slot of one worker.
func (w *worker) slightStarts() (count int) {
	for _, l := range w.leases {
		if l.tier == media.Start && !l.encoded && l.job.slight() {
			count++
		}
	}
	return count
}

// fits reports whether a worker may be given a job.
func (j *job) fits(w *worker, avoid []*worker) bool {
	if w.guest() && !j.takesGuests() {
		return false
	}
	helps := j.helper != nil && j.helper.worker == w
	return w.usable && w.builds(j) && !slices.Contains(avoid, w) && j.leaseOn(w) == nil && !helps
}

// shortlist finds a few workers that have room for a job, or any few if it needs none. It also reports
// whether any has room at all, even if it can't make this job.
func (q *Queue) shortlist(j *job, avoid []*worker, anyhow bool, list []*worker) (_ []*worker, room bool) {
	tier := j.want.tier()
	for at := range q.open[tier].from(q.cursor, len(q.workers), anyhow) {
		if w := q.workers[at]; anyhow || q.room(w, tier) > 0 {
			room = true
			if j.fits(w, avoid) {
				list = append(list, w)
			}
		}
		if len(list) == candidates {
			q.cursor = at + 1
			break
		}
	}
	return list, room
}

// place leases a job to the worker that suits it best, and reports whether any could take it.
func (q *Queue) place(now time.Time, j *job) (placed, room bool) {
	if j.guestFailed {
		q.turnToMembers(j) // again, since the last that could make it may have gone
	}
	// A worker that failed the job gets it again only when all others have too.
	avoid := j.failedOn
	if len(avoid) > 0 && !slices.ContainsFunc(q.workers, func(w *worker) bool { return j.fits(w, avoid) }) {
		avoid = nil
	}
	return q.placeAvoiding(now, j, avoid)
}

func (q *Queue) placeAvoiding(now time.Time, j *job, avoid []*worker) (placed, room bool) {
	list, room := q.shortlist(j, avoid, j.slight(), make([]*worker, 0, candidates))
	list = q.addNeighbours(j, avoid, list)
	best := q.emptiest(j, list)
	if w := q.favourite(j); w != nil && j.fits(w, avoid) {
		best = w
	} else if best != nil && j.want.priority == media.Start && !j.slight() {
		q.placeStart(now, j, list)
		return true, true
	}
	if best != nil {
		q.grant(now, j, best, q.widthAlone(now, j, best))
	}
	return best != nil, room
}

// emptiest is the worker that has the largest share of its slots free for a job, now and for the run that follows.
func (q *Queue) emptiest(j *job, list []*worker) (best *worker) {
	var bestScore float64
	for _, w := range list {
		room := q.room(w, j.want.tier())
		if j.slight() {
			room -= w.load[media.Playback] + w.slightStarts()*w.report.Slots
		}
		score := float64(room)/float64(w.report.Slots+q.overcommit(w)) - w.booking(0)
		if q.isNear(j, w) {
			score += nearShare
		}
		if best == nil || score > bestScore {
			best, bestScore = w, score
		}
	}
	return best
}

// favourite is the worker that should have a job, whatever room the others have.
func (q *Queue) favourite(j *job) *worker {
	tier := j.want.tier()
	// Copies that an origin could not reach are best made again where it is sure to reach them.
	if j.expect != nil {
		if w := q.byID[j.want.origin]; w != nil && q.room(w, tier) >= j.parts && !j.wouldQueueLong(w) {
			return w
		}
	}
	// In the background, one decode serves all the rungs of a segment that a worker has, with or without slots.
	if tier.Background() && j.cost.Memory > 0 && j.key.Rendition.Kind() == media.Video {
		for key := range j.plan.InEachListedRung(j.key) {
			if other := q.jobs[key]; other != nil && len(other.leases) > 0 && other.want.priority.Background() {
				return other.leases[0].worker
			}
		}
	}
	return nil
}

// placeStart gives a start to the worker that would finish it first. It shares the start's two parts between the
// best two workers, if that is clearly quicker and leaves enough workers for the other starts that wait.
func (q *Queue) placeStart(now time.Time, j *job, list []*worker) {
	var best [2]*worker
	var finish [2]time.Duration
	spare, width := 0, q.width(now, j, &worker{factor: 1})
	for _, w := range list {
		if w.load[media.Start] == 0 {
			spare++
		}
		// Among workers about as quick, take the one where the fewest other viewers' parts must wait.
		end := q.timeAlone(j, w, width) + w.lag + time.Duration(w.load[media.Playback]+2*w.load[media.Start])*2*time.Millisecond
		end += scale(q.policy.StartTime, w.booking(0)) // a run will follow the start
		if w.unreliable(now) {
			end += wire.SlightHoldUp
		}
		if q.isNear(j, w) {
			end -= nearTime
		}
		switch {
		case best[0] == nil || end < finish[0]:
			best, finish = [2]*worker{w, best[0]}, [2]time.Duration{end, finish[0]}
		case best[1] == nil || end < finish[1]:
			best[1], finish[1] = w, end
		}
	}
	lead, helper := best[0], best[1]
	alone := lead
	if helper != nil && lead.guest() && !helper.guest() { // a part reaches a guest only by way of the origin
		lead, helper = helper, lead
	}
	mayShare := q.policy.Share && helper != nil && !best[1].unreliable(now)
	// Sending a part between two nodes costs about a tenth of a start.
	others := min(len(q.waiting[media.Start])-1, candidates)
	if mayShare && spare >= 2+others && j.parts == 2 && len(j.leases) == 0 && len(j.failedOn) == 0 {
		shared := min(q.width(now, j, helper), q.room(lead, media.Start), q.room(helper, media.Start))
		if q.timeAlone(j, alone, q.width(now, j, alone))-q.encodeTime(j, helper, shared) > q.policy.StartTime/10 {
			q.grantShared(now, j, lead, helper, shared)
			return
		}
	}
	q.grant(now, j, alone, q.widthAlone(now, j, alone))
}

// timeAlone is how long a start would take on one worker, at up to width slots a part.
func (q *Queue) timeAlone(j *job, w *worker, width int) time.Duration {
	each := q.room(w, media.Start) / j.parts
	if each == 0 {
		return q.encodeTime(j, w, 1) * time.Duration(j.parts)
	}
	return q.encodeTime(j, w, min(width, each))
}
