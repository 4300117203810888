package stills

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

func TestASilentStoreHoldsUpNoStillOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCache(2, 100)
		var viewers sync.WaitGroup
		defer viewers.Wait()
		for n := range 30 {
			viewers.Go(func() {
				id := "silent" + strconv.Itoa(n)
				_, _ = c.get(t.Context(), media.TitleID(id), id, func(_ context.Context, stepAside func()) ([]byte, error) {
					for range 10 {
						time.Sleep(time.Second)
						stepAside()
					}
					return nil, context.DeadlineExceeded
				})
			})
			time.Sleep(251 * time.Millisecond)
		}
		asked := time.Now()
		_, err := c.get(t.Context(), "sound", "poster", func(context.Context, func()) ([]byte, error) { return nil, nil })
		require.NoError(t, err)
		known.Excess(t, time.Since(asked), 3*time.Second, 30*time.Second)
	})
}
