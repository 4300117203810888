package demand

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// IsFresh reports whether a viewer who was admitted at some time may still be fetching its first segments.
func IsFresh(now, admitted time.Time) bool { return now.Sub(admitted) < freshTicket }

// Guess is Table.Guess, unless there is nothing to make in any rung that the viewer may yet choose.
func (c *Client) Guess(plan *media.Plan, g wire.Guess) {
	if g.RungOnly || c.lacksAnyRung(plan, g.Key) {
		c.locked(func(time.Time) { c.tables.Of(g.Key.Title).Guess(g) })
	}
}

func (c *Client) lacksAnyRung(plan *media.Plan, segment media.Key) bool {
	for key := range plan.InEachRung(segment) {
		saved, err := c.Ledger.Saved(key, 1)
		if err == nil && !saved[0] && !plan.Track(key.Rendition).Standby {
			return true
		}
	}
	return false
}

// Guess passes a guess on. It may be wrong, so it is made only while there is room for all.
func (t *Table) Guess(g wire.Guess) {
	if !t.slotsAreShort() {
		t.pending.Guesses = append(t.pending.Guesses, g)
		t.flush(true)
	}
}
