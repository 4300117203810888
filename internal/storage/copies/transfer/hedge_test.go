package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

// untilEncode is how long a start waits for two silent holders.
func untilEncode(h *Hedger) (total time.Duration) {
	for _, least := range []time.Duration{Patience(media.Start), StuckAfter} {
		idle := time.Duration(0)
		for wait := time.Nanosecond; wait > 0; idle += wait {
			wait = h.Wait(media.Start, least, idle, false)
		}
		total += idle
	}
	return total
}

func TestSilentHoldersLeaveAStartTimeForAnEncode(t *testing.T) {
	spent, slow, both := NewHedger(ReadPatience), NewHedger(ReadPatience), NewHedger(ReadPatience)
	for range 20 {
		slow.Observe(3 * time.Second)
		both.Observe(3 * time.Second)
	}
	spent.budget.SetBurst(0)
	both.budget.SetBurst(0)

	require.Equal(t, 130*time.Millisecond, untilEncode(NewHedger(ReadPatience)))
	require.Equal(t, 370*time.Millisecond, untilEncode(spent), "when many holders fell silent at once")
	require.Equal(t, 300*time.Millisecond, untilEncode(slow), "after holders were paused")
	require.Greater(t, untilEncode(both), 3*time.Second, "when all are slow, encodes would make it worse")
}
