package copies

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

	// readPatience bounds the wait of a viewer's read while the budget lasts. A node that reads seldom
	// remembers a holder's pause as typical for long, and an encode must still fit in a start's second.
	readPatience = 150 * time.Millisecond

	shunFor = 2 * time.Second
)

// patience is the least time that an attempt gets before another begins beside it.
func patience(p media.Priority) time.Duration {
	switch {
	case p == media.Start:
		return 30 * time.Millisecond
	case p.Background():
		return 2 * time.Second
	default:
		return 100 * time.Millisecond
	}
}

// hedger applies the rule to one kind of attempt.
type hedger struct {
	budget  *rate.Limiter
	typical atomic.Int64  // a moving average, in nanoseconds
	most    time.Duration // if set, the longest that the average may delay a viewer's hedge that has the budget
}

func newHedger(most time.Duration) *hedger {
	return &hedger{budget: rate.NewLimiter(hedgesPerSecond, hedgeBurst), most: most}
}

// observe may lose one of two concurrent samples, which does no harm.
func (h *hedger) observe(took time.Duration) {
	old := time.Duration(h.typical.Load())
	// One stall must not switch hedging off for the requests that follow it.
	took = min(took, 4*old+50*time.Millisecond)
	h.typical.Store(int64(old + (took-old)/8))
}

// wait says how much longer an attempt may go without progress, or zero if a hedge begins now.
// A hedge against a node that is already suspect costs nothing, and starts keep half of the budget.
func (h *hedger) wait(p media.Priority, least, idle time.Duration, suspect bool) time.Duration {
	delay := max(least, typicalFactor*time.Duration(h.typical.Load()))
	soonest, overdue := delay, delay+overdueFactor*patience(p)
	if h.most > 0 && !p.Background() {
		soonest = max(least, min(delay, h.most))
	}
	switch {
	case idle < soonest:
		return soonest - idle
	case suspect && idle >= delay, p.Background(), idle >= overdue:
		return 0
	case (p == media.Start || h.budget.Tokens() > hedgeBurst/2) && h.budget.Allow():
		return 0
	default:
		return min(soonest, overdue-idle)
	}
}

// shunned remembers who lately failed or was outrun, so that they are tried last.
type shunned struct{ until sync.Map } // member.ID to time.Time

func (s *shunned) add(id member.ID) { s.until.Store(id, time.Now().Add(shunFor)) }

func (s *shunned) forgive(id member.ID) { s.until.Delete(id) }

func (s *shunned) has(id member.ID) bool {
	until, ok := s.until.Load(id)
	return ok && time.Now().Before(until.(time.Time))
}
