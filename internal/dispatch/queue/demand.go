package queue

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// This file turns what origins ask for into jobs. A request for an unsaved segment opens that segment's job or
// joins it. Any request, even for a saved segment, also wishes for the segment after it, which is called lookahead.

// ask handles one ask from an origin.
func (q *Queue) ask(now time.Time, a *inbox.Ask) {
	q.checkGuess(now, a)
	q.followSwitch(now, a)
	q.answerWithLateClaim(a)
	if q.admission.Advises() {
		q.timeDownload(now, a)
	}
	switch {
	case a.Unread:
		if !q.stepRun(now, *a) {
			q.effects.Unread = append(q.effects.Unread, a)
		}
	case a.Left:
		q.leave(now, a.From, a.Key)
	case a.In > 0 && a.Start == wire.Probes:
		q.admission.Opens(now, q.streamOf(a, a.Key, true))
	case a.In > 0:
		q.admission.Near(now, q.streamOf(a, a.Key, a.Start != wire.Continues), a.Sure)
		q.earned.Put(now, earnerOf(a), struct{}{})
	case a.Need == wire.Nothing:
		w, playsOn := q.wantOf(now, a)
		q.lookAhead(now, a, w, playsOn)
	case q.leaveToRun(now, a):
	default:
		q.request(now, a)
	}
}

// request answers an origin now if it can, and otherwise makes it wait for the segment's job.
func (q *Queue) request(now time.Time, a *inbox.Ask) {
	j, answer, ok := q.jobFor(now, a)
	if ok {
		q.answer(a.From, answer)
		if a.Need == wire.Segment && !a.Again && answer.Failure == "" {
			a.Need = wire.Nothing
			q.ask(now, a)
		}
		return
	}
	known := slices.Contains(j.waiters, a.From)
	if !known {
		j.waiters = append(j.waiters, a.From)
	}
	first := !j.request.live(now)
	switch {
	case a.Need == wire.RebuildLater:
		j.background = j.background.merge(now, want{priority: media.Restore, due: now})
		q.rank(now, j)
	case a.Again && known && !first && !j.request.unbooked:
		j.request.until = now.Add(waitedFor)
		due, pressing := q.dueAfter(now.Sub(j.requested))
		if j.request.newcomer && a.Viewer == 0 { // it may be a crawler's, and its origin refuses it in time
			pressing = now.Sub(j.requested) >= longestWait
			due = longestWait + slack
		}
		if pressing && a.Start != wire.Probes {
			j.request.due = minTime(j.request.due, maxTime(j.requested, j.request.notBefore()).Add(due))
		}
		q.rank(now, j)
		q.noteOpen(now, a)
		q.watchOn(now, a, j)
	default:
		w, playsOn := q.wantOf(now, a)
		if a.Waited >= longestWait {
			w.due = minTime(w.due, maxTime(now, w.notBefore()))
		}
		j.request = j.request.merge(now, w)
		if first {
			j.requested = now
		}
		q.noteOpen(now, a)
		if a.Viewer == 0 && a.Key.Rendition.Kind() == media.Video {
			firstAndOnly, restatesTheOnly := first && a.Requests <= 1, j.alone && a.Again
			onlyRequest, trustedStart := firstAndOnly || restatesTheOnly, !w.by.IsZero() && playsOn
			j.alone = onlyRequest && a.Start != wire.Starts && !trustedStart
			if first {
				j.behind = time.Time{}
				q.lineUp(now, j)
			}
		} else {
			j.alone = false
		}
		q.rank(now, j)
		q.lookAhead(now, a, w, playsOn)
		q.unbookLanes(now, a)
	}
	if a.Again {
		q.tellState(now, a, j)
	}
}

