package demand

// In a large cluster an origin sends what is in no hurry once a tick, since each packet costs the coordinator a
// system call. It also keeps the warm hits that it has lately passed on, and repeats them to a new coordinator.
// Otherwise thousands of viewers would have nothing made ahead, and all would soon wait at once.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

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

// repeatHits tells a new coordinator of those that came about since its predecessor was last heard.
func (t *Table) repeatHits() {
	for _, h := range t.hits {
		if t.heard.Sub(h.at) < wire.DemandEvery {
			t.tell(h.Request)
		}
	}
}
