package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func TestASegmentKeepsItsBytesThoughARecoveryLostItsRecord(t *testing.T) {
	lost := newCluster(t, time.Minute, "first")
	next := newCluster(t, time.Minute, "encoded again")
	next.origin.Cluster = lost.origin.Cluster
	require.Equal(t, 1, next.merge(t, lost.backUp(t), keyOf(1)).Conflicts)
	record, _, err := next.Record(media.Key{Title: "a"})
	require.NoError(t, err)
	known.Limit(t, "actual *: media.Digest{0xd7, 0x52,", func(t require.TestingT) { require.Equal(t, media.Sum([]byte("first")), record.Digest) })
}

func TestARestoreKeepsTwoOldRevisionsWithOneNumber(t *testing.T) {
	lost, next := newCluster(t, time.Minute, "body"), newCluster(t, time.Hour)
	next.origin.Cluster = lost.origin.Cluster
	result := next.merge(t, lost.backUp(t), keyOf(1))
	known.Limit(t, `was \[a\]`, func(t require.TestingT) { require.Empty(t, result.LeftOut) })
}

// The deletion and the revision fit both orders, and in one of them the film must stay. So it is kept, and only
// the operator can put it on air.
func TestARevisionThatADeletionNeverSawIsKeptOffAirAndNamed(t *testing.T) {
	lost := empty().must(t, replaceWith(first))
	back := lost.rolledBack(t, lost.snapshot(t))
	earlier := lost.must(t, replaceWith(second)).backUp(t)
	later := back.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}}).backUp(t)
	next := back.recovered(t, nil)
	next.merge(t, later, keyOf(1))
	next.merge(t, earlier, keyOf(1))
	require.True(t, next.isDisputed(t, "a"))
	require.True(t, next.current(t, "a").Withdrawn)
	require.Len(t, next.revisions(t, "a"), 1, "the revision that the deletion saw is gone")

	next.must(t, withdraw("a", false))
	require.False(t, next.current(t, "a").Withdrawn)
	require.Equal(t, second.Content(), next.onAir(t, "a").Content())
}

func TestARevisionThatOutlivedItsBackupsComesBackFromDisksOfVersion6(t *testing.T) {
	lost := ofVersion6().must(t, replaceWith(first))
	backup := lost.backUp(t)
	disk := lost.must(t, replaceWith(second)).must(t, remove(first.ID)).note(t)
	next := lost.recovered(t, nil).withOld(t, disk).upgraded(t)
	next.merge(t, backup, keyOf(1))
	known.Limit(t, "not to be nil", func(check require.TestingT) { require.NotNil(check, next.onAir(t, "a")) })

	require.True(t, next.isDisputed(t, "a"))
	next.merge(t, lost.backUp(t), keyOf(1))
	next.requireOnAir(t, second)
}
