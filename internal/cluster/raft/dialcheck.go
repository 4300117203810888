package raft

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Messages use whichever connection exists, so a leader that accepts no new ones is still heard, while
// nobody can call it. Its monitors therefore dial it now and then, and say in their pings if they can't.
const (
	dialEvery = 2 * time.Second
	// failedDials in a row show more than lost packets.
	failedDials = 3
)

// dialler dials other nodes, one at a time, without holding up the node's goroutine.
type dialler struct {
	busy   bool
	nextAt time.Time
}

// dial runs then on this replica's goroutine. It does nothing before the next dial is due.
func (r *replica) dial(d *dialler, id member.ID, then func(accepted bool)) {
	if d.busy || r.now.Before(d.nextAt) {
		return
	}
	d.busy = true
	go func() {
		accepted := r.net.Accepts(r.ctx, id)
		r.call(0, func(now *replica) {
			if now != r {
				return
			}
			d.busy, d.nextAt = false, r.now.Add(silence)
			if accepted {
				d.nextAt = r.now.Add(dialEvery)
			}
			then(accepted)
		})
	}()
}

// shutOut reports whether this monitor keeps failing to dial the leader.
func (r *replica) shutOut(j *leaderCheck) bool {
	r.dial(&j.dialler, j.leader.id, func(accepted bool) {
		j.failedDials++
		if accepted {
			j.failedDials = 0
		}
	})
	return j.failedDials >= failedDials
}

// noteDials takes a monitor's word. The leader resigns if most of the monitors that it hears are shut out,
// and one of them is not as hard to dial itself.
func (l *leader) noteDials(from member.ID, shutOut bool) {
	monitor := l.followers[from]
	if monitor == nil {
		return
	}
	monitor.pingedAt, monitor.shutOut = l.now, shutOut
	if !shutOut {
		return
	}
	pinging := func(f *follower) bool { return l.now.Sub(f.pingedAt) < stall }
	if 2*l.countVoters(l.builtFor, func(f *follower) bool { return pinging(f) && f.shutOut }) <= l.countVoters(l.builtFor, pinging) {
		return
	}
	l.dial(&l.dialler, from, func(accepted bool) {
		if accepted && l.leading == l {
			l.resign("the others can't connect to it")
		}
	})
}
