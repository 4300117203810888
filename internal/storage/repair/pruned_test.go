package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
)

// The record comes from a backup. A ledger that survived has the same one, but for the history, which is not this.
func TestCopiesThatWereSavedAgainOutliveARecordThatHasThemAsPruned(t *testing.T) {
	for _, fromBackup := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := emptyCluster(t, "a", "b", "c")
			c.add(1, 1, 2)
			s, lost := c.segments[0], c.History()
			record := c.Record(s)
			c.LoseLedger()
			c.Import(copiestest.Length)
			var cmd ledger.Command
			if fromBackup {
				record.Holders, record.Facts.Pruned, record.Facts.PrunedIn = nil, true, c.History()
			} else {
				cmd.Prune = []ledger.Pruning{{First: s.Key, Count: 1, History: lost}}
			}
			cmd.Adopt = []ledger.Adoption{{Key: s.Key, Record: record}}
			require.Equal(t, ledger.Accepted, c.Apply(cmd).Adopted[0])
			c.startAll()
			time.Sleep(10 * sweepAfter)
			require.Zero(t, c.swept())
			require.Len(t, c.Record(s).Holders, 2)

			require.Equal(t, 1, c.Apply(ledger.Command{Prune: []ledger.Pruning{{First: s.Key, Count: 1, History: c.History()}}}).Pruned.Segments)
			time.Sleep(10 * sweepAfter)
			require.EqualValues(t, 2, c.swept())
		})
	}
}
