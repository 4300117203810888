package raft

import (
	"math/rand/v2"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// This file lets an election outwait slow voters. With a bare majority every vote is needed, and two voters that keep
// pausing are seldom awake within the same short campaign. So a candidate that is near a majority, and that nobody
// has refused, goes on for up to outwaitFor. It keeps asking those who granted too, which holds them back from
// standing. It holds only those whom it hears, so a deaf candidate keeps nobody waiting.
//
// An old vote is dangerous: its voter may since have restarted on an older disk, passed a restart handshake, and
// voted again. Votes within campaignLife are safe, because a handshake waits for longer. Later ones elect only if a
// majority of the voters is steady: each has the same incarnation in its vote as in its pre-vote, and a node draws a
// new incarnation whenever it restarts or answers a handshake. That suffices, for this reason:
//
//   - The silent and the rolled-back nodes are fewer than a majority, so any such handshake had the answer of one of
//     those steady voters, from a sound disk.
//   - The handshake began after a vote was cast, and so after every pre-vote. That voter is steady, so it answered
//     after its own vote.
//   - So the handshake learned of this term, and nobody whom it readmits votes in it again.

// outwaitFor is how long a round of pre-votes or of votes may last.
const outwaitFor = 10 * time.Second

// grant is a voter's yes in one round.
type grant struct {
	incarnation uint64 // zero from a node of cluster version 9
	heardAt     time.Time
}

func newIncarnation() uint64 { return rand.Uint64() | 1 }

// outwait extends the campaign if only slow voters stand between it and a majority.
func (r *replica) outwait(c *campaign) {
	supporters := 0
	for id := range c.grants {
		if r.hearsSupporter(c, id) {
			supporters++
		}
	}
	overdue := r.now.Sub(c.openedAt) >= late
	canWinLate := c.request.Kind == kindPreVote || c.preVotersWithIncarnations() >= r.membership().majority()
	c.outwaits = overdue && canWinLate && !c.refused && r.membership().isNearMajority(supporters)
	if c.outwaits {
		c.endsAt = latest(c.endsAt, earliest(r.now.Add(silence), c.openedAt.Add(outwaitFor)))
	}
}

func (r *replica) hearsSupporter(c *campaign, id member.ID) bool {
	return id == r.self || r.now.Sub(c.grants[id].heardAt) < silence
}

// remind repeats the request to every voter, and holds the supporters that still answer.
func (r *replica) remind(c *campaign) {
	c.resendAt = r.now.Add(resend)
	for _, held := range []bool{true, false} {
		request := *c.request
		request.New, request.Reject = held, !held
		r.broadcast(&request, func(id member.ID) bool { return r.membership().votes(id) && r.hearsSupporter(c, id) == held })
	}
}

// holdFor leaves the election to a candidate that outwaits slow voters.
func (r *replica) holdFor(candidate member.ID, m *message) {
	asksBriefly := r.campaign != nil && r.campaign.request.Kind == kindPreVote && !r.campaign.outwaits
	if asksBriefly || r.yieldsPreVote(candidate, m) {
		r.campaign = nil
	}
	r.queueAfter(m.Turn, max(silence, r.patience()))
	r.queuedBehindAt = r.now
}

// keepsItsLead reports whether this node outwaits slow voters, and a rival with no better log would have to begin again.
func (r *replica) keepsItsLead(rival *message) bool {
	return r.campaign.outwaits && r.campaign.request.At == rival.At
}

func (c *campaign) preVotersWithIncarnations() (count int) {
	for _, g := range c.preVotes {
		if g.incarnation != 0 {
			count++
		}
	}
	return count
}

// votesHold reports whether a majority of votes is safe to count.
func (c *campaign) votesHold(majority int) bool {
	// The clock is read afresh: the process may have been paused since the replica last read it.
	if time.Since(c.openedAt) <= campaignLife {
		return true
	}
	steady := 0
	for id, g := range c.grants {
		if g.incarnation != 0 && g.incarnation == c.preVotes[id].incarnation {
			steady++
		}
	}
	return steady >= majority
}
