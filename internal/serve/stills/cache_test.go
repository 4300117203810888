package stills

import (
	"context"
	"errors"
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
				_, err := c.get(ctx, name, func(ctx context.Context) ([]byte, error) {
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
		_, _ = c.get(t.Context(), name, func(context.Context) ([]byte, error) {
			made = append(made, name)
			if name == "bad" {
				return nil, errors.New("the source is gone")
			}
			return make([]byte, 40), nil
		})
	}
	assert.Equal(t, []string{"a", "b", "c", "b", "bad", "bad"}, made)
}
