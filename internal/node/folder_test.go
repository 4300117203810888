package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/recovery/decisions"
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
	isNew := func(note func(*disk.Store, *provenance.Book) error) bool {
		n := new(node)
		n.Dir = filepath.Join(t.TempDir(), "n1")
		var err error
		n.store, err = disk.Open(disk.Config{Dir: filepath.Join(n.Dir, segmentsDir)})
		require.NoError(t, err)
		require.NoError(t, note(n.store, provenance.Open(n.store, nil, nil)))
		return n.diskIsNew()
	}
	noting := func(decision ledger.Command) func(*disk.Store, *provenance.Book) error {
		return func(s *disk.Store, _ *provenance.Book) error {
			l := ledger.OpenMemory()
			film := media.Title{ID: "a", Plan: media.StandInPlan(time.Minute, media.StandIn{Burn: 1, BytesScale: 1})}
			_, err := l.Apply(1, 1, ledger.Command{Titles: []media.Title{film}}.Encode())
			require.NoError(t, err)
			decision.Nonce = []byte("a decision")
			_, err = l.Apply(2, 1, decision.Encode())
			return errors.Join(err, decisions.Open(s, 1).Update(l))
		}
	}
	require.True(t, isNew(noting(ledger.Command{})))
	require.False(t, isNew(noting(ledger.Command{Edits: []ledger.Edit{{ID: "a", Withdrawn: new(true)}}})))
	require.False(t, isNew(noting(ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}})))
	require.False(t, isNew(noting(ledger.Command{Settings: []ledger.Setting{ledger.Switch(ledger.TokenPrefix+"v1", true)}})))
	require.False(t, isNew(func(s *disk.Store, _ *provenance.Book) error { return s.WriteNote("plans.1", []byte("a 1234")) }))
}
