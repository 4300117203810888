// Package sleep has a sleep that a context can end.
package sleep

import (
	"context"
	"time"
)

// For sleeps for d or until ctx ends, and reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// UntilTick is For, until the clock next reaches a multiple of period. A node has a dozen loops that look for
// work now and then, and waking the process costs far more than a look. With this they share their wake-ups.
func UntilTick(ctx context.Context, period time.Duration) bool {
	now := time.Now()
	return For(ctx, now.Truncate(period).Add(period).Sub(now))
}
