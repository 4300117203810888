package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
)

func TestCopiesThatWereSavedAgainOutliveABackupThatHasThemAsPruned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := emptyCluster(t, "a", "b", "c")
		c.add(1, 1, 2)
		s := c.segments[0]
		backedUp := c.Record(s)
		backedUp.Holders, backedUp.Facts.Pruned = nil, true
		c.LoseLedger()
		c.Import(copiestest.Length)
		require.Equal(t, ledger.Accepted, c.Apply(ledger.Command{Adopt: []ledger.Adoption{{Key: s.Key, Record: backedUp}}}).Adopted[0])
		c.startAll()
		time.Sleep(10 * sweepAfter)
		erased := c.swept()
		known.Bug(t, "Should be zero, but was 2", func(t require.TestingT) { require.Zero(t, erased) })
	})
}
