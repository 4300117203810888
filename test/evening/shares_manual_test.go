//go:build manual

package evening_test

import (
	"testing"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/test/evening"
)

// TestWhatDividingCosts gives the figures of journal/shares.md.
func TestWhatDividingCosts(t *testing.T) {
	const slots, midway = 1200, 5 * time.Minute
	halves := sharing.DefaultPolicy()
	halves.Slots = slots * 2 / 3
	whenBusy := sharing.DefaultPolicy()
	whenBusy.LeastSlots = slots * 2 / 5
	for name, change := range map[string]func(*evening.Config){
		"one queue":               func(*evening.Config) {},
		"two shares":              func(c *evening.Config) { c.Sharing = halves },
		"one queue, an election":  func(c *evening.Config) { c.FaultAt = midway },
		"two shares, an election": func(c *evening.Config) { c.Sharing, c.FaultAt = halves, midway },
		"divided while full": func(c *evening.Config) {
			c.Sharing, c.SlowAt, c.Toil = whenBusy, midway-15*time.Second, 100*time.Microsecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := peak()
			c.Slots, c.Viewers, c.Burst, c.Duration, c.NoPrewarm = slots, 7000, 0, 9*time.Minute, true
			change(&c)
			for i, m := range play(t, c)[4:] {
				t.Logf("minute %d: bitrate %.1f%%, refused %d, stalls %.3f%%, late %d, busy %.1f%%, booked %.0f%%, toil %.0f%%", 4+i,
					100*m.Bitrate(), m.Arrivals[0], 100*m.Stalls(), m.Late+m.LateSeeks+m.Dropped+m.Shed, 100*m.Busy/m.Slots, 100*m.Booked/m.Slots, m.Toiled/0.6)
			}
		})
	}
}
