package prewarm_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/media"
)

// protectedLibrary gives each row keys of its own, as a read of the ledger does.
type protectedLibrary struct {
	*library
	keyBytes int
}

func (l protectedLibrary) TitlesByPopularity(after *media.Title, limit int) ([]*media.Title, error) {
	page, err := l.library.TitlesByPopularity(after, limit)
	for _, row := range page {
		row.Protection = media.Protection(strings.Repeat("k", l.keyBytes))
	}
	return page, err
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestThePlannerKeepsNoTitlesKeys(t *testing.T) {
	const titles, keyBytes = 2000, 32 << 10 // far longer than real keys, to stand out from the rest of the heap
	l := newLibrary(t, titles, 10)
	before := liveBytes()
	l.Planner = prewarm.New(l.now, protectedLibrary{l, keyBytes})
	for range 10 { // a page each
		l.offered(0, false)
	}
	kept := liveBytes() - before
	require.Equal(t, titles, l.Needs()[0].Titles)
	require.Less(t, kept, int64(titles*keyBytes/4))
}
