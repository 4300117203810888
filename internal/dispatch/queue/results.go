package queue

import (
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
)

// A worker that has stored two copies of a segment sends a claim. The segment is saved only once the ledger has
// accepted that. Each log entry costs every node a disk sync, so claims are collected in a Batch, which is proposed
// at once only if a viewer is waiting. A job keeps its lease until the ledger's verdict comes. So if an entry is
// lost, the worker simply claims again.

// Batch is the claims and moves of one log entry.
type Batch struct {
	Command ledger.Command
	at      time.Time
	pending [2][]pending // for each claim, and for each move

	byMembers []saved.Claim // of either kind
	told      int           // so many of those are late claims
	state     batchState
}

// Keys lists the segments of the claims, and then those of the moves.
func (b *Batch) Keys() []media.Key {
	keys := make([]media.Key, 0, len(b.Command.Claims)+len(b.Command.Moves))
	for _, c := range b.Command.Claims {
		keys = append(keys, c.Key)
	}
	for _, m := range b.Command.Moves {
		keys = append(keys, m.Key)
	}
	return keys
}

// KeysOfJobs is Keys, with a zero key for each claim of an extension. Committed needs no record of those.
func (b *Batch) KeysOfJobs() []media.Key {
	keys := b.Keys()
	for i, p := range b.pending[0] {
		if p.job == nil {
			keys[i] = media.Key{}
		}
	}
	return keys
}

type pending struct {
	job             *job // nil for a segment of an extension
	worker          *worker
	at              time.Time
	timing          wire.Timing
	price, slotTime time.Duration
}

// result takes a worker's claim or failure.
func (q *Queue) result(now time.Time, r *inbox.Result) {
	if r.GrantedBy() != q.authority.Lease {
		q.effects.Counts.Stale++ // its lease is adopted at the next report, and then it claims again
		return
	}
	j, w := q.jobs[r.Claim.Key], q.byID[r.From]
	if w == nil {
		return
	}
	var l *lease
	if j != nil {
		l = j.leaseOn(w)
	}
	switch {
	case l == nil && r.Extended:
		q.extensionResult(now, w, &r.Result)
	case l == nil:
	case r.Extended && !l.takenOver: // it is older than the lease
	case r.Failure != nil:
		q.fail(now, l, r.Plan, *r.Failure, false)
	case j.expect != nil && j.expect.Digest != r.Claim.Digest:
		q.effects.Counts.Mismatches++
		q.fail(now, l, j.plan, wire.Failure{
			Reason: fmt.Sprintf("a re-encode gave %s, but %s is recorded", r.Claim.Digest, j.expect.Digest),
		}, true)
	case !j.claimed:
		if j.capability() == w.struckAt {
			w.strikes, w.benchings = nil, 0
		}
		q.vacate(now, l)
		q.learn(now, j, w, r.Cost)
		q.claim(now, l, r.Result)
		q.passDecoder(j)
	}
}

func (q *Queue) claim(now time.Time, l *lease, r wire.Result) {
	j, c := l.job, r.Claim
	r.Timing.Queue = max(0, now.Sub(j.asked)-r.Timing.Encode-r.Timing.Copy)
	p := pending{job: j, worker: l.worker, at: now, timing: r.Timing, slotTime: r.SlotTime}
	p.price = j.plan.Price(j.key.Rendition, j.plan.Segment(j.key.Index))
	if l.shared {
		p.slotTime *= 2
	}
	if j.expect == nil {
		q.batch.Command.Claims = append(q.batch.Command.Claims, c)
		q.batch.pending[0] = append(q.batch.pending[0], p)
	} else {
		q.batch.Command.Moves = append(q.batch.Command.Moves, ledger.Move{Key: j.key, Digest: c.Digest, From: j.expect.Holders, Add: c.Receipts})
		q.batch.pending[1] = append(q.batch.pending[1], p)
	}
	j.claimed = true
	q.noteClaim(c, l.worker.guest() || l.guestHelps)
	if j.want.priority.Awaited() && j.want.due.Sub(now) < slack/2 {
		q.hurry = true
	}
}

// flush proposes the batch: at once if a viewer is waiting to watch, else when it has had time to fill.
func (q *Queue) flush(now time.Time) {
	if q.sendOldest() {
		q.effects.Wake = time.Microsecond // there may be more
		return
	}
	if q.mayGrow() {
		return
	}
	if len(q.batch.pending[0])+len(q.batch.pending[1]) == 0 {
		if q.probe && now.Sub(q.committed) >= 2*turn {
			q.propose(now)
		}
		q.hurry, q.probe = false, false
		return
	}
	gap := q.hurriedGap()
	if !q.hurry {
		gap = min(turn, 10*time.Millisecond+16*gap)
	} else if len(q.proposed) > 0 { // more entries would only slow a log that is slow already
		gap = min(turn, 5*gap)
	}
	if wait := gap - now.Sub(q.committed); wait > 0 {
		q.effects.Wake = wait
		return
	}
	q.propose(now)
}

