package queue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

func TestWarmingOfASilentSourceLeavesRoomForTheNextTitle(t *testing.T) {
	r, premiere := newRig(t, 3, 4), key("premiere", 0)
	r.stalled = "silent"
	for index := range uint32(16) {
		r.prewarm(media.Pinned, []media.Key{key("silent", index)})
	}
	r.pass(3 * time.Second)
	r.prewarm(media.Pinned, []media.Key{premiere})
	r.pass(5 * time.Second)
	known.Bug(t, "Should NOT be empty", func(t require.TestingT) { require.NotEmpty(t, r.holders(premiere)) })
}
