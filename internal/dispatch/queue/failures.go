package queue

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// When an encode fails, the fault may lie with the title's source, with the worker, or with neither for long. One
// failure can't tell which, so the job moves to another worker, and the outcome decides:
//   - If another worker succeeds, those that failed are to blame. They are kept from that title, and are taken out
//     of service ("benched") if that happens with several titles.
//   - If every attempt fails, the title is to blame. The segment fails for a while, and the title's background work
//     rests.
//   - A source that does not answer, or disks that take no copy, use up no attempts.

// fileOf stands for the file that a segment is made of, by the name of the first track that its plan lists.
// Faults lie in files, so the tracks of one share their troubles.
func fileOf(plan *media.Plan, key media.Key) media.TitleID {
	return cmp.Or(plan.Tracks()[0].ID, key.Title)
}

func (j *job) file() media.TitleID { return fileOf(j.plan, j.key) }

// troubleKey names what shares a trouble. Each form of a file has its own, since an encoder of its own makes it.
type troubleKey struct {
	file media.TitleID
	form media.Form
}

func troubleKeyOf(plan *media.Plan, key media.Key) troubleKey {
	return troubleKey{fileOf(plan, key), key.Rendition.Form()}
}

func (j *job) troubleKey() troubleKey { return troubleKeyOf(j.plan, j.key) }

func (k troubleKey) compare(other troubleKey) int {
	return cmp.Or(cmp.Compare(k.file, other.file), cmp.Compare(k.form, other.form))
}

// trouble is a title's file that lately gave no segment, here or there. It gets no background work for a time that
// doubles with each failure. Viewers may still ask, since a fault may lie in one part of the file, and any success
// ends the rest.
type trouble struct {
	source *media.Source // the trouble ends if it moves
	last   failure       // its until is the end of the rest
	rest   time.Duration
	failed map[media.Key]failure // segments that are not tried again for a while
	unfit  []*worker             // could not make what another could
	noted  time.Time
}

// deleted is the answer for a job whose title is gone.
var deleted = wire.Answer{Failure: wire.TitleDeleted}

type failure struct {
	answer wire.Answer
	until  time.Time
	// mayPass says that it breaks its title only if it lasts, which package renew decides.
	mayPass bool
}

func (q *Queue) troubleOf(now time.Time, j *job) *trouble {
	t := q.troubles[j.troubleKey()]
	if t == nil {
		t = &trouble{source: j.plan.Source, failed: map[media.Key]failure{}}
		q.troubles[j.troubleKey()] = t
	}
	t.noted = now
	return t
}

// failure says why a segment is not being tried, if it is not.
func (q *Queue) failure(now time.Time, key media.Key, plan *media.Plan, background bool) (a wire.Answer, failed bool) {
	t := q.troubles[troubleKeyOf(plan, key)]
	switch {
	case t == nil:
		return a, false
	case moved(t.source, plan):
		delete(q.troubles, troubleKeyOf(plan, key))
		return a, false
	case now.Before(t.failed[key].until):
		return t.failed[key].answer, true
	}
	a, resting := q.resting(now, key, plan)
	return a, resting && background
}

// moved reports whether an import or a reading has changed where or what a title's source is.
func moved(from *media.Source, now *media.Plan) bool {
	return from != nil && !from.SameRecord(now.Source)
}

// resting says why a segment's title gets no background work, if it gets none.
func (q *Queue) resting(now time.Time, key media.Key, plan *media.Plan) (a wire.Answer, resting bool) {
	if t := q.troubles[troubleKeyOf(plan, key)]; t != nil && now.Before(t.last.until) {
		return wire.Answer{Key: key, Failure: t.last.answer.Failure, Retry: true}, true
	}
	return a, false
}

// backOff rests a title. Failures that come during a rest are of the same fault, and don't lengthen it.
func (q *Queue) backOff(now time.Time, j *job, a wire.Answer, mayPass bool, least time.Duration) {
	t := q.troubleOf(now, j)
	t.last.answer, t.last.mayPass = a, mayPass
	if !now.Before(t.last.until) {
		t.rest = min(max(least, 2*t.rest), longestRest)
		t.last.until = now.Add(t.rest)
		if !j.key.Rendition.IsPrepared() { // the planner spaces its passes over a ladder by itself
			q.effects.Rests = append(q.effects.Rests, Rest{a.Key.Title, t.last.until})
		}
	}
}

// mended notes that a title has given a segment.
func (q *Queue) mended(id troubleKey) {
	if t := q.troubles[id]; t != nil {
		t.last, t.rest = failure{}, 0
	}
	delete(q.unreadable, id.file)
}

