package sharing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

func TestNoMoreWorkersAreSentToADeputyThatNoneReaches(t *testing.T) {
	f := newFleet(t, 4, 80, 100)
	f.want(1000)
	f.pass(time.Minute)
	require.Equal(t, 2, f.table.Count())
	cutOff := f.table.Shares[1].Deputy
	loseWorkers := func() {
		for id := range f.guests {
			if f.table.Shares[f.table.OfWorker(id)].Deputy == cutOff {
				delete(f.guests, id)
			}
		}
	}
	loseWorkers()
	left := len(f.guests)
	for range 60 {
		f.pass(time.Second)
		loseWorkers()
	}
	known.Excess(t, left-len(f.guests), 0, left)
}
