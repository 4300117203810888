package backup

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

var evicted = ledger.Record{Digest: media.Sum([]byte("evicted")), Size: 7, Facts: ledger.Facts{Archived: true}}

// bucket has the labels of segments, by folder. Its present location is "s3://new/".
// It wrote each segment at the time that is its index.
type bucket map[string]map[media.Key]ledger.Label

func (b bucket) Folders(context.Context) ([]string, error) {
	return slices.DeleteFunc(slices.Collect(maps.Keys(b)), func(folder string) bool { return folder[:9] != "s3://new/" }), nil
}

func (b bucket) List(_ context.Context, folder ledger.Archive, wanted func(media.Key) bool, visit func(ledger.Object) bool) error {
	for key, label := range b[folder.Folder] {
		if wanted(key) {
			visit(ledger.Object{Adoption: ledger.Adoption{Key: key, Record: evicted}, Label: label, Written: int64(key.Index)})
		}
	}
	return nil
}

func (bucket) Clock() int64 { return 0 }

func (c cluster) folder() string { return "s3://new/1-" + c.origin.History.String() + "/" }

func (c cluster) label(t *testing.T) ledger.Label { return ledger.LabelOf(c.current(t, "a").Plan) }

// evicts gives a bucket with one segment of the cluster's title "a".
func (c cluster) evicts(t *testing.T) bucket {
	return bucket{c.folder(): {{Title: "a", Index: 1}: c.label(t)}}
}

// finds gives how many segments a restore finds in a bucket.
func (c cluster) finds(t *testing.T, b bucket, backup []byte) int {
	m, err := read(t, backup).Into(c.target(keyOf(1)))
	require.NoError(t, err)
	_, err = m.Run()
	require.NoError(t, err)
	found, err := m.Evicted(t.Context(), b)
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
	require.Len(t, next.Archives(), 3)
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

func TestSegmentsThatAnEarlierReleaseEvictedAfterTheBackupAreFound(t *testing.T) {
	lost := newCluster(t, time.Minute, "recorded")
	found := lost.recovered(t, nil).finds(t, bucket{lost.folder(): {{Title: "a", Index: 1}: ""}}, lost.backUp(t))
	require.Equal(t, 1, found)
}

func TestARecoveryAfterAReturnToSnapshotsTakesNoUnlabelledObjectOfTheLostMedia(t *testing.T) {
	back, _ := twoCuts(t)
	back.origin.After = 2
	b := bucket{back.folder(): {{Title: "a", Index: 1}: ""}}
	require.Zero(t, back.finds(t, b, back.backUp(t)))
	require.Zero(t, back.recovered(t, nil).finds(t, b, back.backUp(t)))
	b[back.folder()][media.Key{Title: "a", Index: 2}] = ""
	require.Equal(t, 1, back.recovered(t, nil).finds(t, b, back.backUp(t)), "what was evicted after the backup")
}

func TestABackupThatLacksTheBucketsTimeTakesNoUnlabelledObjectOfTheLostMedia(t *testing.T) {
	back, _ := twoCuts(t)
	b := bucket{back.folder(): {{Title: "a", Index: 1}: ""}}
	require.Zero(t, back.finds(t, b, back.backUp(t)))
	found := back.recovered(t, nil).finds(t, b, back.backUp(t))
	known.Bug(t, func(t require.TestingT) { require.Zero(t, found) })
}
