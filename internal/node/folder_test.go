package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/storage/disk"
	"github.com/wick-cluster/wick/internal/storage/provenance"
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

func TestANodeThatRemembersAWithdrawalFoundsNoCluster(t *testing.T) {
	n := new(node)
	n.Dir = filepath.Join(t.TempDir(), "n1")
	var err error
	n.store, err = disk.Open(disk.Config{Dir: filepath.Join(n.Dir, segmentsDir)})
	require.NoError(t, err)
	require.True(t, n.mayFound())
	note := &ledger.Restrictions{Titles: map[media.TitleID]media.Availability{"a": {Withdrawn: true}}}
	require.NoError(t, provenance.Open(n.store, nil, nil).NoteRestrictions(note))
	known.Bug(t, func(t require.TestingT) { require.False(t, n.mayFound()) })
}
