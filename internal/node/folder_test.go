package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

func TestAFolderWhoseMarkWasDeletedTakesANewClusterFile(t *testing.T) {
	dir := t.TempDir()
	withNewFile := func() error {
		n := new(node)
		n.Dir, n.Cluster = dir, &clusterfile.File{Secrets: clusterfile.Secrets{Secret: peer.NewSecret()}}
		return n.markFolder()
	}
	require.NoError(t, withNewFile())
	marks, err := filepath.Glob(filepath.Join(dir, markPrefix+"*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(marks[0]))
	require.ErrorContains(t, withNewFile(), "segments belongs to another cluster", "an unused folder vouches for nothing")
	require.NoError(t, os.Mkdir(filepath.Join(dir, ledgerDir), 0o700))
	require.NoError(t, withNewFile())
}
