package queue

// A commit can take seconds when a bare majority has a slow node. Meanwhile each claimed segment is on two disks
// already. So once the log is late, the queue tells the origins that wait where those copies are, and does not wait to
// be asked again. Each origin decides who may have them unsaved (serve/demand/majority.go).

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
)

// logLateness is how long the oldest entry has waited for its commit.
func (q *Queue) logLateness(now time.Time) time.Duration {
	if len(q.proposed) == 0 {
		return 0
	}
	return now.Sub(q.proposed[0].at)
}

// logIsStuck reports whether a late log keeps viewers waiting. It does not while they get the claims.
func (q *Queue) logIsStuck(now time.Time) bool {
	late := q.logLateness(now)
	if len(q.lateClaims) > 0 {
		return late >= wire.StartsOutlast
	}
	return late >= expireAfter
}

// tellLateClaims publishes the claims that have come since it last ran. It begins before origins would use one.
func (q *Queue) tellLateClaims(now time.Time) {
	if q.logLateness(now) < wire.LateCommit/2 {
		return
	}
	for _, b := range q.proposed {
		q.tellClaimsOf(b)
	}
	q.tellClaimsOf(&q.batch)
}

func (q *Queue) tellClaimsOf(b *Batch) {
	for ; b.told < len(b.byMembers); b.told++ {
		c := b.byMembers[b.told]
		q.lateClaims[c.Key] = c
		if j := q.jobs[c.Key]; j != nil {
			for _, origin := range j.waiters {
				q.tellClaim(origin, c)
			}
			q.recount(j)
		}
	}
}

// noteClaim keeps a claim that joins the batch. Only a member's bytes may be served before they are recorded.
func (q *Queue) noteClaim(c saved.Claim, byGuest bool) {
	if !byGuest {
		q.batch.byMembers = append(q.batch.byMembers, c)
	}
}

// forgetClaimsOf takes a batch that has its verdicts, or has failed.
func (q *Queue) forgetClaimsOf(b *Batch) {
	for _, c := range b.byMembers[:b.told] {
		delete(q.lateClaims, c.Key)
	}
}

// answerWithLateClaim is for a request that comes after its segment's claim.
func (q *Queue) answerWithLateClaim(a *inbox.Ask) {
	c, isLate := q.lateClaims[a.Key]
	waits := a.Need == wire.Segment || a.Need == wire.Rebuild
	if isLate && waits && !a.Left {
		q.tellClaim(a.From, c)
	}
}

func (q *Queue) hasLateClaim(key media.Key) bool {
	_, isLate := q.lateClaims[key]
	return isLate
}

func (q *Queue) tellClaim(origin member.ID, c saved.Claim) {
	c.Epoch = q.authority.Epoch // as it will be recorded
	answers := q.answers(origin)
	answers.Unrecorded = append(answers.Unrecorded, c)
}
