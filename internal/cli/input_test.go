package cli

import (
	"context"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAVariableHoldsOneValueALine(t *testing.T) {
	t.Setenv("WICK_SOURCE_PREFIX", "/films, old\nhttps://store/new\n")
	flags := nodeCommand().Flags()
	require.NoError(t, flagsFromEnvironment(flags))
	prefixes, err := flags.GetStringArray("source-prefix")
	require.NoError(t, err)
	require.Equal(t, []string{"/films, old", "https://store/new"}, prefixes)
}

func TestASignalEndsAnImportThatWaitsForItsInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent, writer := io.Pipe()
		defer writer.Close()
		ctx, signal := context.WithCancel(t.Context())
		go func() {
			synctest.Wait()
			signal()
		}()
		_, err := readCatalog(ctx, "-", silent, false, nil)
		require.ErrorContains(t, err, context.Canceled.Error())
	})
}
