package raft

import (
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// This file is the leader's health check of its followers. A node may lose packets, hardly get a core, or have a
// disk that keeps stalling. It is heard often enough to count as up, and yet it makes its viewers late. The leader
// marks such a node as degraded, and the cluster then sends viewers and copies elsewhere.
//
// One measure covers all three causes: the wait for an answer that has passed the node's links, its Raft goroutine
// and its log's disk. The leader gets it from the acknowledgements that followers send anyway. Monitors judge the
// leader by the same measure (leadercheck.go). A wait counts against a node only if it is far longer than the waits
// for most others, so trouble that all nodes share blames none of them.

const (
	// late is the least wait for an answer that counts against a node.
	late = 2 * heartbeat
	// worseBy is how many times longer than most others the node must have taken.
	worseBy = 3
	// memory is how long a wait is remembered.
	memory = 2 * time.Second

	// A follower gets a strike for each lapse, and another if that lasts as long as a stall. With strikesToDegrade
	// of them it is degraded, so a single pause or restart never makes it so.
	strikesToDegrade = 4
	// strikeMemory is how long it must be on time to be rid of fewer.
	strikeMemory = 3 * time.Second
	// recovery is how long a degraded follower must be on time. It outlasts the good spells of a lossy link.
	recovery = 5 * time.Second
)

// response is how promptly a node answers messages that it is sent every heartbeat.
type response struct {
	answered time.Time                         // when the latest message that it answered was sent
	waits    [memory / heartbeat]time.Duration // the longest in each of the last rounds
	round    int
}

// wait is the age of the oldest unanswered message. It is zero until the node has answered one.
func (r *response) wait(now time.Time) time.Duration {
	if r.answered.IsZero() {
		return 0
	}
	return now.Sub(r.answered) - heartbeat
}

// slowest is the longest wait in memory.
func (r *response) slowest() time.Duration {
	if r.answered.IsZero() {
		return math.MaxInt64
	}
	return slices.Max(r.waits[:])
}

// lapsed reports whether one wait in memory stands out from the node's own best, as after a lost packet. A node that is
// always slow, or has been silent for long, has not lapsed.
func (r *response) lapsed() bool { return standsOut(slices.Max(r.waits[:]), slices.Min(r.waits[:])) }

func (r *response) noteWait(now time.Time) {
	r.waits[r.round] = max(r.waits[r.round], r.wait(now))
}

func (r *response) beginRound(now time.Time) {
	r.round = (r.round + 1) % len(r.waits)
	r.waits[r.round] = r.wait(now)
}

// standsOut reports whether a wait counts against a node, beside the longest for a typical one.
func standsOut(wait, typical time.Duration) bool { return wait >= late && typical < wait/worseBy }

// health is what a leader has found of a follower.
type health struct {
	response
	lapse    lapse // the latest
	lateAt   time.Time
	strikes  int
	degraded bool
}

// A lapse is a time in which a follower is late. All that was sent before its end is late for the same cause.
type lapse struct {
	open, long bool
	ended      time.Time
}

// examination is what the leader keeps between rounds of the health check.
type examination struct {
	examineAt time.Time
	// Half of the live followers have lately answered within halfWithin, and most within mostWithin.
	halfWithin, mostWithin time.Duration
}

// noteSynced takes an ack that has waited for the follower's disk.
func (h *health) noteSynced(now, sent time.Time) {
	h.noteWait(now)
	if h.lapse.open {
		h.lapse = lapse{ended: now}
	}
	h.answered = latest(h.answered, sent)
}

// noteLate takes a round in which the follower stands out.
func (h *health) noteLate(now time.Time) {
	h.lateAt = now
	wait := h.wait(now)
	if !h.lapse.open && wait <= now.Sub(h.lapse.ended) {
		h.lapse.open = true
		h.strikes++
	}
	if h.lapse.open && !h.lapse.long && wait >= stall {
		h.lapse.long = true
		h.strikes++
	}
}

// heedOusting gives strikes to a leader that was just ousted, so that one more lapse marks it as degraded.
func (l *leader) heedOusting() {
	ousted := l.followers[l.ousting.leader]
	if ousted != nil && l.now.Sub(l.ousting.at) < strikeMemory {
		ousted.health.strikes, ousted.health.lateAt = strikesToDegrade-1, l.now
	}
}

// examine decides once a heartbeat which followers are degraded. It adds none that would make them half of the live nodes.
func (l *leader) examine() {
	if l.now.Before(l.examineAt) {
		return
	}
	l.examineAt = l.now.Add(heartbeat)
	live, degraded := l.compareFollowers()
	var found member.Set
	for _, f := range l.line {
		h := &f.health
		if standsOut(h.wait(l.now), l.halfWithin) {
			h.noteLate(l.now)
		}
		onTime := l.now.Sub(h.lateAt)
		switch {
		case h.degraded && onTime >= recovery && f.answers(l.now):
			h.degraded, h.strikes = false, 0
			l.log.Info("a node has stopped answering late", "follower", f.id)
		case h.degraded:
		case onTime >= strikeMemory:
			h.strikes = 0
		case h.strikes >= strikesToDegrade && degraded < live/2:
			h.degraded = true
			degraded++
			l.log.Warn("a node keeps answering late, so viewers and copies go elsewhere", "follower", f.id, "wait", h.slowest())
		}
		if h.degraded {
			found.Add(f.id)
		}
	}
	l.degraded.Store(&found)
}

// compareFollowers begins a round. It finds the typical waits for the live followers, and counts those.
func (l *leader) compareFollowers() (live, degraded int) {
	slowest := make([]time.Duration, 0, len(l.line))
	for _, f := range l.line {
		f.health.beginRound(l.now)
		if l.now.Sub(f.heardAt) >= recovery {
			continue
		}
		slowest = append(slowest, f.health.slowest())
		if f.health.degraded {
			degraded++
		}
	}
	l.halfWithin, l.mostWithin = math.MaxInt64, math.MaxInt64
	largeEntryInTheWay := l.now.Sub(l.excusedUntil) < memory
	if len(slowest) > 0 && !largeEntryInTheWay {
		slices.Sort(slowest)
		l.halfWithin, l.mostWithin = slowest[(len(slowest)-1)/2], slowest[len(slowest)/2]
	}
	return len(slowest), degraded
}

// Degraded lists the followers that keep answering late. It is empty on a node that does not lead.
func (n *Node) Degraded() member.Set {
	found := n.degraded.Load()
	if found == nil {
		return nil
	}
	return *found
}