// unbookLanes leaves one booking at most for the consecutive requests of a client without a ticket. They come in any
// order, and each would otherwise book a viewer of its own for the segment after it.
func (q *Queue) unbookLanes(now time.Time, a *inbox.Ask) {
	if a.Viewer != 0 || a.Key.Rendition.Kind() != media.Video {
		return
	}
	isOpen := func(index uint32) bool {
		j := q.awaited(now, a.Key.At(index))
		return j != nil && j.request.viewer == 0
	}
	next := a.Key.Index + 1
	if isOpen(next) || isOpen(next+1) {
		q.admission.Leave(a.Key.At(next))
	}
	for back := range min(a.Key.Index, ticketlessGap) {
		if isOpen(a.Key.Index - back - 1) {
			q.admission.Leave(a.Key.At(a.Key.Index - back))
		}
	}
}

// jobFor finds or opens the job that an ask must wait for, unless there is an answer already.
func (q *Queue) jobFor(now time.Time, a *inbox.Ask) (j *job, answer wire.Answer, answered bool) {
	j = q.jobs[a.Key]
	// A job that replaces lost copies does not hold up an origin that has yet to try the recorded holders.
	recordWillDo := j != nil && j.expect != nil && a.Need == wire.Segment
	if j != nil && !recordWillDo {
		return j, answer, false
	}
	record := q.record(now, a.Key, a.Facts)
	holdersFailed := record != nil && a.Need != wire.Segment && slices.Equal(record.Holders, a.Holders)
	if record != nil && !holdersFailed {
		return nil, wire.Answer{Key: a.Key, Record: *record, Warm: !a.Again && a.Record != nil, Age: q.age(now, a.Key)}, true
	}
	if j != nil {
		return j, answer, false
	}
	if failure, failed := q.failure(now, a.Key, a.Plan, a.Need == wire.RebuildLater); failed {
		return nil, failure, true
	}
	j = q.newJob(a.Key, a.Facts)
	j.expect = record
	if record == nil && a.Start != wire.Probes {
		q.effects.Missed = append(q.effects.Missed, a.Key)
	}
	return j, answer, false
}

// record is a segment's, which this queue may have had saved since the ledger was read. A deputy's ledger may also lag.
func (q *Queue) record(now time.Time, key media.Key, f inbox.Facts) *ledger.Record {
	m, ok := q.made.Get(now, key)
	if !ok {
		return f.Record
	}
	if f.Record != nil && m.at.Before(f.Read) {
		return f.Record
	}
	return m.record
}

// lookAhead wishes for the segments after a request's, and books its viewer with admission. w is the want of the
// request itself. Many who start never play on, so unless playsOn is set the viewer is booked at no price, and its
// lookahead ranks last while it still waits for this segment.
func (q *Queue) lookAhead(now time.Time, a *inbox.Ask, w want, playsOn bool) {
	ahead := want{priority: media.Lookahead, origin: w.origin, due: w.due, until: now.Add(soon), urgency: w.urgency}
	ahead.viewer, ahead.buffered = a.Viewer, w.buffered
	depth, kind := q.policy.Lookahead, a.Key.Rendition.Kind()
	if !playsOn && a.Need != wire.Nothing {
		ahead.due, ahead.unproven = now.Add(speculative), true
	} else if kind != media.Video {
		ahead.due = now
	}
	if kind == media.Audio {
		depth *= q.audioDepth(a)
	}
	if kind == media.Video && q.waitsForEachSegment(a, w) {
		depth = 0
	}
	further := q.spreadDepth(a)
	for n := range min(depth+further, wire.MaxLookahead) {
		ahead.spread = further > 0
		ahead.due = ahead.due.Add(scale(media.SegmentLength, 1/(1+a.Faster)))
		if key := a.Key.At(a.Key.Index + uint32(n) + 1); a.Ahead&(1<<n) != 0 && a.Plan.Has(key) {
			next := ahead
			if n == 0 && kind == media.Audio && w.priority == media.Start { // it is asked for before the video comes, which would suspend it
				next.priority, next.due = w.priority, w.due
			}
			q.wishAhead(now, inbox.Segment{Key: key, Facts: a.Next}, next)
		}
		ahead.urgency = notUrgent
	}
	needsNext := a.Ahead&1 != 0 || a.Need == wire.Rebuild
	if needsNext && kind == media.Video { // audio is booked with its video
		stream := q.streamOf(a, a.Key.At(a.Key.Index+1), !w.by.IsZero())
		stream.Seeks = w.seeks
		if !playsOn || w.extraLane {
			stream.Price, stream.Least = 0, 0
		}
		q.admission.Watch(now, stream)
	}
}

