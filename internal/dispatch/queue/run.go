package queue

// An encoder that has made a segment keeps its decoder, which then stands at the next one. Any other encoder must
// decode from the source's last keyframe, and with long GOPs that lead-in costs half as much again.
//
// So a track's consecutive segments form a run, which belongs to one worker and books its price there. A large
// cluster leases the run itself (extension.go). For a segment that has a job, the run decides when and where it is leased:
//
//   - It waits until the segment before it is encoded.
//   - It then waits for a slot on the run's worker.
//   - The run moves if its worker is overbooked, or if the job would be late there and sooner elsewhere.
//
// A start never waits for a run. It begins one.

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

const (
	// runIdle is how long a run outlives its last segment. An encoder keeps a decoder for a little longer.
	runIdle       = 2 * media.SegmentLength
	checkRunEvery = runIdle / 4
	// slowestRun is the longest that a run's segments may each take. A slower track needs two encoders to keep up.
	slowestRun = media.SegmentLength * 7 / 8
	// reviewFollowerAfter is when a job that waits for a decoder is looked at again, in case that is held up.
	reviewFollowerAfter = time.Second
	// backgroundRun is how many segments of prewarm wait for each other, so that one title can still use many workers.
	backgroundRun = 4
	// A worker sheds runs once they take more than overbooked of its slots, to one that would have bookingGap less.
	overbooked = 0.9
	bookingGap = 0.1
)

// extendRun notes that a worker's decoder is on its way to the end of a job's segment.
func (q *Queue) extendRun(now time.Time, j *job, w *worker) {
	sparesJobs := q.large() && !j.want.priority.Background()
	if j.cost.Memory == 0 && !sparesJobs { // its encoder keeps nothing
		return
	}
	if !j.leadsRun() {
		j.run = q.advanceRun(now, j)
	}
	r := j.run
	if r == nil {
		return
	}
	if r.worker != nil {
		r.worker.booked -= r.price
	}
	*r = run{next: r.next, worker: w, plan: j.plan, ends: now.Add(runIdle), ahead: j.want.priority == media.Lookahead}
	if j.key.Rendition.Kind() == media.Video && !j.want.priority.Background() {
		r.price = scale(j.plan.Track(j.key.Rendition).Price, j.factor.value())
	}
	w.booked += r.price
}

// leadsRun reports whether a job's segment is still the last of its run.
func (j *job) leadsRun() bool {
	return j.run != nil && j.run.worker != nil && j.run.next.Index == j.key.Index+1
}

// advanceRun moves the run that has reached a job past it, or begins one. It gives nil if another decoder has gone
// on already.
func (q *Queue) advanceRun(now time.Time, j *job) *run {
	r, next := q.runs.reaching(j.key), j.key.At(j.key.Index+1)
	q.runs.end(q.runs.reaching(next))
	after := q.jobs[next]
	switch {
	case after != nil && len(after.leases) > 0:
		q.runs.end(r)
		return nil
	case r == nil:
		r = &run{next: next}
		q.runs.begin(now, r)
	default:
		q.runs.advance(r)
	}
	return r
}

// breakRun ends the run of a lease that is released before its segment was encoded.
func (q *Queue) breakRun(l *lease) {
	if !l.encoded && l.job.leadsRun() && l.job.run.worker == l.worker {
		q.runs.end(l.job.run)
	}
}

// planToSend is nil for the first grant of a lease that continues a guest's run. A member may be of the last release.
func (q *Queue) planToSend(l *lease) *media.Plan {
	if l.takenOver && l.sent.IsZero() && l.job.want.priority != media.Start {
		return nil
	}
	j, r := l.job, q.runs.at(l.job.key)
	if r.worker == l.worker && r.plan == j.plan && l.worker.guest() && j.want.priority != media.Start {
		return nil
	}
	return j.plan
}

// fitsOneSlot reports whether a new lease has the time to run on one thread, which saves the cost of passing frames
// between cores. The segment should still be saved before it is asked for, or a player would think its line slow.
// That is moot once requests queue.
func (q *Queue) fitsOneSlot(now time.Time, l *lease) bool {
	j := l.job
	isAhead := j.want.unhurried(now) && q.runs.at(j.key).ahead
	hasTime := isAhead || q.waitsAnyway(&j.want)
	return hasTime && j.cost.Memory > 0 && l.width <= 1 && q.isQuickOnOneSlot(j, l.worker)
}

// waitsAnyway reports whether a viewer can afford a slower encode, and would gain as much from a shorter queue.
func (q *Queue) waitsAnyway(w *want) bool { return w.buffered && q.admission.Queueing() }

func (w *want) unhurried(now time.Time) bool {
	return w.priority == media.Lookahead && w.due.Sub(now) > media.SegmentLength
}

func (q *Queue) isQuickOnOneSlot(j *job, w *worker) bool {
	return j.parts > 1 && time.Duration(j.parts)*q.encodeTime(j, w, 1)+2*q.linger(w) <= slowestRun
}

// booking is the share of a worker's slots that its runs would take, with one more of some price.
func (w *worker) booking(more time.Duration) float64 {
	return w.factor * float64(w.booked+more) / float64(media.SegmentLength) / float64(w.report.Slots)
}

// sharingDecode lists the segments at some index that one decode makes along with a job's track.
// In the background that is every rung. A viewer never waits for another rung.
func (j *job) sharingDecode(index uint32) []media.Key {
	if j.want.priority.Background() {
		return slices.Collect(j.plan.InEachListedRung(j.key.At(index)))
	}
	return []media.Key{j.key.At(index)}
}

