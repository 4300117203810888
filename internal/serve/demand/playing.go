package demand

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A viewer who reloads keeps its ladder, at whichever node it asks. So the coordinator must know who is playing whenever
// it may shorten a ladder. While slots are short, it hears of each request (Table.Seen). It hears of all who have lately
// played as slots run short, and as it takes over.

// vouchForViewers adds those to the next message.
func (t *Table) vouchForViewers(now time.Time) {
	t.pending.Playing, t.vouched = t.viewers.Keys(now), now
	slices.Sort(t.pending.Playing) // so that a simulation repeats
}

// takeView replaces the table's view.
func (t *Table) takeView(now time.Time, v *wire.View) {
	wereShort := t.slotsAreShort()
	if t.hasNoRoom() {
		t.lackedRoom = now
	}
	t.view, t.spent = v, 0
	if t.slotsAreShort() && !wereShort && now.Sub(t.vouched) >= media.SegmentLength/2 {
		t.vouchForViewers(now)
	}
}