// Mended takes a member's word that the sources of some titles are sound again. Their segments may be tried at once.
func (q *Queue) Mended(titles map[media.TitleID]bool) {
	for id, t := range q.troubles {
		if titles[id.file.Base()] {
			clear(t.failed)
			q.mended(id)
		}
	}
}

// forgive forgets troubles that are old.
func (q *Queue) forgive(now time.Time) {
	if now.Sub(q.forgiven) < failedFor {
		return
	}
	q.forgiven = now
	maps.DeleteFunc(q.troubles, func(_ troubleKey, t *trouble) bool {
		maps.DeleteFunc(t.failed, func(_ media.Key, f failure) bool { return now.After(f.until) })
		return now.Sub(t.noted) > t.rest+longestRest
	})
}

const keepsFailing = "its encoder keeps failing: "

// A suspect is a worker that did not make a job's segment. If another then does, it is unfit for that title.
type suspect struct {
	worker   *worker
	began    time.Time // its lease
	reason   string    // what is said of it if this takes it out of service
	broke    bool      // its encoder crashed, hung or crawled, and did not blame the source
	mismatch bool      // it made bytes other than those recorded
}

// fail ends a lease that gave no segment. The job moves to another worker until its attempts run out.
// A source that is only unavailable uses up none: it is tried for as long as a viewer waits.
func (q *Queue) fail(now time.Time, l *lease, plan *media.Plan, f wire.Failure, mismatch bool) {
	j, w := l.job, l.worker
	q.release(l)
	if plan == nil {
		q.settle(j, deleted)
		return
	}
	if moved(j.plan.Source, plan) {
		j.plan, j.failedOn, j.suspects = plan, nil, nil
		q.enqueue(j)
		return
	}
	if f.Unavailable && q.passOn(j, w) {
		return
	}
	reachedFloor := f.NoCopies && j.want.priority == media.Prewarm // which is how prewarm ends
	if _, resting := q.resting(now, j.key, j.plan); !resting && !reachedFloor {
		q.alarm(w.id, j.key, f.Reason)
	}
	again := slices.Contains(j.failedOn, w)
	if !again {
		j.failedOn = append(j.failedOn, w)
	}
	if len(j.suspects) == 0 {
		j.firstFailed = now
	}
	// Wrong bytes from two workers may be either's. The next attempt is by one alone.
	sharedMismatch := l.shared && mismatch
	switch {
	case f.NoCopies, sharedMismatch:
	case w.guest(): // it may be the only one that can't read the source
		j.suspects = append(j.suspects, suspect{w, l.born, "it keeps failing where members succeed: " + f.Reason, !mismatch, mismatch})
	case !f.Unavailable:
		j.suspects = append(j.suspects, suspect{w, l.born, keepsFailing + f.Reason, f.Crashed, mismatch})
	}
	if w.guest() {
		q.turnToMembers(j)
		if j.guestFailed {
			q.enqueue(j)
			return
		}
	}
	q.retryOrGiveUp(now, l, f, again)
}

// passOn has another worker try a source that a member could not read, since that member alone may lack a mount or
// keys. It reports whether there is one to try. Until the last has failed, nothing is held against the title.
func (q *Queue) passOn(j *job, failed *worker) bool {
	if failed.guest() || slices.Contains(j.failedOn, failed) {
		return false
	}
	tried := append(slices.Clone(j.failedOn), failed)
	untried := func(w *worker) bool { return j.fits(w, tried) }
	if len(j.leases) > 0 || len(tried) >= attempts || !slices.ContainsFunc(q.workers, untried) {
		return false
	}
	j.failedOn = tried
	q.enqueue(j)
	return true
}

// retryOrGiveUp decides what becomes of the job of a lease that has failed. again says that its worker had failed
// it before.
func (q *Queue) retryOrGiveUp(now time.Time, l *lease, f wire.Failure, again bool) {
	j := l.job
	limit := attempts
	if f.Crashed { // one mishap can end the encoders of several nodes in turn
		limit *= 2
	}
	// A saved segment is not lost while a holder or the archive may come back.
	kept := j.expect != nil && q.mayComeBack(j.expect)
	// A lost segment that no disk will take is no better off for being encoded again at once.
	noRoomToRestore := f.NoCopies && j.want.priority == media.Restore
	passes := f.Unavailable || noRoomToRestore
	// A crash, as for want of memory, says nothing against the source.
	answer := wire.Answer{Key: j.key, Failure: f.Reason, Retry: passes || kept || f.Crashed}
	decoderCrashed := f.Crashed && j.plan.Source != nil
	mayPass := f.Unavailable || decoderCrashed
	if passes {
		q.backOff(now, j, answer, mayPass, 2*sourcePatience)
	}
	switch {
	case len(j.leases) > 0 || j.claimed:
	case passes && !j.want.priority.Awaited():
		q.settle(j, answer)
	case f.Unavailable:
		q.park(j, now.Add(2*turn))
	case len(j.suspects) >= limit && !l.born.Before(j.firstFailed): // attempts that overlap may share one mishap
		q.troubleOf(now, j).failed[j.key] = failure{answer, now.Add(failedFor), mayPass}
		q.effects.Counts.Failed++
		q.backOff(now, j, answer, mayPass, failedFor)
		q.settle(j, answer)
	case again:
		q.park(j, now.Add(turn))
	default:
		q.enqueue(j)
	}
}

