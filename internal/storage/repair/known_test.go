package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
)

func TestACloneKeepsWhatItsFirstClusterDeletesAtOnce(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	c.scrub(halted)
	c.remove(c.clone())
	_, err := fetch(t.Context(), c.Node(1), c.segments[0].Key, c.Record(c.segments[0]))
	known.Bug(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestALostFolderIsRememberedThoughEveryLedgerIsLost(t *testing.T) {
	c := newCluster(t, "a", "b")
	startOn := func(folder string) { c.Apply(ledger.Command{Settings: c.Ledger.NoteFolder(1, folder, true)}) }
	startOn("first")
	startOn("second")
	require.NotEmpty(t, c.Ledger.LostFolders(c.Peers.Members()))
	c.LoseLedger()
	startOn("second")
	lost := c.Ledger.LostFolders(c.Peers.Members())
	known.Bug(t, func(t require.TestingT) { require.NotEmpty(t, lost) })
}

func TestAnImportTakesNoIDThatOnlyANodeWhichIsNotBackHasServed(t *testing.T) {
	c := newCluster(t, "a", "b")
	id := c.segments[0].Key.Title
	require.True(t, c.Node(1).Provenance.Noted(id))
	c.Ledger = ledger.OpenMemory() // as before the import
	standing, err := c.Ledger.Standing(id)
	require.NoError(t, err)
	other := standing.IDFor(new(media.StandInPlan(copiestest.Length/2, media.StandIn{Burn: 1, BytesScale: 1})))
	known.Bug(t, func(t require.TestingT) { require.NotEqual(t, id, other) })
}
