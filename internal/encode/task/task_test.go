package task_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/task"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

func TestSlowSourceIsNotBlamedOnTheEncoder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "film.mp4")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, 200<<20))
	synctest.Test(t, func(t *testing.T) {
		library := source.NewLibrary(source.Config{OpenFile: func(name string) (source.File, error) {
			time.Sleep(1500 * time.Millisecond)
			return os.Open(name)
		}})
		defer time.Sleep(time.Minute) // for the read that was abandoned
		defer library.Close()
		s, err := library.Examine(t.Context(), path)
		require.NoError(t, err)
		defer s.Close()

		done := make(chan error)
		read := func(_ *child.Group, s *source.Source) ([]int, error) {
			_, err := io.Copy(io.Discard, io.NewSectionReader(s, 0, s.Size()))
			return nil, err
		}
		part := encode.Part{Plan: &media.Plan{Source: new(s.Record())}}
		task.Prepare(task.NewRunner(library), part, read, func(_ []int, err error) { done <- err }).SetPace(encode.Pace{Width: 1, Priority: media.Start})
		err = <-done
		require.ErrorIs(t, err, encode.ErrSourceUnavailable)
		require.ErrorContains(t, err, "too slow")
	})
}

func TestWorkThatPanicsFailsOnlyItsPart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "film.mp4")
	require.NoError(t, os.WriteFile(path, []byte("film"), 0o600))
	runner := task.NewRunner(nil)
	defer runner.Close()
	s, err := runner.Sources.Examine(t.Context(), path)
	require.NoError(t, err)
	defer s.Close()

	done := make(chan error)
	work := func(*child.Group, *source.Source) ([]int, error) { panic("an odd recipe") }
	part := encode.Part{Plan: &media.Plan{Source: new(s.Record())}}
	task.Prepare(runner, part, work, func(_ []int, err error) { done <- err }).SetPace(encode.Pace{Width: 1})
	require.ErrorContains(t, <-done, "an odd recipe")
}
