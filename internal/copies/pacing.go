package copies

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/member"
)

const (
	backgroundSaves = 4
	// Background work waits for a gap in the foreground, but not for ever: a viewer may have
	// come to need it meanwhile, and repair must finish on a node that is always busy.
	maxYield  = 100 * time.Millisecond
	yieldPoll = 2 * time.Millisecond

	shunFor = 2 * time.Second
)

// priority makes background transfers yield this node's disk and network to playback.
type priority struct {
	foreground atomic.Int32
	saves      chan struct{} // a token for each background save in progress
}

func newPriority() *priority { return &priority{saves: make(chan struct{}, backgroundSaves)} }

// begin admits a transfer. The caller runs the result when the transfer ends.
func (p *priority) begin(ctx context.Context, background bool) (end func()) {
	if !background {
		p.foreground.Add(1)
		return func() { p.foreground.Add(-1) }
	}
	for start := time.Now(); p.foreground.Load() > 0 && time.Since(start) < maxYield && ctx.Err() == nil; {
		time.Sleep(yieldPoll)
	}
	return func() {}
}

// typicalTime is a moving average. Hedges wait for a multiple of it, so that they don't
// double the load on a cluster that is slow all over.
type typicalTime struct{ nanos atomic.Int64 }

// observe may lose one of two concurrent samples, which does no harm.
func (t *typicalTime) observe(took time.Duration) {
	old := t.get()
	// One stall must not switch hedging off for the requests that follow it.
	took = min(took, 4*old+50*time.Millisecond)
	t.nanos.Store(int64(old + (took-old)/8))
}

func (t *typicalTime) get() time.Duration { return time.Duration(t.nanos.Load()) }

// shunned remembers who lately failed or was outrun, so that they are tried last.
type shunned struct{ until sync.Map } // member.ID to time.Time

func (s *shunned) add(id member.ID) { s.until.Store(id, time.Now().Add(shunFor)) }

func (s *shunned) has(id member.ID) bool {
	until, ok := s.until.Load(id)
	return ok && time.Now().Before(until.(time.Time))
}
