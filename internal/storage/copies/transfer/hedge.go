package transfer

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// One rule covers saves and fetches: an attempt that makes no progress gets the next source beside
// it, and the first right answer wins.
//
// That helps when one node is slow, and harms when all are. So the wait grows with the time that
// attempts typically take, and hedges have a budget, which only a long wait overrides.
const (
	typicalFactor   = 3
	overdueFactor   = 4 // times its patience is the most that an attempt waits for the budget
	hedgeBurst      = 16
	hedgesPerSecond = 2

	// ReadPatience bounds the wait of a viewer's read while the budget lasts. A node that reads seldom
	// remembers a holder's pause as typical for long, and an encode must still fit in a start's second.
	ReadPatience = 150 * time.Millisecond

	// StuckAfter is how long the last source of a fetch gets before its callers are told to try an encode.
	StuckAfter = 100 * time.Millisecond

	shunFor = 2 * time.Second
)

// Patience is the least time that an attempt gets before another begins beside it.
func Patience(p media.Priority) time.Duration {
	switch {
	case p == media.Start:
		return 30 * time.Millisecond
	case p.Background():
		return 2 * time.Second
	default:
		return 100 * time.Millisecond
	}
}

// Hedger applies the rule to one kind of attempt.
type Hedger struct {
	budget  *rate.Limiter
	typical atomic.Int64  // a moving average, in nanoseconds
	most    time.Duration // if set, the longest that the average may delay a viewer's hedge that has the budget
}

// NewHedger returns a Hedger. Unless most is 0, a viewer's hedge that has the budget waits no longer than that.
func NewHedger(most time.Duration) *Hedger {
	return &Hedger{budget: rate.NewLimiter(hedgesPerSecond, hedgeBurst), most: most}
}

// Observe may lose one of two concurrent samples, which does no harm.
func (h *Hedger) Observe(took time.Duration) {
	old := time.Duration(h.typical.Load())
	// One stall must not switch hedging off for the requests that follow it.
	took = min(took, 4*old+50*time.Millisecond)
	h.typical.Store(int64(old + (took-old)/8))
}

// Wait says how much longer an attempt may go without progress, or zero if a hedge begins now.
// A hedge against a node that is already suspect costs nothing, and starts keep half of the budget.
func (h *Hedger) Wait(p media.Priority, least, idle time.Duration, suspect bool) time.Duration {
	delay := max(least, typicalFactor*time.Duration(h.typical.Load()))
	soonest, overdue := delay, delay+overdueFactor*Patience(p)
	if h.most > 0 && !p.Background() {
		soonest = max(least, min(delay, h.most))
	}
	switch {
	case idle < soonest:
		return soonest - idle
	case suspect && idle >= delay, p.Background(), idle >= overdue:
		return 0
	case h.maySpend(p) && h.budget.Allow():
		return 0
	default:
		return min(soonest, overdue-idle)
	}
}

// maySpend keeps the last half of the budget for starts.
func (h *Hedger) maySpend(p media.Priority) bool {
	return p == media.Start || h.budget.Tokens() > hedgeBurst/2
}

// Allow spends a hedge from the budget, if one is left.
func (h *Hedger) Allow() bool { return h.budget.Allow() }

// Shunned remembers who lately failed or was outrun, so that they are tried last.
type Shunned struct{ until sync.Map } // member.ID to time.Time

// Add shuns a node for a while.
func (s *Shunned) Add(id member.ID) { s.until.Store(id, time.Now().Add(shunFor)) }

// Forgive ends that early.
func (s *Shunned) Forgive(id member.ID) { s.until.Delete(id) }

// Has reports whether a node is shunned.
func (s *Shunned) Has(id member.ID) bool {
	until, ok := s.until.Load(id)
	return ok && time.Now().Before(until.(time.Time))
}