// unfinishedBefore is the job that still needs the decoder that a job would continue with, if there is one.
func (q *Queue) unfinishedBefore(j *job) *job {
	for _, key := range j.sharingDecode(j.key.Index - 1) {
		before := q.jobs[key]
		if before != nil && !before.isEncoded() {
			return before
		}
	}
	return nil
}

// gainsByWaiting reports whether a job is cheaper once the one before it is done. Audio has no lead-in, but
// several of its segments at once would each take a process, and leave no spare one for a start.
func (j *job) gainsByWaiting() bool {
	audioAhead := j.key.Rendition.Kind() == media.Audio && j.want.priority == media.Lookahead && j.cost.Memory > 0
	return audioAhead || j.cost.LeadIn > 0
}

// awaitsDecoder reports whether a job should wait until the segment before it is encoded.
func (q *Queue) awaitsDecoder(now time.Time, j *job) bool {
	if !j.gainsByWaiting() || j.want.priority == media.Start || j.want.spread {
		return false
	}
	before := q.unfinishedBefore(j)
	if before == nil || before.heap == &q.parked || before.want.tier() > j.want.tier() {
		return false
	}
	overdue := j.want.priority.Awaited() && now.After(j.want.due)
	switch {
	case j.want.priority.Background():
		return j.key.Index%backgroundRun != 0
	case overdue, before.want.due.After(j.want.due):
		return false
	case len(before.leases) == 0:
		return true
	}
	w := before.leases[0].worker
	inTurn := max(1, j.parts/max(1, w.report.Slots)) // a worker of one slot makes the parts one after the other
	return time.Duration(inTurn)*q.encodeTime(j, w, q.widthAlone(now, j, w)) <= slowestRun
}

// passDecoder wakes the jobs that have waited for one that is now encoded, or given up.
func (q *Queue) passDecoder(j *job) {
	if len(q.following) == 0 {
		return
	}
	for _, key := range j.sharingDecode(j.key.Index + 1) {
		next := q.jobs[key]
		if next != nil && next.heap == &q.following {
			q.enqueue(next)
		}
	}
}

// continueRun leases a job that is the next of a run, or has it wait for the run's worker. It reports false
// if the job should go wherever there is room.
func (q *Queue) continueRun(now time.Time, j *job) bool {
	r := q.runs.at(j.key)
	w, tier := q.runnerOf(j, r), j.want.tier()
	if w == nil || tier == media.Start || !j.fits(w, j.failedOn) || q.favourite(j) != nil {
		return false
	}
	hasRoom, video := q.room(w, tier) > 0, j.key.Rendition.Kind() == media.Video
	switch {
	case !video && !tier.Background(): // it is over too soon to need room
	case !video && !hasRoom: // only its open files are at stake
		return false
	case video && q.unfinishedBefore(j) != nil: // the decoder is still in use
		return false
	case tier.Background():
		if !q.keepsBackground(w) {
			return false
		}
	case video:
		other := q.betterWorker(now, j, r)
		if other != nil {
			w = other
		} else if !hasRoom {
			q.push(j, &w.line, j.want.due)
			return true
		}
	}
	q.grant(now, j, w, q.widthAlone(now, j, w))
	return true
}

// keepsBackground reports whether a worker can go on with a run of background work. It needs no room for
// that, since other such work may just have taken the slots of the run's last segment.
func (q *Queue) keepsBackground(w *worker) bool {
	forViewers := w.load[media.Start] + w.load[media.Playback]
	return forViewers < w.report.Slots && !w.report.Tight && !q.disks.NoRepair.Has(w.id)
}

// betterWorker is the one to which a run should move with a job, if there is one.
func (q *Queue) betterWorker(now time.Time, j *job, r run) *worker {
	w, wait := r.worker, q.waitForSlot(j, r.worker)
	late := now.Add(wait + q.encodeTime(j, w, 1)).After(j.want.due)
	worthMoving := late || j.cost.LeadIn == 0
	impatient := wait > 0 && worthMoving
	if !impatient && w.booking(0) <= overbooked {
		return nil
	}
	list, _ := q.shortlist(j, j.failedOn, false, make([]*worker, 0, candidates))
	other := q.emptiest(j, list)
	if other == nil {
		return nil
	}
	// Any gate of a large cluster has room. If all are busy, a move would only add a lead-in to their work.
	if q.extends(other) && other.load[media.Playback] >= other.report.Slots {
		return nil
	}
	if w.booking(0) > overbooked && other.booking(r.price) < min(w.booking(0)-bookingGap, w.booking(-r.price/2)) {
		return other
	}
	idle := q.room(other, media.Playback) >= j.parts+q.overcommit(other)
	leadIn := scale(j.cost.LeadIn, j.factor.value()) / time.Duration(j.parts)
	if impatient && idle && leadIn < wait {
		return other
	}
	return nil
}

// waitForSlot estimates how long a job would wait in a worker's line.
func (q *Queue) waitForSlot(j *job, w *worker) time.Duration {
	if q.room(w, media.Playback) > 0 {
		return 0
	}
	ahead := 1 // that must end for a slot to come free
	for _, other := range w.line {
		if other.next.Before(j.want.due) {
			ahead++
		}
	}
	return scale(q.price(j), w.factor*float64(ahead)/float64(w.report.Slots))
}

// offerAgain puts the first few jobs of a worker's line back among those that are dispatched.
func (q *Queue) offerAgain(w *worker, count int) {
	for range min(count, len(w.line)) {
		q.enqueue(w.line[0])
	}
}

// reviewLine lets the most urgent job of a worker's line move if it has become late, and all if the worker is unusable.
func (q *Queue) reviewLine(w *worker) {
	if w.usable {
		q.offerAgain(w, max(1, q.room(w, media.Playback)))
	} else {
		q.offerAgain(w, len(w.line))
	}
}
