package raft

import (
	"math/rand/v2"
	"time"
)

// This file decides how much of the log stays on disk. A node that was away copies what it missed from a peer's log,
// or else the whole state machine, which may take many minutes. But a log takes room, and every start reads all of it.
// So a busy cluster keeps the log of the last recentLog, unless that is so long that a snapshot would be quicker.

const (
	recentLog = 15 * time.Minute
	// snapshotShare is how many times smaller than a snapshot a log must be, to be replayed as quickly. A record of
	// the ledger takes 16 times as long to apply as to restore, and is half as large again in the log.
	snapshotShare = 10
)

// growth remembers when the log was written, in bytes since the start.
type growth struct {
	dropped int
	marks   []growthMark // the first is the latest that is older than recentLog, if any is
}

type growthMark struct {
	at      time.Time
	written int
}

// recent takes the log's size now, and returns how much of it may have been written within recentLog.
func (g *growth) recent(now time.Time, size int) int {
	g.marks = append(g.marks, growthMark{now, g.dropped + size})
	for now.Sub(g.marks[1].at) >= recentLog {
		g.marks = g.marks[1:]
	}
	return g.dropped + size - g.marks[0].written
}

// runCompactor deletes the log that neither a restart nor a node that was away needs.
func (n *Node) runCompactor() {
	log := growth{marks: []growthMark{{at: time.Now()}}}
	for n.await(n.compact) == nil {
		before := n.disk.Size()
		if before <= int(n.compactAt.Load()) {
			continue
		}
		recent := log.recent(time.Now(), before)
		flushed, err := n.machine.Flush()
		// A quiet cluster keeps a little however old it is, and more as its history grows.
		keep := n.limits.log * int(min(1+flushed>>16, 32))
		if n.snapshotSize != nil {
			keep = max(keep, min(recent, n.snapshotSize()/snapshotShare))
		}
		if err == nil {
			var dropped int
			dropped, err = n.disk.Compact(uint64(flushed), keep)
			log.dropped += dropped
		}
		if err != nil {
			n.log.Warn("can't compact the log", "error", err)
		}
		n.scheduleCompaction()
	}
}

// scheduleCompaction picks a random size, or all nodes would flush their machines at once.
func (n *Node) scheduleCompaction() {
	n.compactAt.Store(int64(n.disk.Size() + n.limits.log/2 + rand.IntN(n.limits.log)))
}
