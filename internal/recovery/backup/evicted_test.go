package backup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

var evicted = ledger.Record{Digest: media.Sum([]byte("evicted")), Size: 7, Facts: ledger.Facts{Archived: true}}

// bucket has the labels of segments, by folder. Its present location is "s3://new/".
type bucket map[string]map[media.Key]ledger.Label

func (b bucket) Folders(context.Context) ([]string, error) {
	return slices.DeleteFunc(slices.Collect(maps.Keys(b)), func(folder string) bool { return folder[:9] != "s3://new/" }), nil
}

func (b bucket) List(_ context.Context, folder ledger.Archive, wanted func(media.Key) bool, visit func(ledger.Object) bool) error {
	for key, label := range b[folder.Folder] {
		if wanted(key) {
			visit(ledger.Object{Adoption: ledger.Adoption{Key: key, Record: evicted}, Label: label})
		}
	}
	return nil
}

// Adopt copies into the folder "s3://new/own/".
func (b bucket) Adopt(_ context.Context, key media.Key, _ ledger.Record) (bool, error) {
	copying.Lock()
	defer copying.Unlock()
	label, found := b["s3://first/"][key]
	if found {
		b["s3://new/own/"][key] = label
	}
	return found, nil
}

var copying sync.Mutex

func TestACloneRecordsOnlyTheObjectsThatItHasCopied(t *testing.T) {
	first, b := newCluster(t, time.Hour), bucket{"s3://first/": {}, "s3://new/own/": {}}
	var cmd ledger.Command
	for index := range uint32(2*copiesAtOnce + 2) {
		key := media.Key{Title: "a", Index: index}
		cmd.Adopt, b["s3://first/"][key] = append(cmd.Adopt, ledger.Adoption{Key: key, Record: evicted}), ""
	}
	gone := media.Key{Title: "a", Index: 3}
	delete(b["s3://first/"], gone)

	clone := empty()
	restore := clone.restoreFrom(t, read(t, first.must(t, cmd).backUp(t)), keyOf(1))
	require.Zero(t, clone.Records())
	found, err := restore.Evicted(t.Context(), b)
	require.ErrorContains(t, err, "no folder in reach has 1 of the backup's archived segments")
	require.Equal(t, len(cmd.Adopt)-1, found)
	require.Equal(t, b["s3://first/"], b["s3://new/own/"])
	_, saved, err := clone.Record(gone)
	require.NoError(t, err)
	require.False(t, saved)
}

func (c cluster) folder() string { return "s3://new/1-" + c.origin.History.String() + "/" }

func (c cluster) label(t *testing.T) ledger.Label { return ledger.LabelOf(c.current(t, "a").Plan) }

// evicts gives a bucket with one segment of the cluster's title "a".
func (c cluster) evicts(t *testing.T) bucket {
	return bucket{c.folder(): {{Title: "a", Index: 1}: c.label(t)}}
}

// finds gives how many segments a restore finds in a bucket.
func (c cluster) finds(t *testing.T, b bucket, backup []byte) int {
	found, err := c.restoreFrom(t, read(t, backup), keyOf(1)).Evicted(t.Context(), b)
	require.NoError(t, err)
	return found
}

func TestSegmentsThatWereEvictedAfterTheBackupAreFoundInTheArchive(t *testing.T) {
	lost := newCluster(t, time.Minute, "recorded")
	earlier, borrowed := ledger.Archive{Folder: "s3://old/1-a/"}, ledger.Archive{Folder: "s3://old/2-b/", Cleared: ledger.Borrowed}
	lost.must(t, ledger.Command{Settings: []ledger.Setting{earlier.Setting(), borrowed.Setting()}})
	next, label := lost.recovered(t, nil).must(t, add(sourced("later", "/l"))), lost.label(t)
	require.Equal(t, 2, next.finds(t, bucket{
		earlier.Folder:      {{Title: "a"}: label, {Title: "a", Index: 1}: label, {Title: "later"}: label},
		borrowed.Folder:     {{Title: "a", Index: 2}: label},
		lost.folder():       {{Title: "a", Index: 3}: label},
		"s3://new/1-other/": {{Title: "a", Index: 4}: "other media", {Title: "a", Index: 5}: "", {Title: "unknown"}: label},
	}, lost.backUp(t)))
	require.Len(t, next.Archives(), 4)
	record, _, err := next.Record(media.Key{Title: "a", Index: 1})
	require.NoError(t, err)
	require.True(t, record.Evicted() && record.Digest == evicted.Digest)
}

