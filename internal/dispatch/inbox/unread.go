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

// mayGoUnread reports whether a request probably continues a run.
func (in *Inbox) mayGoUnread(a *Ask) bool {
	view := in.pulse.Load().View
	if view == nil || !view.Large || a.Key.Rendition.Kind() != media.Video {
		return false
	}
	every := uint32(readEvery)
	if view.Ration != nil {
		every = readEveryWhenShort
	}
	needsAnswer := a.Need != wire.Nothing && !a.WatchesLog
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
