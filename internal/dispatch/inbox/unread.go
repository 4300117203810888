package inbox

// Most requests of a large cluster only move a run on by one segment, and the run knows its plan and price. So the
// inbox passes them on without reading the ledger. The queue hands back the few for which that was not enough.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A viewer's request is read all the same at every so many segments, so that its run is priced and placed afresh.
const readEvery, readEveryWhenShort = 16, 4

const (
	// A wait is restated every two seconds, so with these bounds it has a job before it is pressing.
	leastBuffer = 2 * time.Second
	longestWait = 10 * time.Second
)

// MayAwaitRun reports whether a request for an unsaved segment can do without a job, if a run is making that.
func (a *Ask) MayAwaitRun() bool {
	hasTime := a.Waited < longestWait && a.Buffer >= leastBuffer+min(leastBuffer, a.Waited)
	return hasTime && a.WatchesLog && a.Need == wire.Segment && a.Start == wire.Continues && !a.Skipped
}

// lag is how long an ask has waited, as far as that should keep new viewers out. No start waits behind
// a hint, and a new coordinator hears of all who wait for runs at once.
func (a *Ask) lag(now time.Time) time.Duration {
	switch {
	case a.line() == hint:
		return 0
	case a.MayAwaitRun():
		return now.Sub(a.At) - leastBuffer
	}
	return now.Sub(a.At)
}

// mayGoUnread reports whether a request probably continues a run.
func (in *Inbox) mayGoUnread(a *Ask) bool {
	view := in.pulse.Load().View
	if view == nil || !view.Large || a.Key.Rendition.Kind() != media.Video {
		return false
	}
	every := uint32(readEvery)
	if view.BitrateCap != nil {
		every = readEveryWhenShort
	}
	needsAnswer := a.Need != wire.Nothing && !a.MayAwaitRun()
	isDue := a.Key.Index%every == 0 && !a.Again
	return a.Start == wire.Continues && a.Ahead&1 != 0 && !needsAnswer && !isDue
}

// PutBack reads the facts of some asks that the queue got without them, and has it hear them again.
func (in *Inbox) PutBack(now time.Time, asks []*Ask) {
	for _, a := range asks {
		in.readFacts(now, a)
		if a.Plan != nil {
			in.mu.Lock()
			in.putAsk(a)
			in.mu.Unlock()
		}
	}
}
