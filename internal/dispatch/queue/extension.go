package queue

// A job costs the queue a place in its heaps, a lease, an acknowledgement and a release. One queue can't afford
// that for every segment of 100,000 viewers, and most segments need no decision: they continue a run.
//
// So in a large cluster lookahead extends its run's lease. The worker's gate ranks it by its deadline, and its claim
// goes straight into the batch. The queue remembers only how many of the run's last segments were leased so. A
// viewer who waits for such a segment is answered by its origin, from the log.
//
// An extension is neither acknowledged nor hedged. A request that starts
// playback, has waited long or has little buffer left opens a job, which takes the work over where it stands.
//
// A small cluster has a job for every segment, so that the queue can move work to any slot that comes free.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// gateBacklog is how many parts of viewers' runs may wait at a gate for each of its slots, in a large cluster.
const gateBacklog = 8

// extensionTerms are what a run keeps of its last extension, so that it can repeat that.
type extensionTerms struct {
	cost    encode.Cost
	width   int // 0 if there was none
	oneSlot bool
}

func (q *Queue) large() bool { return q.slots >= q.policy.LargeFrom }

// extends reports whether a worker's runs are leased by extensions.
func (q *Queue) extends(w *worker) bool { return w.report.TakesExtensions && q.large() }

// backlog is how many more parts of a tier may wait at a worker's gate, since it ranks its own runs.
func (q *Queue) backlog(w *worker, tier media.Priority) int {
	if tier != media.Playback || !q.extends(w) {
		return 0
	}
	return gateBacklog * w.report.Slots
}

// wishAhead is wish for lookahead.
func (q *Queue) wishAhead(now time.Time, s inbox.Segment, w want) {
	plain := w.priority == media.Lookahead && w.urgency == notUrgent && !w.spread
	if plain && s.Plan != nil && q.large() && q.jobs[s.Key] == nil && q.extend(now, s, w) {
		return
	}
	q.wish(now, s, w)
}

// extend leases a segment to its run's worker, and reports false if it needs a job.
func (q *Queue) extend(now time.Time, s inbox.Segment, w want) bool {
	r := q.runs.at(s.Key)
	passed := q.extendedTo(s.Key)
	if passed != nil {
		if passed.viewer != w.viewer {
			passed.viewer = 0
		}
		return true
	}
	if _, isClaimed := q.extensionClaims[s.Key]; isClaimed {
		return true
	}
	j := q.draftJob(s.Key, s.Facts) // only to price and place the segment
	j.want = w
	justMade := r.worker == nil && q.record(now, s.Key, s.Facts) != nil
	if justMade || q.disks.Refusal != "" || q.troubles[j.troubleKey()] != nil {
		return false
	}
	before := q.unfinishedBefore(&j)
	runner := q.extensionWorker(now, &j, r, before)
	if runner == nil {
		return false
	}
	terms := extensionTerms{cost: s.Cost, width: q.widthAlone(now, &j, runner)}
	terms.oneSlot = terms.width == 1 && runner == r.worker && q.isQuickOnOneSlot(&j, runner)
	if q.encodeTime(&j, runner, terms.width) > slowestRun {
		return false
	}

	q.extendRun(now, &j, runner)
	if j.run == nil {
		return false
	}
	j.run.terms, j.run.awaited = terms, r.awaited || before != nil
	if runner == r.worker {
		j.run.extended = r.extended
	}
	hasPlan := runner == r.worker && j.plan == r.plan
	q.sendExtension(now, j.run, w, hasPlan)
	if runner != r.worker { // these terms were for a segment with a lead-in
		j.run.terms.width = 0
	}
	return true
}

// extensionWorker is the one that should begin or continue a run, or nil if a job must find one.
func (q *Queue) extensionWorker(now time.Time, j *job, r run, before *job) *worker {
	w := q.runnerOf(j, r)
	begins := w == nil || !j.fits(w, nil)
	if begins && before != nil { // that one's worker will have the decoder
		return nil
	}
	if begins {
		list, _ := q.shortlist(j, nil, false, make([]*worker, 0, candidates))
		w = q.emptiest(j, list)
	}
	if w == nil || !q.extends(w) {
		return nil
	}
	if begins || j.key.Rendition.Kind() != media.Video {
		return w
	}
	afterStart := before != nil && before.want.priority == media.Start // its last part may be made anywhere
	if afterStart || q.room(w, media.Playback) <= 0 {
		return nil
	}
	other := q.betterWorker(now, j, r)
	if other != nil && q.extends(other) {
		return other
	}
	return w
}

