package queue

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/saved"
)

// A commit can take seconds when a bare majority has a slow node. Meanwhile the segment is on two disks
// already, so an origin that waits is told where, and may give it to a viewer who is watching.

// noteClaim keeps a claim that is about to be committed, if a member made all of its bytes.
func (j *job) noteClaim(l *lease, c saved.Claim) {
	j.unrecorded = nil
	if !l.worker.guest() && !l.shared {
		j.unrecorded = &c
	}
}

// tellUnrecorded adds that claim to the answer to a restated ask.
func (q *Queue) tellUnrecorded(origin member.ID, j *job) {
	if j.claimed && j.unrecorded != nil {
		answers := q.answers(origin)
		answers.Unrecorded = append(answers.Unrecorded, *j.unrecorded)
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
