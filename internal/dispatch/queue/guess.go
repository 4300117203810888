package queue

// A player asks for its first segment two to four round trips after it was admitted, and often changes rung for the
// second. Origins guess both segments, and a cluster with slots to spare begins each as a start. A guess is not
// booked, and has no lookahead. One that proves wrong gives way if its slots are needed, and is saved only if there
// is time for that.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// takeGuess begins a guessed segment, in place of the viewer's last.
func (q *Queue) takeGuess(now time.Time, g inbox.Guess) {
	start := want{priority: media.Start, origin: g.From, due: now.Add(-soon), until: now.Add(waitedFor)}
	isVideo := g.Key.Rendition.Kind() == media.Video
	if isVideo {
		q.dropGuess(now, g.Viewer)
		start.due, start.by, start.urgency = now, now.Add(wire.AnswerWithin), coldStart
	}
	lacksSlots := isVideo && q.idleSlots()-media.MaxWidth*len(q.waiting[media.Start]) < (q.slots+1)/2
	if lacksSlots || !q.admission.Quiet() {
		return
	}
	j := q.wish(now, g.Segment, start)
	if j == nil {
		return
	}
	if len(j.waiters) == 0 {
		j.requested = now
	}
	if isVideo {
		q.guessed.Put(now, g.Viewer, g.Key)
	}
}

// checkGuess holds a viewer's request against the last guess for it. A request for the segment
// before settles nothing: some players fetch that first when they resume.
func (q *Queue) checkGuess(now time.Time, a *inbox.Ask) {
	isNewRequest := a.Viewer != 0 && a.In == 0 && !a.Again && a.Key.Rendition.Kind() == media.Video
	if !isNewRequest {
		return
	}
	key, found := q.guessed.Get(now, a.Viewer)
	switch {
	case !found, a.Key.Index+1 == key.Index:
	case a.Key == key:
		q.guessed.Delete(a.Viewer)
	default:
		q.dropGuess(now, a.Viewer)
	}
}

// dropGuess takes the rank of a start from a viewer's guessed segment, unless somebody has asked for it meanwhile.
func (q *Queue) dropGuess(now time.Time, viewer wire.ViewerID) {
	key, _ := q.guessed.Get(now, viewer)
	q.guessed.Delete(viewer)
	j := q.jobs[key]
	if j == nil || len(j.waiters) > 0 {
		return
	}
	roomForAnother := q.idleSlots() >= j.parts*media.MaxWidth
	if roomForAnother { // so nothing is gained by throwing away what its helper has done
		j.request.urgency = notUrgent
		q.rank(now, j)
		return
	}
	leftover := want{priority: media.Lookahead, origin: j.want.origin, due: now.Add(speculative), until: now.Add(soon)}
	j.request, j.ahead = want{}, j.ahead.merge(now, leftover)
	q.rank(now, j)
}
