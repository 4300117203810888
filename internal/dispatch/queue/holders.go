package queue

// A member has two roles that the queue hears of. As a worker it offers slots, and as a holder it keeps
// copies. Which members are up, and how much room they have, is decided here from the holders alone, so that
// a node which only encodes is never counted on for a copy.

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/storage/room"
)

// holder is a member's last heartbeat.
type holder struct {
	wire.Holder
	id    member.ID
	heard time.Time
}

func (h *holder) up(now time.Time) bool { return now.Sub(h.heard) < expireAfter }

// SetMembers tells the queue which nodes the cluster has.
func (q *Queue) SetMembers(members []member.Member) {
	clear(q.hosts)
	for _, m := range members {
		q.hosts[m.ID] = m.Host
	}
	for _, h := range q.holders {
		if !q.isMember(h.id) {
			h.heard = time.Time{}
			q.byID[h.id].heard = time.Time{}
		}
	}
}

// SetDegraded tells the queue which members keep answering late. Starts pass them over, and every node hears of them.
func (q *Queue) SetDegraded(members member.Set) { q.disks.Degraded = members }

func (q *Queue) isMember(id member.ID) bool {
	_, ok := q.hosts[id]
	return ok
}

// heartbeat takes what a member's report says of its copies.
func (q *Queue) heartbeat(w *worker, r *inbox.Report) {
	if w.holder == nil {
		w.holder = &holder{id: w.id}
		q.holders = append(q.holders, w.holder)
	}
	w.holder.Holder, w.holder.heard = r.Holder, r.At
}

// assessDisks works out who may store what.
func (q *Queue) assessDisks(now time.Time) {
	if !q.Informed(now) {
		return
	}
	nodes := make([]room.Node, 0, len(q.holders))
	for _, h := range q.holders {
		if h.up(now) {
			nodes = append(nodes, room.Node{ID: h.id, Host: q.hosts[h.id], Disk: h.Disk})
		}
	}
	degraded := q.disks.Degraded
	q.disks = room.Assess(nodes)
	q.disks.Degraded = degraded
	q.admission.Load.NoRoom = q.disks.Closed
}

// excusePause keeps a coordinator that was itself paused from taking every other node for dead.
func (q *Queue) excusePause(now time.Time, pause time.Duration) {
	for _, w := range q.workers {
		w.heard = minTime(w.heard.Add(pause), now)
	}
	for _, h := range q.holders {
		h.heard = minTime(h.heard.Add(pause), now)
	}
}
