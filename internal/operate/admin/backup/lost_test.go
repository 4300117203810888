package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
)

func TestLostRevisionsAreDeletedOnlyIfNoBackupCanPutThemBackOnAir(t *testing.T) {
	deleteLost := func(c cluster) ledger.LostDeletion {
		c.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Lost: true}}})
		deletions, err := c.LostDeletions(0, c.origin.History)
		require.NoError(t, err)
		return deletions["a"]
	}
	reopened := func(c cluster) cluster { return c.must(t, ledger.Command{Settings: c.EndRecovery(c.origin.History)}) }

	c := empty().must(t, replaceWith(first))
	require.Zero(t, deleteLost(c.rolledBack(t, c.snapshot(t))))
	require.True(t, deleteLost(c).ThisHistoryToo)

	restored := reopened(c.recovered(t, nil))
	restored.merge(t, c.backUp(t), keyOf(1))
	require.Zero(t, deleteLost(restored), "a restore replaces nothing")

	survivor := reopened(c.recovered(t, c.snapshot(t)))
	require.Zero(t, deleteLost(survivor), "nor does what was decided before the recovery")
	survivor.must(t, replaceWith(second))
	survivor.term++
	deletion := deleteLost(survivor)
	require.Equal(t, survivor.Deletions(), deletion.Serial)
	require.False(t, deletion.ThisHistoryToo)
}
