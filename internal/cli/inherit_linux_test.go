package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/serve/origin"
)

func TestConnectionsPassToTheNextProcessThoughNoFolderTakesAFile(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	socket, err := os.Open(os.DevNull)
	require.NoError(t, err)
	variable, err := bequeathConnections([]origin.Unfinished{{Socket: socket, Requests: []byte("GET")}})
	require.NoError(t, err)

	name, value, _ := strings.Cut(variable, "=")
	t.Setenv(name, value)
	inherited, err := inheritConnections()
	require.NoError(t, err)
	require.Len(t, inherited, 1)
	require.Equal(t, "GET", string(inherited[0].Requests))
	require.NoError(t, inherited[0].Socket.Close())
}
