package admission

import (
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Ladders shorten by the backlog, and viewers are refused by the wait. Both are in seconds of all slots, and
// both count the work that is still to come: need beyond fullNeed adds what it would in foresight.
const (
	fullNeed  = 0.85
	foresight = 15.0
	// The limit falls from 1 to 0 as the backlog grows by shortenOver. It begins to at shortenAt, and noise over the
	// root of the slots, since the few viewers of a small cluster come and go by chance, and buffers ride that out.
	shortenAt   = 0.5
	noise       = 8.0
	shortenOver = 3.0
	// A refusal makes room only as far as the need is that of new viewers, who came in about the last freshFor.
	// The cluster is therefore full at a wait of mostWait, less twice the time that a segment for each of them takes,
	// but never below leastWait. Until then it is better to let players that adapt step down.
	leastWait, mostWait = 1.7, 4.0
	freshFor            = 90 * time.Second
)

// ration is how short new viewers' ladders are.
type ration struct {
	limit    float64
	full     bool
	fresh    float64
	reviewed time.Time
}

// newRation is that of a new coordinator, which must assume that all viewers are new.
func newRation(now time.Time) ration { return ration{limit: 1, fresh: mostWait / 2, reviewed: now} }

// Wait is how long all slots would take for the requests that wait for one.
func (c *Controller) Wait() time.Duration { return c.spread(c.Load.Awaited) }

// Review works out afresh how short ladders must be, and whether the cluster is full.
func (c *Controller) Review(now time.Time) {
	c.streams.expire(now)
	r, need, present := &c.ration, c.Need(), c.share(c.streams.price[0])
	r.fresh, r.reviewed = tally{r.fresh, r.reviewed}.read(now, freshFor), now
	// A viewer has one segment asked for and one made ahead. Any more is a burst of starts, which passes.
	each := need * media.SegmentLength.Seconds()
	backlog := min(c.spread(c.Load.Queued).Seconds(), 2*each) + foresight*max(0, need-fullNeed)
	wait := min(c.Wait().Seconds(), each) + foresight*max(0, need-max(present, fullNeed))
	excess := backlog - shortenAt - noise/math.Sqrt(max(1, c.Load.Slots))
	r.limit, r.full = min(1, max(0, 1-excess/shortenOver)), wait >= max(leastWait, mostWait-2*r.fresh)
}