// sendExtension leases the segment that a run has just been moved past.
func (q *Queue) sendExtension(now time.Time, r *run, w want, hasPlan bool) {
	key := r.next.At(r.next.Index - 1)
	e := wire.Extension{Span: wire.Span{First: key, Count: 1}, Due: w.due.Sub(now), Width: r.terms.width, Origin: w.origin}
	isAhead := !r.awaited && w.unhurried(now)
	hasTime := isAhead || q.waitsAnyway(&w)
	e.OneSlot = r.terms.oneSlot && hasTime
	if !hasPlan {
		e.Plan = r.plan
	}
	r.extended++
	q.effects.Counts.Extended++
	r.ends, r.viewer, r.awaited = now.Add(wire.ExtendedFor), w.viewer, false
	r.worker.hasRuns = true
	q.effects.Missed = append(q.effects.Missed, key)

	o := q.orders(r.worker)
	last := len(o.Extensions) - 1
	if last >= 0 && o.Extensions[last].Span.Next() == e.Span.First && e.Plan == nil {
		o.Extensions[last].Span.Count++
		return
	}
	o.Extensions = append(o.Extensions, e)
}

// extendedTo gives the run of a usable worker that has lately been extended to a segment, or nil.
func (q *Queue) extendedTo(key media.Key) *run {
	if !q.large() {
		return nil
	}
	return q.runs.find(key.At(key.Index+1), wire.MaxLookahead, func(r *run) bool {
		return r.next.Index-key.Index <= r.extended && r.worker.usable
	})
}

// takeOver leases a new job to the worker that is making its segment already, if one is.
func (q *Queue) takeOver(now time.Time, j *job) bool {
	r := q.extendedTo(j.key)
	if r == nil || j.expect != nil || !j.fits(r.worker, j.failedOn) {
		return false
	}
	q.add(now, &lease{job: j, worker: r.worker, takenOver: true}, q.widthAlone(now, j, r.worker))
	return true
}

// hearRuns takes what a report says of extensions: the slots that they ask for, and those of earlier epochs.
func (q *Queue) hearRuns(now time.Time, w *worker, r *wire.Report) {
	q.countExtended(w, r.Extended)
	if len(r.Runs) == 0 || w.fault(now) != "" {
		return
	}
	w.hasRuns, q.orders(w).AdoptsRuns = true, true
	for _, held := range r.Runs {
		next := held.Span.Next()
		if q.runs.reaching(next) != nil {
			continue
		}
		adopted := &run{next: next, worker: w, ends: now.Add(runIdle), extended: held.Span.Count}
		if next.Rendition.Kind() == media.Video {
			adopted.price = held.Price
		}
		w.booked += adopted.price
		q.runs.begin(now, adopted)
	}
}

// countExtended sets the part of a worker's load that its extensions make.
func (q *Queue) countExtended(w *worker, slots int) {
	w.load[media.Playback] += slots - w.extended
	q.load[media.Playback] += slots - w.extended
	w.extended = slots
}

// extensionResult takes the result of a segment on which its worker has no job's lease.
func (q *Queue) extensionResult(now time.Time, w *worker, r *wire.Result) {
	if !w.hasRuns || w.fault(now) != "" {
		return
	}
	if r.Failure != nil { // the job that follows may then go anywhere
		failed := q.extendedTo(r.Claim.Key)
		if failed != nil && failed.worker == w {
			q.runs.end(failed)
		}
		return
	}
	if _, isClaimed := q.extensionClaims[r.Claim.Key]; isClaimed {
		return
	}
	q.extensionClaims[r.Claim.Key] = nil
	q.noteClaim(r.Claim, w.guest())
	q.batch.Command.Claims = append(q.batch.Command.Claims, r.Claim)
	q.batch.pending[0] = append(q.batch.pending[0], pending{worker: w, at: now, timing: r.Timing, price: r.Price, slotTime: r.SlotTime})
}

// awaitExtensionClaim has a new job wait for the verdict on its segment, if an extension has claimed that already.
// Otherwise a log that is behind would get each claim twice, and fall further behind.
func (q *Queue) awaitExtensionClaim(j *job) bool {
	if _, isClaimed := q.extensionClaims[j.key]; !isClaimed || j.expect != nil {
		return false
	}
	q.extensionClaims[j.key], j.claimed = j, true
	q.hurry = q.hurry || j.want.priority == media.Start
	return true
}

// endExtensionClaim gives the job that has waited for it, if any.
func (q *Queue) endExtensionClaim(key media.Key) *job {
	j := q.extensionClaims[key]
	delete(q.extensionClaims, key)
	if j != q.jobs[key] {
		return nil
	}
	return j
}

// judgeExtension takes the ledger's verdict on a claim that no job waits for. One may have been leased meanwhile.
func (q *Queue) judgeExtension(now time.Time, p pending, verdict ledger.Verdict, c *ledger.Claim) {
	if verdict == ledger.Conflict {
		q.conflict(p.worker, c.Key)
	}
	if verdict != ledger.Accepted {
		return
	}
	q.effects.Counts.addSaved(c.Key, wire.Lookahead, p)
	p.job = q.jobs[c.Key]
	switch record := recordOf(c, verdict); {
	case record == nil: // a job learns the holders when its worker claims again
	case p.job != nil && p.job.expect == nil:
		q.settleSaved(now, p, record)
	case !q.authority.IsFirst(): // a deputy's own ledger has yet to show it
		q.made.Put(now, c.Key, &made{now, record})
	}
}