func TestEvictedSegmentsAreFoundAfterAReturnToSnapshots(t *testing.T) {
	c := newCluster(t, time.Minute, "recorded")
	backup := c.backUp(t)
	require.Equal(t, 1, c.rolledBack(t, c.snapshot(t)).finds(t, c.evicts(t), backup))
}

func TestSegmentsThatWereEvictedBetweenTwoRecoveriesAreFound(t *testing.T) {
	lost := newCluster(t, time.Minute, "recorded")
	between := lost.recovered(t, nil)
	between.merge(t, lost.backUp(t), keyOf(1))
	require.Equal(t, 1, between.recovered(t, nil).finds(t, between.evicts(t), lost.backUp(t)))
}

func TestARepeatedRestoreFindsWhatTheFirstCouldNotList(t *testing.T) {
	c := newCluster(t, time.Minute, "recorded")
	old := c.snapshot(t)
	backup := c.must(t, withdraw("a", true)).backUp(t)
	back := c.rolledBack(t, old)
	back.merge(t, backup, keyOf(1))
	require.Equal(t, 1, back.finds(t, c.evicts(t), backup))
}

// twoCuts is a cluster that has given the id "a" to other media since it returned from a snapshot, and its bucket.
func twoCuts(t *testing.T) (cluster, bucket) {
	c := empty().must(t, add(sourced("other", "/o")))
	old, second := c.snapshot(t), sourced("a", "/second-cut")
	second.Plan.Source.Fingerprint = "second"
	c.must(t, add(sourced("a", "/first-cut")))
	return c.rolledBack(t, old).must(t, add(second)), c.evicts(t)
}

func TestABackupFromAfterAReturnToSnapshotsTakesNoObjectOfTheLostMedia(t *testing.T) {
	back, b := twoCuts(t)
	require.Zero(t, back.finds(t, b, back.backUp(t)))
}

func TestARecoveryAfterAReturnToSnapshotsTakesNoObjectOfTheLostMedia(t *testing.T) {
	back, b := twoCuts(t)
	require.Zero(t, back.recovered(t, nil).finds(t, b, back.backUp(t)))
	b[back.folder()][media.Key{Title: "a", Index: 2}] = back.label(t)
	require.Equal(t, 1, back.recovered(t, nil).finds(t, b, back.backUp(t)))
}

func TestARestoreTakesNoUnlabelledObjectOfTheLostMedia(t *testing.T) {
	back, _ := twoCuts(t)
	b := bucket{back.folder(): {{Title: "a", Index: 1}: ""}}
	require.Zero(t, back.finds(t, b, back.backUp(t)))
	found := back.recovered(t, nil).finds(t, b, back.backUp(t))
	require.Zero(t, found)
}

func TestARestoreListsAFolderWhoseSegmentsTheBackupRecordsOnDisks(t *testing.T) {
	lost := newCluster(t, time.Minute, "recorded")
	next := lost.recovered(t, nil)
	require.Zero(t, next.finds(t, bucket{lost.folder(): {{Title: "a"}: lost.label(t)}}, lost.backUp(t)))
	require.Len(t, next.Archives(), 1)
	require.Equal(t, lost.folder(), next.Archives()[0].Folder)
}

func TestASearchThatMeetsALostTitleLeavesItsReturnToRepair(t *testing.T) {
	for _, c := range []cluster{empty(), newCluster(t, time.Minute)} {
		lacksIt := c.TitleCount() == 0
		require.NoError(t, c.target(keyOf(1)).FindEvicted(t.Context(), newCluster(t, time.Minute).evicts(t)))
		require.False(t, c.ArchiveIsUnsearched())
		c.must(t, replaceWith(film("b", 1)))
		require.Equal(t, lacksIt, c.ArchiveIsUnsearched())
	}
}
