package queue

// A run is paced by its viewer's requests. Each one moves it on by one segment, so at most one is made in vain when
// the viewer leaves. In a large cluster these are most of what the queue hears, and they open no job.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// awaitsRun reports whether a request for an unsaved segment can wait for an extension, with no job.
func (q *Queue) awaitsRun(a *inbox.Ask) bool {
	// It is restated every two seconds, so it has a job before it is pressing.
	hasTime := a.Waited < longestWait+slack && a.Buffer >= slack+a.Waited
	playsOn := a.WatchesLog && a.Need == wire.Segment && a.Start == wire.Continues
	if !hasTime || !playsOn || q.jobs[a.Key] != nil {
		return false
	}
	r := q.extendedTo(a.Key)
	if r == nil || r.worker.troubled {
		return false
	}
	r.awaited = !a.Again
	return true
}

// leaveToRun takes a request that can wait for an extension, and reports false for any other.
func (q *Queue) leaveToRun(now time.Time, a *inbox.Ask) bool {
	if a.Record != nil || !q.awaitsRun(a) {
		return false
	}
	if !a.Again {
		w, _ := q.classify(now, a)
		q.lookAhead(now, a, w, true)
	}
	return true
}

// stepRun takes a request that comes without facts, by repeating its run's last extension.
// It reports false if anything more must be decided.
func (q *Queue) stepRun(now time.Time, a inbox.Ask) bool {
	if a.Need != wire.Nothing && !q.awaitsRun(&a) {
		return false
	}
	if a.Again {
		return true
	}
	next := a.Key.At(a.Key.Index + 1)
	r := q.runs.reaching(next)
	if r == nil || !q.mayRepeat(r) || q.spreadDepth(&a) > 0 {
		return false
	}
	a.Facts = inbox.Facts{Plan: r.plan, Cost: r.terms.cost}
	w, _ := q.classify(now, &a)
	if w.haste != none {
		return false
	}
	q.runs.advance(r)
	q.sendExtension(now, r, want{priority: media.Lookahead, origin: a.From, due: w.due.Add(media.SegmentLength)}, true)
	q.admission.Watch(now, q.streamOf(&a, next))
	return true
}

// mayRepeat reports whether nothing speaks against a run's going on as it last did.
func (q *Queue) mayRepeat(r *run) bool {
	if r.terms.width == 0 || q.jobs[r.next] != nil || q.disks.Refusal != "" {
		return false
	}
	inTrouble := len(q.troubles) > 0 && q.troubles[fileOf(r.plan, r.next)] != nil
	return !inTrouble && r.worker.usable && q.extends(r.worker) && q.room(r.worker, media.Playback) > 0
}
