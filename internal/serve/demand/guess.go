package demand

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// IsFresh reports whether a viewer who was admitted at some time may still be fetching its first segments.
func IsFresh(now, admitted time.Time) bool { return now.Sub(admitted) < freshTicket }

// Guess names a segment that a new viewer will probably ask for. The coordinator hears of it if it is
// unsaved in any rung, since the viewer may yet choose another.
func (c *Client) Guess(r Request) {
	unsaved := func(key media.Key) bool {
		saved, err := c.Ledger.Saved(key, 1)
		return err == nil && !saved[0]
	}
	if slices.ContainsFunc(slices.Collect(r.Title.Plan.InEachRung(r.Key)), unsaved) {
		c.locked(func(now time.Time) { c.table.Guess(now, r, false) })
	}
}

// GuessRung says that a new viewer has chosen the rung of a key for whichever segment it needs next.
func (c *Client) GuessRung(r Request) {
	c.locked(func(now time.Time) { c.table.Guess(now, r, true) })
}

// Guess passes a guess on. It may be wrong, so it is made only for a viewer who was just admitted, while there is room for all.
func (t *Table) Guess(now time.Time, r Request, rungOnly bool) {
	if t.slotsAreShort() || !IsFresh(now, r.Admitted) {
		return
	}
	t.pending.Guesses = append(t.pending.Guesses, wire.Guess{Viewer: r.Viewer, Key: r.Key, RungOnly: rungOnly})
	t.flush(true)
}