func (q *Queue) propose(now time.Time) {
	batch := q.batch
	batch.at = now
	q.proposed = append(q.proposed, &batch)
	q.sendOldest()
	q.batch, q.hurry, q.probe, q.committed = Batch{}, false, false, now
	expected := len(batch.Command.Claims) * 5 / 4
	q.batch.Command.Claims, q.batch.pending[0] = make([]ledger.Claim, 0, expected), make([]pending, 0, expected)
}

// Committed takes the ledger's verdicts on a batch, or nil if its fate is unknown, and then its facts for the
// batch's KeysOfJobs.
func (q *Queue) Committed(now time.Time, b *Batch, result *ledger.Result, after []inbox.Segment) {
	if result != nil && result.Refused == ledger.Unmet {
		b.state = refused
		return
	}
	q.proposed = slices.DeleteFunc(q.proposed, func(other *Batch) bool { return other == b })
	q.forgetClaimsOf(b)
	var verdicts [2][]ledger.Verdict
	if result != nil {
		verdicts = [2][]ledger.Verdict{result.Claims, result.Moves}
	}
	for kind, all := range b.pending {
		for i, p := range all {
			if p.job == nil {
				p.job = q.endExtensionClaim(b.Command.Claims[i].Key)
			}
			if p.job == nil && i < len(verdicts[kind]) {
				q.judgeExtension(now, p, verdicts[kind][i], &b.Command.Claims[i])
			}
			if p.job == nil || q.jobs[p.job.key] != p.job {
				continue
			}
			p.job.claimed = false
			if i < len(verdicts[kind]) {
				record := after[kind*len(b.pending[0])+i].Record
				if record == nil && kind == 0 {
					record = recordOf(&b.Command.Claims[i], verdicts[kind][i])
				}
				q.judge(now, p, verdicts[kind][i], record)
			} else {
				q.enqueue(p.job) // if it still has its lease, the worker claims again
			}
		}
	}
}

func (q *Queue) judge(now time.Time, p pending, verdict ledger.Verdict, record *ledger.Record) {
	j := p.job
	switch {
	case verdict == ledger.Accepted && j.expect == nil:
		q.effects.Counts.addSaved(j.key, j.began, p)
	case verdict == ledger.Accepted:
		q.effects.Counts.Rebuilt++
	case verdict == ledger.Conflict && record == nil && j.leaseOn(p.worker) != nil: // it was pruned, and has only its hash
		q.effects.Counts.Mismatches++
		q.fail(now, j.leaseOn(p.worker), j.plan, wire.Failure{Reason: "a re-encode gave other bytes than those recorded"}, true)
		return
	case verdict == ledger.Conflict:
		q.conflict(p.worker, j.key)
	case verdict == ledger.Duplicate, verdict == ledger.Moved:
	case verdict == ledger.Unknown:
		q.settle(j, deleted)
		return
	default:
		if l := j.leaseOn(p.worker); l != nil {
			q.release(l)
		}
		q.enqueue(j)
		return
	}
	q.mended(j.troubleKey())
	if verdict == ledger.Accepted {
		q.blame(now, j, p.worker)
	}
	if record == nil { // its waiters ask again
		q.remove(j)
		return
	}
	q.settleSaved(now, p, record)
}

func (q *Queue) settleSaved(now time.Time, p pending, record *ledger.Record) {
	q.made.Put(now, p.job.key, &made{now, record})
	p.timing.Commit = now.Sub(p.at)
	q.noteFreedLane(now, p.job)
	q.settle(p.job, wire.Answer{Record: *record, Timing: p.timing})
}

func (q *Queue) conflict(w *worker, key media.Key) {
	q.effects.Counts.Mismatches++
	q.alarm(w.id, key, "its bytes differ from those recorded first")
}

func (c *Counts) addSaved(key media.Key, began wire.Class, p pending) {
	c.Saved++
	if key.Rendition.Kind() == media.Video {
		c.SavedVideo++
	}
	c.Price[began] += p.price
	c.SlotTime[began] += p.slotTime
}

// made is a segment that was recorded lately.
type made struct {
	at     time.Time
	record *ledger.Record
}

// Pruned has the queue forget that it has lately had some segments saved, or it would answer with their old records.
func (q *Queue) Pruned(keys []media.Key) {
	for _, key := range keys {
		q.made.Delete(key)
	}
}

// age is at least how long ago a saved segment was recorded.
func (q *Queue) age(now time.Time, key media.Key) time.Duration {
	if m, ok := q.made.Get(now, key); ok {
		return now.Sub(m.at)
	}
	return min(fading.Memory, now.Sub(q.born))
}