// waitsForEachSegment reports whether a viewer gains nothing by lookahead. On a full cluster one with a buffer waits
// for every segment in any case, and what is made ahead of it is wasted whenever it seeks, switches or leaves. A large
// cluster can't do without, since its runs are leased as lookahead.
func (q *Queue) waitsForEachSegment(a *inbox.Ask, w want) bool {
	return a.Need == wire.Segment && a.Faster == 0 && q.waitsAnyway(&w) && q.admission.Tightness() > 0 && !q.large()
}

// spreadDepth is how many more segments are made ahead of a client that fetches faster than it could watch, as a
// download does. It gets more the further it has run ahead, but only slots that nobody else wants. Each of those
// encodes must decode from a keyframe, so a busy cluster's idle moments are left alone.
func (q *Queue) spreadDepth(a *inbox.Ask) int {
	if !a.Eager || a.Key.Rendition.Kind() != media.Video || !q.admission.Quiet() {
		return 0
	}
	if q.idleSlots() <= 0 {
		return 0
	}
	return min(q.slots, max(0, int((sureBuffer(a)-soon)/(2*media.SegmentLength))))
}

// idleSlots counts those that no viewer's work has or waits for.
func (q *Queue) idleSlots() int {
	return q.slots - q.load[media.Start] - q.load[media.Playback] - len(q.waiting[media.Playback])
}

// streamOf describes to admission an ask's viewer, on its way to an unsaved segment.
func (q *Queue) streamOf(a *inbox.Ask, unsaved media.Key, starts bool) admission.Stream {
	s := admission.Stream{Key: unsaved, In: a.In, Viewer: a.Viewer, Price: q.segmentPrice(a.Key, a.Facts), Stock: a.Stock}
	s.Least, s.Buffer, s.Lost = s.Price, a.Buffer, a.Need == wire.Rebuild
	s.Holds, s.Faster = a.Buffer+media.SegmentLength, a.Faster
	if a.Viewer == 0 {
		s.Holds += time.Duration(a.Neared) * media.SegmentLength
	}
	if a.Need != wire.Rebuild { // or else what the ledger calls saved may be lost too
		s.Saved = a.SavedShare
	}
	if a.Viewer == 0 { // such viewers are hardly ranked by their buffers, so some run dry well before the rest
		s.Buffer /= 2
	}
	bookLostPrepared(&s, a)
	// A viewer who finds its segment made, and is in no hurry, holds all that it wants.
	content := a.Need == wire.Nothing && !a.Eager
	// Many who start never play on, so admission counts their empty buffers only while they wait.
	s.Starts = starts
	if content || s.Starts {
		s.Buffer = admission.AmpleBuffer
	}
	if own := a.Plan.Track(a.Key.Rendition); own.Rendition.Kind() == media.Video && own.Price > 0 {
		s.Plan = a.Plan
		s.Least = scale(s.Price, min(1, float64(a.Plan.CheapestIn(own.Rendition.Form()).Price)/float64(own.Price)))
	}
	return s
}

// watchOn keeps a viewer counted while it waits for a segment.
func (q *Queue) watchOn(now time.Time, a *inbox.Ask, j *job) {
	next := j.key.At(j.key.Index + 1)
	watches := a.Viewer != 0 || j.want.believed(now)
	needsNext := a.Ahead&1 != 0 || a.Need == wire.Rebuild
	if watches && needsNext && j.want.by.IsZero() && j.key.Rendition.Kind() == media.Video {
		stream := q.streamOf(a, next, false)
		isOneOfMany := j.request.inLanes || !j.behind.IsZero()
		if a.Viewer == 0 && isOneOfMany { // it may be one of a download's many, which would each stay booked through a rest
			stream.Holds = 0
		}
		q.admission.Watch(now, stream)
	}
}

