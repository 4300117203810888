package demand

// In a large cluster an origin sends what is in no hurry once a tick, since each packet costs the coordinator a
// system call. It also keeps the warm hits that it has lately passed on, and repeats them to a new coordinator.
// Otherwise thousands of viewers would have nothing made ahead, and all would soon wait at once.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// presumedBuffer is what a new coordinator is told that a viewer holds. Its predecessor knew better.
const presumedBuffer = 3 * media.SegmentLength

// hit is a warm request that the coordinator was told of.
type hit struct {
	wire.Request
	at time.Time
}

// post sends what is pending, or leaves it for the next tick. It reports false if there is no coordinator.
func (t *Table) post(hurry bool) bool {
	if t.view.Large && !hurry {
		return true
	}
	return t.flush(hurry)
}

// keepHit remembers a hit until its viewer's next request is due.
func (t *Table) keepHit(now time.Time, r wire.Request) {
	for len(t.hits) > 0 && now.Sub(t.hits[0].at) > media.SegmentLength {
		t.hits = t.hits[1:]
	}
	if t.view.Large {
		t.hits = append(t.hits, hit{r, now})
	}
}

// briefSuccessor tells a new coordinator of the hits that came about since its predecessor was last heard.
func (t *Table) briefSuccessor(now time.Time) {
	if t.epoch != 0 {
		t.succeeded = now
	}
	for _, waits := range t.waits {
		for _, w := range waits {
			if w.watchesLog && w.ask.MayStart() && !w.waiters[0].leaps {
				w.ask.Start, w.due = wire.Continues, now.Add(presumedBuffer)
			}
		}
	}
	for _, h := range t.hits {
		if t.heard.Sub(h.at) < wire.DemandEvery {
			presumePlayingOn(&h.Request)
			t.tell(h.Request)
		}
	}
}

// markUnderWay keeps a new coordinator from taking every viewer's next request for a start.
func (t *Table) markUnderWay(now time.Time, r Request, s Surroundings, request *wire.Request) {
	if t.view.Large && !s.Leaps && r.underWay(now) && now.Sub(t.succeeded) < media.SegmentLength {
		presumePlayingOn(request)
	}
}

func presumePlayingOn(r *wire.Request) {
	if r.Viewer != 0 && !r.Stated && r.Ask.MayStart() {
		r.Ask.Start, r.Ask.Due = wire.Continues, presumedBuffer
	}
}
