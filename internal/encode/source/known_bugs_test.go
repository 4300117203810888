package source_test

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/known"
)

func TestAShareThatDropsOffAMountPointThatWasJustUsedBreaksNoTitle(t *testing.T) {
	t.Parallel()
	p := newPath(t)
	mountPoint := t.TempDir()
	require.NoError(t, os.Chtimes(p.name, time.Time{}, time.Now().Add(time.Minute)))
	record := examine(t, p.name)
	require.NoError(t, os.Chtimes(mountPoint, time.Time{}, time.Now().Add(time.Hour)))
	dropShare(t, p.name, mountPoint)
	_, err := readAll(open(t, newLibrary(t), record))
	require.Error(t, err)
	known.Bug(t, "bad source", func(t require.TestingT) { require.NotErrorIs(t, err, encode.ErrSource) })
}

func TestAReadWithoutSumsFetchesOnlyItsOwnBlocks(t *testing.T) {
	t.Parallel()
	p := newPath(t)
	record := examine(t, p.name)
	var blocks atomic.Int64
	l := libraryWith(t, source.Config{OpenFile: func(name string) (source.File, error) {
		blocks.Add(1)
		return os.Open(name)
	}})
	_, err := open(t, l, record).ReadAt(make([]byte, 1), 0)
	require.NoError(t, err)
	const smallestExtent = 4
	known.Excess(t, blocks.Load(), 1, 1+smallestExtent)
}
