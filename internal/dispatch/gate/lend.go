package gate

// A real encode uses about five sixths of its slots: its threads wait for each other, and it may have fewer threads
// than slots. So a node whose slots are all taken still has idle cores. The gate lends what playback leaves unused to
// more playback. It goes by what the tasks measure, so the node as a whole keeps to its slots' CPU time.
//
// Nothing is lent beside a start, which needs whole cores, nor to background work. See journal/viewers-a-core.md.

import (
	"math"
	"slices"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// mostLent is a share of the slots. A task that is starved of CPU leaves its slots unused too, so there must be a bound.
	mostLent = 0.25
	// leastUnused is the part of a slot that is worth lending as a whole one.
	leastUnused = 0.25
	// unusedMemory is the number of ticks over which the unused slots are averaged.
	unusedMemory = 4
)

// lending is a gate's account of the slots that it deals out twice.
type lending struct {
	unused float64
	lent   int // in the last deal
}

func (l *lease) isPlayback() bool { return wire.Tier(l.priority()) == media.Playback }

func (l *lease) encodesAStart() bool {
	isVideo := l.grant.Key.Rendition.Kind() == media.Video
	return l.priority() == media.Start && isVideo && slices.ContainsFunc(l.parts, func(p part) bool { return p.runnable() })
}

func (g *Gate) measureUnused() {
	unused := 0.0
	for _, l := range g.leases {
		if !l.isPlayback() {
			continue
		}
		for _, p := range l.parts {
			unused += float64(p.slots()) * p.unused
		}
	}
	g.unused += (unused - g.unused) / unusedMemory
}

func (g *Gate) lendable() int {
	if g.unused <= leastUnused || slices.ContainsFunc(g.leases, (*lease).encodesAStart) {
		return 0
	}
	return min(int(mostLent*float64(g.Slots)), int(math.Ceil(g.unused-leastUnused)))
}

// freeFor is how many slots are left for a lease.
func (d *deal) freeFor(l *lease) int {
	if l.isPlayback() {
		return d.free + d.loan
	}
	return max(0, d.free)
}
