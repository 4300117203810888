package disk

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASentinelFindsAHangAndItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thaw, touches := make(chan struct{}), 0
		s := &Sentinel{touch: func() {
			touches++
			if touches > 1 {
				<-thaw
			}
		}}
		pollFor := func(d time.Duration) (stalled bool) {
			for range d / time.Second {
				time.Sleep(time.Second)
				stalled = s.Stalled()
				synctest.Wait()
			}
			return stalled
		}
		require.False(t, s.Hangs())
		require.False(t, pollFor(idleProbeEvery+stallAfter-time.Second))
		require.True(t, pollFor(time.Second))
		require.True(t, pollFor(time.Minute))
		require.True(t, s.Hangs())
		require.Equal(t, 2, touches, "a hung disk holds one thread")

		close(thaw)
		synctest.Wait()
		require.False(t, pollFor(time.Second))
		require.False(t, s.Hangs())
	})
}

func TestASentinelTestsItsDiskWhenAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Sentinel{touch: func() {}}
		require.False(t, s.Hangs())
		thaw := make(chan struct{})
		defer close(thaw)
		s.touch = func() { <-thaw }
		require.True(t, s.Hangs())
	})
}

func TestTheStoresOwnDiskGetsNoSentinel(t *testing.T) {
	dir := t.TempDir()
	store, err := Open(Config{Dir: filepath.Join(dir, "segments")})
	require.NoError(t, err)
	mark := filepath.Join(dir, "mark")
	require.NoError(t, os.WriteFile(mark, nil, 0o600))
	s := store.SentinelAt(mark)
	require.Nil(t, s)
	require.False(t, s.Stalled())
	require.False(t, s.Hangs())
}
