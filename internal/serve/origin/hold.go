package origin

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Players punish a 503 by skipping the segment or banning its rendition, so waiting is better for as long as they will.
const (
	// hold is how long a request may wait for its segment.
	hold = 30 * time.Second
	// holdForSlot takes its place for a viewer who is playing and lacks only a slot, as after the loss of many nodes.
	// A refusal would also cost it its place in the queue. The shipped front waits for longer.
	holdForSlot = 2 * time.Minute
	// fetchGrace is the time that it then has to fetch the segment that was made for it.
	fetchGrace = 5 * time.Second
)

// holdFor gives a context that ends when the request has waited too long, with context.DeadlineExceeded as its cause.
func (x *exchange) holdFor(key media.Key) (context.Context, context.CancelFunc) {
	ctx, end := context.WithCancelCause(x.r.Context())
	until := x.arrived.Add(hold)
	var check func()
	check = func() {
		if ctx.Err() == nil && x.cfg.Demand.WaitsForSlot(key) {
			until = x.arrived.Add(min(time.Since(x.arrived)+fetchGrace, holdForSlot))
		}
		if left := time.Until(until); ctx.Err() == nil && left > 0 {
			time.AfterFunc(min(left, time.Second), check)
		} else {
			end(context.DeadlineExceeded)
		}
	}
	first := time.AfterFunc(time.Until(until)-fetchGrace, check)
	return ctx, func() {
		first.Stop()
		end(nil)
	}
}
