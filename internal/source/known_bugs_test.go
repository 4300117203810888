package source_test

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/source"
)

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
