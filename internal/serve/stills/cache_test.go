package stills

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestScrubbingPastAStillCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCache(1, 100)
		var made []string
		var viewers sync.WaitGroup
		ask := func(name string, patience time.Duration) {
			viewers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				_, err := c.get(ctx, "film", name, func(ctx context.Context, _ func()) ([]byte, error) {
					made = append(made, name)
					time.Sleep(time.Second)
					return []byte(name), ctx.Err()
				})
				assert.Equal(t, patience < time.Second, err != nil, name)
			})
			synctest.Wait()
		}
		ask("begun", time.Millisecond)
		ask("passed", time.Millisecond)
		ask("shared", time.Millisecond)
		ask("shared", time.Minute)
		ask("shared", time.Minute)
		viewers.Wait()
		ask("begun", time.Minute)
		viewers.Wait()
		assert.Equal(t, []string{"begun", "shared"}, made)
	})
}

func TestTheCacheKeepsToItsRoomAndKeepsNoFailure(t *testing.T) {
	c := newCache(1, 100)
	var made []string
	for _, name := range []string{"a", "b", "a", "c", "a", "b", "bad", "bad"} {
		_, _ = c.get(t.Context(), "film", name, func(context.Context, func()) ([]byte, error) {
			made = append(made, name)
			if name == "bad" {
				return nil, errors.New("the source is gone")
			}
			return make([]byte, 40), nil
		})
	}
	assert.Equal(t, []string{"a", "b", "c", "b", "bad", "bad"}, made)
}

func TestASilentSourceHoldsUpNoOtherTitlesStills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCache(2, 100)
		var viewers sync.WaitGroup
		defer viewers.Wait()
		for n := range 30 {
			viewers.Go(func() {
				_, err := c.get(t.Context(), "silent", strconv.Itoa(n), func(_ context.Context, stepAside func()) ([]byte, error) {
					for range 30 {
						time.Sleep(time.Second)
						stepAside()
					}
					return nil, context.DeadlineExceeded
				})
				assert.Error(t, err)
			})
		}
		// A still keeps its turn for the second that it takes to find its source silent. Those begin on whole
		// seconds, and a poster that came at the same instant would race them.
		time.Sleep(1500 * time.Millisecond)
		for n := range 20 {
			time.Sleep(2 * time.Second)
			asked := time.Now()
			_, err := c.get(t.Context(), "sound", "poster "+strconv.Itoa(n), func(context.Context, func()) ([]byte, error) { return nil, nil })
			assert.NoError(t, err)
			assert.Zero(t, time.Since(asked))
		}
	})
}
