package admin

import (
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARestoreGoesOnElsewhereIfTheDiskHangsAfterTheUnpacking(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, oneFilm)
	backup, f := lost.backUp(t), lost.successor(t, 1)
	var stalled atomic.Bool
	f.handler.DiskStalled = stalled.Load
	thawed := make(chan struct{})
	f.onCommit.Store(new(func() {
		stalled.Store(true)
		select {
		case <-thawed:
		case <-time.After(time.Minute):
		}
	}))

	_, err := f.holder().Restore(t.Context(), backup)
	requireRefusal(t, err, http.StatusServiceUnavailable, "is stalled")

	stalled.Store(false)
	close(thawed)
	f.restores(t, backup)
	require.True(t, f.has(t, "film"))
	require.Eventually(t, func() bool {
		left, _ := os.ReadDir(f.scratch)
		return len(left) == 0
	}, 30*time.Second, 10*time.Millisecond)
}