// leave withdraws an origin's requests for a segment. If they were the last, the job is kept only for
// as long again as it was waited for: enough for a player that timed out, and little for one that scrubs.
func (q *Queue) leave(now time.Time, origin member.ID, key media.Key) {
	j := q.jobs[key]
	if j == nil || !slices.Contains(j.waiters, origin) {
		return
	}
	j.waiters = slices.DeleteFunc(j.waiters, func(id member.ID) bool { return id == origin })
	if len(j.waiters) > 0 {
		return
	}
	if !j.request.live(now) { // only repair waited, and its job keeps its rank
		return
	}
	q.refundSeek(now, &j.request)
	j.request = want{}
	j.ahead = want{priority: media.Lookahead, origin: origin, due: now.Add(speculative), until: now.Add(min(now.Sub(j.asked), waitedFor))}
	q.rank(now, j)
	q.admission.Leave(key.At(key.Index + 1))
	if next := q.jobs[key.At(key.Index+1)]; next != nil {
		next.ahead = want{}
		q.rank(now, next)
	}
}

// wish asks for a segment that nobody waits for, and returns its job, if it has one.
func (q *Queue) wish(now time.Time, s inbox.Segment, w want) *job {
	j := q.jobs[s.Key]
	if j == nil {
		if s.Plan == nil || q.record(now, s.Key, s.Facts) != nil {
			return nil
		}
		if w.priority.Background() && q.extendedTo(s.Key) != nil {
			return nil
		}
		if _, failed := q.failure(now, s.Key, s.Plan, w.priority.Background()); failed {
			return nil
		}
		j = q.newJob(s.Key, s.Facts)
		if !w.priority.Background() {
			q.effects.Missed = append(q.effects.Missed, s.Key)
		}
	}
	switch {
	case w.priority.Background():
		j.background = j.background.merge(now, w)
	case w.priority.Awaited():
		j.request = j.request.merge(now, w)
	default:
		j.ahead = j.ahead.merge(now, w)
	}
	q.rank(now, j)
	return j
}

// newJob adds the job of a segment. It is queued once it is ranked.
func (q *Queue) newJob(key media.Key, f inbox.Facts) *job {
	q.serial++
	j := new(q.draftJob(key, f))
	j.order = q.serial
	if t := q.troubles[j.troubleKey()]; t != nil {
		j.failedOn = slices.Clone(t.unfit)
	}
	q.jobs[key] = j
	return j
}

func (q *Queue) draftJob(key media.Key, f inbox.Facts) job {
	return job{key: key, plan: f.Plan, parts: f.Plan.Parts(key), cost: q.costOf(key, f), factor: q.factorOf(trackOf(f.Plan, key))}
}

// Prewarm queues work of the priority Pinned or Prewarm, most valuable first.
func (q *Queue) Prewarm(now time.Time, priority media.Priority, segments []inbox.Segment) {
	for _, s := range segments {
		q.wish(now, s, want{priority: priority, due: now})
	}
}

// PrewarmRoom is how many more segments of a priority Prewarm should be given. Only a fraction of a
// second's work is queued, so that a change in popularity shows at once, and none while the queue lags.
func (q *Queue) PrewarmRoom(priority media.Priority) int {
	if q.disks.Refusal != "" || q.admission.Load.Lag > turn {
		return 0
	}
	return max(0, 4+q.slots/8-q.queued[priority])
}

// settle answers a job's waiters and forgets it.
func (q *Queue) settle(j *job, a wire.Answer) {
	a.Key = j.key
	for _, origin := range j.waiters {
		answers := q.answersWithin(origin, q.answerWait(j))
		answers.Answers = append(answers.Answers, a)
	}
	q.remove(j)
}
