package sleep

import (
	"context"
	"time"
)

// Poller lets any number of goroutines wait for a condition, while only one of them keeps looking. If thousands of
// requests each looked, they would take the CPU from the work that they wait for.
type Poller struct {
	every time.Duration
	holds func() bool
	turn  chan struct{} // has a value while somebody is looking
}

// NewPoller returns a Poller that looks so often.
func NewPoller(every time.Duration, holds func() bool) *Poller {
	return &Poller{every: every, holds: holds, turn: make(chan struct{}, 1)}
}

// Await reports whether the condition holds, by the given time at the latest.
func (p *Poller) Await(ctx context.Context, until time.Time) bool {
	if p.holds() {
		return true
	}
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return p.holds()
	}
	for !p.holds() {
		if !For(ctx, p.every) {
			return p.holds()
		}
	}
	return true
}
