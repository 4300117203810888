package wire

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
)

// headStart is how long a queue's own word stands for that of consensus.
const headStart = time.Second

// Addressee finds the node that one share's Uplinks go to. A new queue's first message can overtake the news of its
// lease, which takes another way through the node. What it calls for must not go to its predecessor, or nowhere.
type Addressee struct {
	id    member.ID
	lease share.Lease
	since time.Time
}

// Hear notes a queue's message.
func (a *Addressee) Hear(now time.Time, from member.ID, lease share.Lease) {
	if a.lease.Before(lease) {
		*a = Addressee{from, lease, now}
	}
}

// Of takes the share as consensus knows it.
func (a *Addressee) Of(now time.Time, known share.Share) member.ID {
	if known.Lease.Before(a.lease) && now.Sub(a.since) < headStart {
		return a.id
	}
	return known.Deputy
}
