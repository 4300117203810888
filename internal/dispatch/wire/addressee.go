package wire

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// headStart is how long a coordinator's own word stands for that of consensus.
const headStart = time.Second

// Addressee finds the node that an Uplink goes to. A new coordinator's first message can overtake the news of its
// election, which takes another way through the node. What it calls for must not go to its predecessor, or nowhere.
type Addressee struct {
	id    member.ID
	epoch member.Epoch
	since time.Time
}

// Hear notes a coordinator's message.
func (a *Addressee) Hear(now time.Time, from member.ID, epoch member.Epoch) {
	if epoch > a.epoch {
		*a = Addressee{from, epoch, now}
	}
}

// Of takes the leader that consensus knows, if any, and the last epoch that it has known one of.
func (a *Addressee) Of(now time.Time, leader member.ID, epoch member.Epoch) member.ID {
	if a.epoch > epoch && now.Sub(a.since) < headStart {
		return a.id
	}
	return leader
}
