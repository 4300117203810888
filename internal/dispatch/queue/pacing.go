package queue

// A run is paced by its viewer's requests. Each one moves it on by one segment, so at most one is made in vain when
// the viewer leaves. In a large cluster these are most of what the queue hears, and they open no job.

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// needsJob reports whether a request for an unsaved segment can't be left to an extension.
func (q *Queue) needsJob(a *inbox.Ask) bool {
	return !a.MayAwaitRun() || !q.large() || q.jobs[a.Key] != nil
}

// awaitRun has a request wait for the extension that makes its segment. It gives nil if there is none that will do.
func (q *Queue) awaitRun(now time.Time, a *inbox.Ask) *run {
	if q.needsJob(a) {
		return nil
	}
	r := q.extendedTo(a.Key)
	if r == nil || slices.Contains(r.worker.troubled, a.Key) {
		return nil
	}
	r.awaited = r.next.Index == a.Key.Index+1
	due, pressing := q.dueAfter(a.Waited)
	if pressing { // it becomes due, and is leased again in case that was lost
		r.ends = now.Add(wire.ExtendedFor)
		again := wire.Extension{Span: wire.Span{First: a.Key, Count: 1}, Due: due - a.Waited, Width: max(1, r.terms.width), Origin: a.From}
		o := q.orders(r.worker)
		o.Extensions = append(o.Extensions, again)
	}
	return r
}

// leaveToRun takes a request that can wait for an extension, and reports false for any other.
func (q *Queue) leaveToRun(now time.Time, a *inbox.Ask) bool {
	if a.Record != nil || q.needsJob(a) {
		return false
	}
	w, _ := q.wantOf(now, a)
	if a.Waited < longestWait { // or else an extension may have failed already
		q.extend(now, inbox.Segment{Key: a.Key, Facts: a.Facts}, want{priority: media.Lookahead, origin: a.From, viewer: a.Viewer, due: w.due, buffered: w.buffered})
	}
	if q.awaitRun(now, a) == nil {
		return false
	}
	q.lookAhead(now, a, w, true)
	return true
}

// stepRun takes a request that comes without facts, by repeating its run's last extension.
// It reports false if anything more must be decided.
func (q *Queue) stepRun(now time.Time, a inbox.Ask) bool {
	next := a.Key.At(a.Key.Index + 1)
	if a.Need != wire.Nothing {
		awaited := q.awaitRun(now, &a)
		if awaited == nil || awaited.plan == nil {
			return false
		}
		if a.Waited >= longestWait { // or its booking would lapse
			a.Facts = awaited.facts()
			q.admission.Watch(now, q.streamOf(&a, next, false))
		}
		if a.Again {
			return true
		}
	}
	r := q.runs.reaching(next)
	if r == nil || !q.mayRepeat(r) || q.spreadDepth(&a) > 0 {
		return false
	}
	a.Facts = r.facts()
	w, _ := q.wantOf(now, &a)
	if w.urgency != notUrgent {
		return false
	}
	q.runs.advance(r)
	q.sendExtension(now, r, want{priority: media.Lookahead, origin: a.From, viewer: a.Viewer, due: w.due.Add(media.SegmentLength), buffered: w.buffered}, true)
	q.admission.Watch(now, q.streamOf(&a, next, false))
	return true
}

func (r *run) facts() inbox.Facts { return inbox.Facts{Plan: r.plan, Cost: r.terms.cost} }

// mayRepeat reports whether nothing speaks against a run's going on as it last did.
func (q *Queue) mayRepeat(r *run) bool {
	if r.terms.width == 0 || q.jobs[r.next] != nil || q.disks.Refusal != "" {
		return false
	}
	inTrouble := len(q.troubles) > 0 && q.troubles[troubleKeyOf(r.plan, r.next)] != nil
	return !inTrouble && r.worker.usable && q.extends(r.worker) && q.room(r.worker, media.Playback) > 0
}
