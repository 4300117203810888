package evening_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/test/evening"
)

// At its peak the one queue has more work than time. Its shares are a tenth of the real size, which is harsher.
func TestAFullClusterWhoseQueueIsTooBusyIsDividedUnderItsViewers(t *testing.T) {
	c := peak()
	c.Burst, c.SlowAt, c.Toil, c.Sharing = 0, 4*time.Minute, 400*time.Microsecond, sharing.DefaultPolicy()
	c.Sharing.LeastSlots = int(c.Slots) * 2 / 5
	minutes := run(t, c)
	last := minutes[len(minutes)-1]
	assert.Greater(t, last.Toiled, 60.0, "seconds of work in a minute")
	assert.Zero(t, evening.Sum(minutes[5:]).Arrivals[0], "refusals")
	assert.Less(t, evening.Sum(minutes).Stalls(), 0.001)
	assert.Greater(t, last.Bitrate(), minutes[3].Bitrate()-0.03)
}
