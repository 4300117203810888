package raft

import (
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// This file sends the leader's entries and heartbeats to its followers, of which there may be a thousand. The
// leader does not react to each acknowledgement. It goes over all followers in one sweep when something is due, and
// encodes each distinct append only once. pace.go chooses the followers that get entries at once, and relay.go
// those that are reached through another node.

const (
	// window is how many bytes of entries a follower may have unacknowledged, short of one entry.
	window = 1 << 20
	// bulkSize is the size from which an append takes long enough to matter. At most bulkBudget
	// bytes of such appends are on their way at once: sent to everyone together, a large entry
	// would reach nobody in time, and the heartbeats behind it neither.
	bulkSize   = 128 << 10
	bulkBudget = 24 << 20
)

// follower is what a leader knows of another member.
type follower struct {
	id             member.ID
	votes, standby bool

	from    uint64 // entries have been sent in a row since this one
	next    uint64 // the first entry not sent
	match   uint64 // synced there, and the same as the leader's
	applied uint64
	told    uint64 // the commit index that it can have learned
	wants   uint64 // it waits for this commit index, in Barrier or to give a copy

	stamp          stamp // the latest that it echoed
	rewoundAt      stamp // refusals of appends sent before this are stale
	heardAt        time.Time
	noticedAt      time.Time // when it last sent anything, while it was released
	sentAt         time.Time
	readmitAskedAt time.Time // when it last asked to be readmitted

	health health

	absentAt time.Time // when it had last been silent for too long to be a monitor
	pingedAt time.Time // if it is a monitor
	shutOut  bool      // it says that it can't dial the leader

	prompt      bool          // it gets entries at once, not with its next heartbeat
	delay, cost time.Duration // from sending it entries to their ack, and its rank by that
	directUntil time.Time     // no relay is used before then

	bulk      int // what a large append that has not arrived takes of the budget
	bulkStamp stamp
	bulkUntil time.Time
}

func (f *follower) answers(now time.Time) bool { return now.Sub(f.heardAt) < silence }

func (f *follower) awaitsReadmission(now time.Time) bool { return now.Sub(f.readmitAskedAt) < silence }

// fanOut is the leader's state for sending. Acks come by the thousand and seldom make anything
// due, so the followers are gone through only at sendAt, or when the log has moved.
type fanOut struct {
	groups     []*group
	sendAt     time.Time
	sentFor    span  // the commit index and the last index at that time
	probedAt   stamp // when the prompt followers were last sent something for a barrier
	reviewed   uint64
	commitTime time.Duration
	pace       logPace
}

// span is the entries after one index and through another.
type span struct{ after, through uint64 }

func (l *leader) onAck(f *follower, m *message) {
	last := l.tail.last().Index
	if m.Stamp > l.lastStamp || m.Index > last {
		return
	}
	l.recount = true
	if !f.heardAt.IsZero() && !f.answers(l.now) { // it was sent no entries meanwhile, and may soon pause again
		l.sendAt = l.now
	}
	f.heardAt, f.stamp, f.applied = l.now, max(f.stamp, m.Stamp), m.Applied
	if m.Index > 0 { // a follower whose disk is busy first sends an ack without one
		f.health.noteSynced(l.now, l.timeOf(m.Stamp))
	}
	if f.bulk > 0 && f.stamp >= f.bulkStamp {
		f.bulk, f.bulkUntil, l.sendAt = 0, time.Time{}, l.now
	}
	switch {
	case m.Index > f.match:
		smooth(&f.delay, l.now.Sub(l.timeOf(m.Stamp)))
		f.match, f.next = m.Index, max(f.next, m.Index+1)
		if f.prompt && f.next <= min(last, l.sentFor.through) { // its window was full
			l.sendAt = l.now
		}
	case m.Reject && m.Stamp >= f.rewoundAt:
		agreed := l.tail.meet(m.At)
		if owed := min(f.match, l.state.Commit); agreed < owed && owed >= l.tail.base.Index {
			// It lacks what was acknowledged in its name, as by a second process with its id.
			l.send(f.id, &message{Kind: kindBehind, Term: l.state.Term, At: l.tail.at(owed), Index: owed, Nodes: l.sources(f.id, owed)})
		}
		l.rewind(f, max(agreed, f.match))
	}
}

// rewind makes the next append to a follower begin after the given index.
func (l *leader) rewind(f *follower, agreed uint64) {
	f.from, f.next, f.rewoundAt, f.told = agreed, agreed+1, l.stamp(), 0
	if agreed >= l.tail.base.Index {
		f.sentAt, l.sendAt = time.Time{}, l.now
		return
	}
	l.send(f.id, &message{Kind: kindBehind, Term: l.state.Term, Index: l.tail.base.Index, Nodes: l.sources(f.id, l.tail.base.Index)})
}

// review runs now and then. It finds how much of the tail must be kept.
func (l *leader) review() {
	l.needed = math.MaxUint64
	for _, f := range l.line {
		if f.answers(l.now) && f.match >= l.tail.base.Index && l.tail.bytes(f.match, math.MaxUint64) < 2*maxBacklog {
			l.needed = min(l.needed, f.match)
		}
	}
	l.examine()
	l.replaceAbsentMonitors()
	l.choosePrompt()
	l.reroute()
}

// sweep is one pass over the followers.
type sweep struct {
	stamp   stamp
	probe   bool // a barrier waits for a round of answers
	overdue bool // a commit is late
	budget  int
	encoded map[span][]byte // followers that need the same append share its bytes
}

// replicate sends each follower what is due, and returns when more will be.
func (l *leader) replicate() time.Time {
	log := span{l.state.Commit, l.tail.last().Index}
	probeAt := l.now.Add(time.Hour)
	if n := len(l.readRequests); n > 0 && l.readRequests[n-1].came > l.probedAt {
		// Rounds for barriers are spaced by their cost.
		probeAt = l.timeOf(l.probedAt).Add(time.Duration(len(l.line)) * 100 * time.Microsecond)
	}
	if next := earliest(l.sendAt, probeAt); l.now.Before(next) && log == l.sentFor {
		return next
	}

	hedgeAt := l.hedgeAt()
	w := &sweep{
		stamp: l.stamp(), probe: !l.now.Before(probeAt), overdue: !l.now.Before(hedgeAt),
		budget: l.bulkLeft(), encoded: map[span][]byte{},
	}
	l.sentFor, l.sendAt = log, l.now.Add(heartbeat)
	if !w.overdue {
		l.sendAt = earliest(l.sendAt, hedgeAt)
	}
	for _, g := range l.groups {
		l.replicateTo(g, w)
	}
	if w.probe {
		l.probedAt = w.stamp
		return l.sendAt
	}
	return earliest(l.sendAt, probeAt)
}

func (l *leader) replicateTo(g *group, w *sweep) {
	var relayed map[span][]member.ID
	// A group's heartbeats go together, so that they share a message to the relay.
	beat := false
	for _, f := range g.followers {
		beat = beat || !l.now.Before(f.sentAt.Add(heartbeat))
	}
	for _, f := range g.followers {
		if l.releases(f) {
			l.ping(f, w)
			continue
		}
		direct := g.direct(f, l.now)
		s := l.unsent(f)
		size := l.tail.bytes(s.after, s.through)
		ownLink := direct || relayed[s] == nil // this copy would take the leader's own bandwidth
		if size >= bulkSize && w.budget <= 0 && ownLink {
			s.through, size = s.after, 0
		}
		commit := min(l.state.Commit, s.through)
		getsEntriesNow := f.prompt || w.overdue
		getsCommitNow := l.small() || f.told < f.wants
		heartbeatDue := beat && l.now.Sub(f.sentAt) > heartbeat/2
		entriesDue := s.through > s.after && getsEntriesNow
		probeDue := f.prompt && w.probe
		commitDue := f.told < commit && getsCommitNow
		if heartbeatDue || entriesDue || probeDue || commitDue {
			if size >= bulkSize {
				l.announceBulk(f, s, w, ownLink)
			}
			if direct {
				l.sendBytes(f.id, l.encodeAppend(s, w))
			} else {
				if relayed == nil {
					relayed = map[span][]member.ID{}
				}
				relayed[s] = append(relayed[s], f.id)
			}
			f.sentAt, f.told = l.now, commit
			if s.through > s.after {
				f.next = s.through + 1
			}
		}
		l.sendAt = earliest(l.sendAt, f.sentAt.Add(heartbeat))
	}
	for s, ids := range relayed {
		l.send(g.relay.id, &message{Kind: kindRelay, Nodes: ids, Parcels: []parcel{{Data: l.encodeAppend(s, w)}}})
	}
}

// unsent is what a follower may be sent next. It is empty if the follower is up to date, has a
// full window, needs more than the tail has, or has stopped answering.
func (l *leader) unsent(f *follower) span {
	after := max(f.next-1, l.tail.base.Index)
	if f.next <= l.tail.base.Index || after == l.tail.last().Index {
		return span{after, after}
	}
	windowIsFull := l.tail.bytes(max(f.match, f.from), after) >= window
	silent := !f.answers(l.now) && l.now.Sub(l.began) >= silence
	if windowIsFull || silent {
		return span{after, after}
	}
	return span{after, l.tail.reach(after, window)}
}

func (l *leader) encodeAppend(s span, w *sweep) []byte {
	if w.encoded[s] == nil {
		w.encoded[s] = l.encode(message{
			Kind: kindAppend, Term: l.state.Term, Stamp: w.stamp, Index: l.state.Commit, Applied: l.applied.get(),
			At: l.tail.at(s.after), Entries: l.tail.slice(s.after, s.through), Nonce: l.membership().version(), Nodes: l.namedMonitors,
		})
	}
	return w.encoded[s]
}

// announceBulk makes both sides patient while a large append is in the way of heartbeats.
// ownLink says whether this follower's copy takes the leader's own bandwidth.
func (l *leader) announceBulk(f *follower, s span, w *sweep, ownLink bool) {
	size := l.tail.bytes(s.after, s.through)
	l.send(f.id, &message{Kind: kindBulk, Term: l.state.Term, Size: size})
	f.bulk, f.bulkStamp, f.bulkUntil = size, w.stamp, l.now.Add(allowance(size))
	if !ownLink {
		f.bulk /= minGroup
	}
	w.budget -= f.bulk
	if s.through > l.state.Commit {
		l.excuse(f.bulkUntil)
	}
}

// bulkLeft is how many more bytes of large appends may be sent now.
func (l *leader) bulkLeft() int {
	left := bulkBudget
	for _, f := range l.line {
		if f.bulk > 0 && l.now.Before(f.bulkUntil) {
			left -= f.bulk
		}
	}
	return left
}
