package importer

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func gcPercent() int {
	percent := debug.SetGCPercent(100)
	debug.SetGCPercent(percent)
	return percent
}

func TestGarbageIsCollectedSoonerUntilTheLastLargeImportEnds(t *testing.T) {
	usual := gcPercent()
	var importer Importer
	small, first, second := importer.Begin(0), importer.Begin(0), importer.Begin(0)
	require.NoError(t, small.Hold(10, 0))
	require.Equal(t, usual, gcPercent())

	require.NoError(t, first.Hold(manyRows, 0))
	require.NoError(t, second.Hold(manyRows, 0))
	first.End()
	require.Equal(t, frugalGCPercent, gcPercent())

	second.End()
	require.Equal(t, usual, gcPercent())
}
