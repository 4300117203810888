package demand

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// RebuildAhead is Rebuild for a lost segment that a viewer will reach in some time. The request has no ticket, since
// the viewer's own playhead is elsewhere.
func (c *Client) RebuildAhead(ctx context.Context, key media.Key, due time.Duration, lost ledger.Record) error {
	_, err := c.wait(ctx, func(now time.Time, wake func(Outcome, error)) *Waiter {
		return c.tables.Of(key.Title).RebuildAhead(now, key, due, lost, wake)
	})
	return err
}

// RebuildAhead is the table's part of Client.RebuildAhead.
func (t *Table) RebuildAhead(now time.Time, key media.Key, due time.Duration, lost ledger.Record, wake func(Outcome, error)) *Waiter {
	ask := wire.Ask{Key: key, Need: wire.Rebuild, Holders: lost.Holders, Start: wire.Continues, Due: due}
	return t.join(now, wire.Request{Ask: ask}, Request{Key: key, Arrived: now}, Surroundings{Follows: true}, wake)
}
