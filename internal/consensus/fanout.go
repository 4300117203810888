package consensus

import (
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/member"
)

const (
	// window is how many bytes of entries a follower may have unacknowledged, short of one entry.
	window = 1 << 20
	// bulkSize is the size from which an append takes long enough to matter. At most bulkBudget
	// bytes of such appends are on their way at once: sent to everyone together, a large entry
	// would reach nobody in time, and the heartbeats behind it neither.
	bulkSize   = 128 << 10
	bulkBudget = 24 << 20
	// smallCluster is the size up to which messages are too few to be worth saving.
	smallCluster = 16
)

// follower is what a leader knows of another member.
type follower struct {
	id    member.ID
	votes bool

	from    uint64 // entries have been sent in a row since this one
	next    uint64 // the first entry not sent
	match   uint64 // synced there, and the same as the leader's
	applied uint64
	told    uint64 // the commit index that it can have learned
	wants   uint64 // it waits in Barrier for this commit index

	stamp     stamp // the latest that it echoed
	rewoundAt stamp // refusals of appends sent before this are stale
	heardAt   time.Time
	sentAt    time.Time

	prompt    bool // it gets entries at once, not with its next heartbeat
	bulk      int  // the size of a large append that it has not acknowledged
	bulkUntil time.Time
	bulkIndex uint64
}

func (f *follower) answers(now time.Time) bool { return now.Sub(f.heardAt) < silence }

// fanOut is the leader's state for sending.
type fanOut struct {
	scratch  []uint64
	probedAt stamp // everyone prompt was last sent something at this time
}

func (l *leader) onAck(f *follower, m *message) {
	if m.Stamp > l.lastStamp || m.Index > l.tail.last().Index {
		return
	}
	l.recount = true
	f.heardAt, f.stamp, f.applied = l.now, max(f.stamp, m.Stamp), m.Applied
	if !m.Reject {
		f.match = max(f.match, m.Index)
		f.next = max(f.next, f.match+1)
		return
	}
	if m.Stamp < f.rewoundAt {
		return
	}
	agreed := max(l.tail.meet(m.At), f.match)
	f.from, f.next, f.rewoundAt, f.bulk, f.told = agreed, agreed+1, l.stamp(), 0, 0
	if agreed < l.tail.base.Index {
		l.send(f.id, &message{Kind: kindBehind, Term: l.state.Term, Index: l.tail.base.Index, Nodes: l.sources(f.id, false)})
		f.heardAt = time.Time{} // it gets only heartbeats until it is back
	}
}

// review runs now and then. It finds how much of the tail must be kept.
func (l *leader) review() {
	l.needed = math.MaxUint64
	for _, f := range l.line {
		if f.answers(l.now) && f.match >= l.tail.base.Index && l.tail.bytes(f.match, math.MaxUint64) < 2*maxBacklog {
			l.needed = min(l.needed, f.match)
		}
	}
}

// span identifies an append, so that followers that need the same one share its bytes.
type span struct{ after, through uint64 }

// replicate sends each follower what is due, and returns when more will be.
func (l *leader) replicate() time.Time {
	var (
		next    = l.now.Add(heartbeat)
		now     = l.stamp()
		last    = l.tail.last().Index
		small   = len(l.line) < smallCluster
		probe   = len(l.questions) > 0 && l.questions[len(l.questions)-1].came > l.probedAt
		encoded map[span][]byte
		budget  = l.bulkLeft()
	)
	if probe {
		// Rounds for readers are spaced by their cost.
		if due := l.timeOf(l.probedAt).Add(time.Duration(len(l.line)) * 100 * time.Microsecond); l.now.Before(due) {
			probe, next = false, due
		} else {
			l.probedAt = now
		}
	}
	for _, f := range l.line {
		s := span{after: max(f.next-1, l.tail.base.Index)}
		s.through = s.after
		if unacked := l.tail.bytes(max(f.match, f.from), s.after); s.after < last && unacked < window && f.next > l.tail.base.Index &&
			(f.answers(l.now) || l.now.Sub(l.began) < silence) {
			s.through = l.tail.reach(s.after, window)
		}
		size := l.tail.bytes(s.after, s.through)
		if size >= bulkSize && budget <= 0 {
			s.through, size = s.after, 0
			next = earliest(next, l.now.Add(turnGap))
		}
		commit := min(l.state.Commit, s.through)
		beat := f.sentAt.Add(heartbeat)
		due := !l.now.Before(beat.Add(-heartbeat/5)) || // a little early, to go with others
			f.prompt && (s.through > s.after || probe) ||
			f.told < commit && (small || f.told < f.wants)
		if !due {
			next = earliest(next, beat)
			continue
		}
		if size >= bulkSize {
			budget -= size
			l.announceBulk(f, s, size, now)
		}
		if encoded[s] == nil {
			if encoded == nil {
				encoded = map[span][]byte{}
			}
			encoded[s] = l.appendOf(s, now).encode()
		}
		l.sendBytes(f.id, encoded[s])
		f.sentAt, f.told = l.now, commit
		if s.through > s.after {
			f.next = s.through + 1
		}
		if s.through > s.after && s.through < last {
			next = l.now
		}
	}
	return next
}

func (l *leader) appendOf(s span, now stamp) *message {
	return &message{
		Kind: kindAppend, Term: l.state.Term, Stamp: now, Index: l.state.Commit,
		At: l.tail.at(s.after), Entries: l.tail.slice(s.after, s.through),
	}
}

// announceBulk makes both sides patient while a large append is in the way of heartbeats.
func (l *leader) announceBulk(f *follower, s span, size int, now stamp) {
	notice := l.appendOf(span{s.after, s.after}, now)
	notice.Size = size
	l.send(f.id, notice)
	f.bulk, f.bulkIndex, f.bulkUntil = size, s.through, l.now.Add(allowance(size))
	if s.through > l.state.Commit {
		l.excuse(f.bulkUntil)
	}
}

// bulkLeft is how many more bytes of large appends may be sent now.
func (l *leader) bulkLeft() int {
	left := bulkBudget
	for _, f := range l.line {
		if f.bulk > 0 && f.match < f.bulkIndex && l.now.Before(f.bulkUntil) {
			left -= f.bulk
		}
	}
	return left
}
