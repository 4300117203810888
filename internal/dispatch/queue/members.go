package queue

// The queue hears from members only as workers. Which of them are up as holders of copies, and how much room they
// have, is the coordinator's to say.

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// SetMembers tells the queue which nodes the cluster has.
func (q *Queue) SetMembers(members []member.Member) {
	clear(q.hosts)
	clear(q.zones)
	for _, m := range members {
		q.hosts[m.ID] = m.Host
		if m.Zone != "" {
			q.zones[m.ID] = m.Zone
		}
	}
	q.countOwnMembers()
	for _, w := range q.members {
		if !q.isMember(w.id) {
			w.heard = time.Time{}
		}
	}
}

// SetCensus takes the coordinator's latest word on the members. Call it before each Tick.
func (q *Queue) SetCensus(c wire.Census) {
	q.census, q.disks, q.admission.Load.NoRoom = c, c.Room, c.Room.Closed
}

func (q *Queue) isMember(id member.ID) bool {
	_, ok := q.hosts[id]
	return ok
}

// excusePause keeps a queue that was itself paused from taking every worker for dead.
func (q *Queue) excusePause(now time.Time, pause time.Duration) {
	for _, w := range q.workers {
		w.heard = minTime(w.heard.Add(pause), now)
	}
}
