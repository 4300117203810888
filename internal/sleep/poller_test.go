package sleep

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestManyWaitersPollLikeOneAndEachKeepsItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiters, every, comesTrue = 1000, 5 * time.Millisecond, 1500 * time.Millisecond
		began := time.Now()
		var looks atomic.Int64
		p := NewPoller(every, func() bool {
			looks.Add(1)
			return time.Since(began) >= comesTrue
		})
		var waiting sync.WaitGroup
		for i := range waiters {
			waiting.Go(func() {
				patience := time.Duration(i%4) * time.Second
				assert.Equal(t, patience > comesTrue, p.Await(t.Context(), began.Add(patience)))
				assert.InDelta(t, min(patience, comesTrue), time.Since(began), float64(every))
			})
		}
		waiting.Wait()
		assert.LessOrEqual(t, looks.Load(), int64(3*waiters+comesTrue/every))
	})
}
