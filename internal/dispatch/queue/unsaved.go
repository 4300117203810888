package queue

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// vouchOnFullDisks tells an origin that a ticket plays on. If the ticket is new and has changed nodes, nothing else does.
func (q *Queue) vouchOnFullDisks(a *inbox.Ask) {
	if q.disks.Refusal != "" && a.Viewer != 0 && a.Start == wire.Continues {
		answers := q.answers(a.From)
		answers.PlayOn = append(answers.PlayOn, wire.Continuation{Viewer: a.Viewer, Key: a.Key})
	}
}

// followsUnsaved reports whether a viewer may have got the segment before a job's unsaved, while the disks take no
// copies. Only its origin would know, and the viewer may have gone on to another. playsOn says that this is known anyway.
func (q *Queue) followsUnsaved(now time.Time, j *job, playsOn bool) (follows bool) {
	if q.disks.Refusal == "" {
		return false
	}
	for before := range j.plan.InEachRung(j.key.At(j.key.Index - 1)) {
		_, watched := q.watchedUnsaved.Get(now, before)
		follows = follows || watched
	}
	// Origins give every such request the benefit of the doubt after an election, and the chain must go on from those.
	inherited := now.Sub(q.born) < wire.UnsavedMemory && j.key.Index > 0
	if follows || playsOn || inherited {
		q.watchedUnsaved.Put(now, j.key, struct{}{})
	}
	return follows
}
