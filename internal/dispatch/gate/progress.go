package gate

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// A part that has slots is stuck once it has had less than leastShare of one core for stuckAfter.
	leastShare = 1.0 / 3
	stuckAfter = 400 * time.Millisecond
	// saveStuckAfter is long, because a save goes around a slow disk by itself. It can't go around this node's
	// own links, so a start's gets no longer than a part.
	saveStuckAfter = time.Second
)

// state is how a lease is getting on.
type state uint8

const (
	moving state = iota
	waiting
	stuck
	awaitingHost
)

// Progressed takes the state of a task. Call Tick once all have been given.
func (g *Gate) Progressed(now time.Time, task TaskID, progress encode.Progress) {
	l, number := g.owner(task)
	if l == nil || number < 0 {
		return
	}
	g.settle(now)
	p := &l.parts[number]
	// Work falls when a task starts over.
	if gain := progress.Work - p.work; p.waiting || gain < 0 || float64(gain) >= leastShare*float64(now.Sub(p.moved)) {
		p.work, p.moved = progress.Work, now
	}
	if progress.Work != p.lastWork {
		p.lastWork, p.stirred = progress.Work, now
	}
	p.waiting, p.unused, p.polled = progress.Waiting, progress.Unused, now
}

// AwaitsHost takes the news that a segment's save only waits for a slow second host. That is not to be stuck: the save
// ends by itself, and another worker's would end no sooner.
func (g *Gate) AwaitsHost(now time.Time, key media.Key) {
	l := g.find(key)
	if l != nil && l.saving != 0 {
		l.awaitsHost, g.effects.Report = true, true
		g.assess(now)
	}
}

// Starting reports whether a start has slots, or is being saved.
func (g *Gate) Starting() bool {
	return slices.ContainsFunc(g.leases, func(l *lease) bool {
		if l.priority() != media.Start {
			return false
		}
		return l.running() || l.saving != 0
	})
}

func (l *lease) savePatience() time.Duration {
	if l.priority() == media.Start {
		return stuckAfter
	}
	return saveStuckAfter
}

func (l *lease) running() bool {
	return slices.ContainsFunc(l.parts, func(p part) bool { return p.slots() > 0 })
}

func (l *lease) hung() bool {
	return slices.ContainsFunc(l.parts, func(p part) bool {
		return p.slots() > 0 && min(p.polled.Sub(p.moved), p.polled.Sub(p.stirred)) >= stuckAfter
	})
}

// assess sets the state of each lease, and has the coordinator told at once of a change that a
// viewer feels. A lease that has no slot is stuck if one that has the slots is.
func (g *Gate) assess(now time.Time) {
	blocked := false
	for _, l := range g.leases {
		was := l.state
		crawling := slices.ContainsFunc(l.parts, func(p part) bool { return p.slots() > 0 && p.polled.Sub(p.moved) >= stuckAfter })
		switch {
		case crawling:
			l.state, blocked = stuck, true
		case l.saving != 0 && l.awaitsHost:
			l.state = awaitingHost
		case l.saving != 0 && now.Sub(l.encoded) >= l.savePatience():
			l.state = stuck
		case l.running():
			l.state = moving
		case slices.ContainsFunc(l.parts, func(p part) bool { return p.runnable() && p.waiting }):
			l.state = waiting
		case blocked && slices.ContainsFunc(l.parts, func(p part) bool { return p.runnable() }):
			l.state = stuck
		default:
			l.state = moving
		}
		if l.state != was && l.priority().Awaited() {
			g.effects.Report = true
		}
	}
}
