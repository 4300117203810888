package queue

import (
	"github.com/wick-cluster/wick/internal/cluster/member"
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