// mayComeBack reports whether the archive, or a holder that is still a member, may yet give a saved segment.
func (q *Queue) mayComeBack(record *ledger.Record) bool {
	return record.Facts.Archived || slices.ContainsFunc(record.Holders, q.isMember)
}

// A capability is one encoder build with one kind of media. A worker may be broken for one and not for another, such as
// for video but not for audio.
type capability struct {
	build string
	kind  media.Kind
}

// build names the encoder that a worker needs for the job.
func (j *job) build() string { return j.plan.BuildFor(j.key.Rendition) }

func (j *job) capability() capability { return capability{j.build(), j.key.Rendition.Kind()} }

// blame keeps a title from the workers that failed where another succeeded. One title may be at fault itself, so
// a worker is taken out of service only if its encoder goes wrong on several, one after another: a single stall or
// crash hits every lease that it holds, and is one strike. The next tick moves its leases.
func (q *Queue) blame(now time.Time, j *job, winner *worker) {
	for _, l := range j.leases {
		if l.hedged && !l.stuck.IsZero() {
			s := suspect{worker: l.worker, began: l.born, reason: keepsFailing + "it hangs", broke: true}
			if l.hung.IsZero() {
				s.reason = "its work keeps falling behind: its cores may be busy, or its disk or links slow"
			}
			j.suspects = append(j.suspects, s)
		}
		if l.hedged && !l.waiting.IsZero() && l.worker.guest() {
			j.suspects = append(j.suspects, suspect{worker: l.worker, began: l.born, reason: "sources that members can read do not answer it", broke: true})
		}
	}
	for _, s := range j.suspects {
		w, id := s.worker, j.key.Title.Base()
		if w == winner {
			continue
		}
		t := q.troubleOf(now, j)
		t.unfit = append(slices.DeleteFunc(t.unfit, func(other *worker) bool { return other == w || other == winner }), w)
		newMishap := !s.began.Before(w.lastStruck)
		if s.broke && newMishap && !slices.Contains(w.strikes, id) {
			w.strikes, w.struckAt, w.lastStruck = append(w.strikes, id), j.capability(), now
		}
		switch {
		case s.mismatch && w.differed != "" && w.differed != id:
			w.benchedUntil, w.benchedFor = now.Add(longestRest), "its encoder made different bytes for "+j.key.String()
		case s.mismatch:
			w.differed = id
			continue
		case s.broke && len(w.strikes) >= attempts && !now.Before(w.benchedUntil):
			w.benchedUntil, w.benchedFor = now.Add(w.benchTime()), s.reason
			w.benchings++
		default:
			continue
		}
		q.assess(now, w)
		q.effects.Alarms = append(q.effects.Alarms, Alarm{w.id, j.key, "out of service: " + w.benchedFor, true})
	}
}

// benchTime is how long a worker that broke down is out of service. A guest that is set up wrongly never mends,
// and each try costs a viewer some time, so its time doubles.
func (w *worker) benchTime() time.Duration {
	const least = failedFor / attempts
	if !w.guest() {
		return least
	}
	return min(least<<min(w.benchings, 8), longestRest)
}

// whyUnserved is the answer for a job that no worker can take. That says nothing against its source, so it may be retried.
func (q *Queue) whyUnserved(now time.Time, j *job) wire.Answer {
	if q.disks.Refusal != "" {
		return wire.Answer{Key: j.key, Retry: true, Failure: q.disks.Refusal}
	}
	for _, w := range q.workers {
		if w.builds(j) || w.fault(now) != "" {
			return wire.Answer{Key: j.key, Retry: true, Failure: fmt.Sprintf("%s: %s", w.id, cmp.Or(w.fault(now), "it does not answer"))}
		}
	}
	return wire.Answer{Key: j.key, Retry: true, Failure: fmt.Sprintf("no node that is up has the encoder %q", j.build())}
}
