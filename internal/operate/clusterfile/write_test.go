package clusterfile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
)

func TestAFileThatRootRewritesKeepsItsOwner(t *testing.T) {
	const nobody = 65534
	path := filepath.Join(t.TempDir(), "wick.cluster")
	require.NoError(t, WriteJSON(path, "first"))
	if err := os.Chown(path, nobody, nobody); err != nil {
		need.Missing(t, "root, to give a file away: "+err.Error())
	}
	require.NoError(t, WriteJSON(path, "second"))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, nobody, info.Sys().(*syscall.Stat_t).Uid)
	require.EqualValues(t, 0o600, info.Mode().Perm())
}
