package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func TestARestoreGivesPrunedSegmentsTheirObjectsButNotTheirFormerHolders(t *testing.T) {
	c := newCluster(t, time.Hour, "evicted", "only on the disks")
	before, uploaded, other := c.backUp(t), media.Key{Title: "a"}, media.Key{Title: "a", Index: 1}
	c.must(t, ledger.Command{Prune: []ledger.Pruning{{First: uploaded, Count: 2, History: c.origin.History}}})
	title, _, err := c.Title("a")
	require.NoError(t, err)

	restore := c.restoreFrom(t, read(t, before), keyOf(1))
	_, err = restore.Evicted(t.Context(), bucket{"s3://new/old/": {uploaded: ledger.LabelOf(title.Plan)}})
	require.NoError(t, err)
	require.Zero(t, restore.Result.Conflicts)
	record, _, err := c.Record(uploaded)
	require.NoError(t, err)
	require.True(t, record.Evicted())
	_, isPruned, err := c.Pruned(other)
	require.NoError(t, err)
	require.True(t, isPruned)
}
