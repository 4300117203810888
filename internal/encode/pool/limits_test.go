package pool

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
)

func sparse(t *testing.T, path string, size int64) string {
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, size))
	return path
}

func TestAProbeHasTimeForAFileOfAnySize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, group := New(Config{}), child.NewGroup(t.Context(), encode.Pace{Width: 1}, time.Minute)
		defer e.Close()
		s, err := e.examine(t.Context(), group, sparse(t, filepath.Join(t.TempDir(), "film.ts"), probeBytes+1))
		require.NoError(t, err)
		defer s.Close()
		began := time.Now()
		<-group.Context().Done()
		require.ErrorIs(t, context.Cause(group.Context()), child.ErrTimeLimit)
		require.Equal(t, time.Minute+probeLimit, time.Since(began).Round(time.Second))
	})
}

func TestImportsWithLargeSidecarsHoldThemOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, group := New(Config{}), child.NewGroup(t.Context(), encode.Pace{}, time.Minute)
		defer e.Close()
		holding, done := make(chan int, 4), make(chan struct{})
		for _, size := range []int64{fewSidecarBytes + 1, fewSidecarBytes + 1, fewSidecarBytes + 1, 1} {
			folder := t.TempDir()
			sparse(t, folder+"/film.srt", size)
			s, err := e.examine(t.Context(), group, sparse(t, folder+"/film.mp4", 1))
			require.NoError(t, err)
			go func() {
				defer s.Close()
				_, err := e.withSidecars(group, s, func(sidecars, _ []recipe.Sidecar) error {
					holding <- len(sidecars[0].Text)
					<-done
					return nil
				})
				assert.NoError(t, err)
			}()
		}
		synctest.Wait()
		if assert.Len(t, holding, 2) {
			assert.ElementsMatch(t, []int{1, fewSidecarBytes + 1}, []int{<-holding, <-holding})
		}
		close(done)
		synctest.Wait()
		assert.Len(t, holding, 2, "the others have had their turns")
	})
}

func TestAnEncoderThatHardlyRanBlamesNoSourceAtItsTimeLimit(t *testing.T) {
	idle, err := child.Start("sleep", "infinity")
	require.NoError(t, err)
	defer idle.Kill()
	e, group := New(Config{}), child.NewGroup(t.Context(), encode.Pace{Width: 1}, time.Hour)
	defer e.Close()
	s, err := e.examine(t.Context(), group, sparse(t, filepath.Join(t.TempDir(), "film.ts"), 1))
	require.NoError(t, err)
	defer s.Close()
	group.Extend(-time.Hour)
	_, err = (&process{Process: idle, conn: wire.NewConn(idle.Out, idle.In)}).do(group, s, &wire.Job{})
	require.ErrorIs(t, err, child.ErrTimeLimit)
	require.NotErrorIs(t, err, encode.ErrSource)
}
