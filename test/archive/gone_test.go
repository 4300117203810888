//go:build linux

package archive_test

import (
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/rig"
)

// shelf is a cluster whose archive the test fills itself, which is far quicker than to fill the disks.
type shelf struct {
	*rig.Cluster
	t      *testing.T
	bucket *buckettest.Front
}

const location = "s3://" + buckettest.Bucket + "/wick"

func newBucket(t *testing.T, latency time.Duration) *buckettest.Front {
	return buckettest.Start(t).Front(t, latency)
}

func newShelf(t *testing.T, bucket *buckettest.Front, location string) shelf {
	return shelf{rig.Up(t, rig.Options{Catalog: rig.Titles(9, 8), Flags: []string{"--archive", location}, Env: bucket.Env()}), t, bucket}
}

// folder waits for the one that the cluster makes besides those that are known.
func (s shelf) folder(known ...string) (folder string) {
	rig.Await(s.t, "the archive works", func() bool { return s.Metric("wick_archive_writable") == 3 })
	for key := range s.bucket.List("wick/") {
		if found, _, ok := strings.Cut(key, ".probes/"); ok && !slices.Contains(known, found) {
			folder = found
		}
	}
	require.NotEmpty(s.t, folder)
	return folder
}

func (s shelf) stock(folder string, ids ...string) {
	for _, id := range ids {
		s.bucket.Put(folder+id+"/first", []byte("1"))
		s.bucket.Put(folder+id+"/second", []byte("2"))
	}
}

// stocked lists the revisions that have any object or version.
func (s shelf) stocked() []string {
	ids := map[string]bool{}
	for o := range s.bucket.Client.ListObjectsIter(s.t.Context(), buckettest.Bucket, minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
		require.NoError(s.t, o.Err)
		if id := filepath.Base(filepath.Dir(o.Key)); id != ".probes" && !o.IsDeleteMarker && !strings.HasSuffix(o.Key, "/") {
			ids[id] = true
		}
	}
	return slices.Sorted(maps.Keys(ids))
}

func (s shelf) erases(id string) {
	s.t.Helper()
	assert.Contains(s.t, s.Wick("catalog", "delete", id, "--yes", "--wait"), "The last copy is gone")
	assert.NotContains(s.t, s.stocked(), id)
}

func (s shelf) fails(id, pattern string) {
	s.t.Helper()
	said := s.Refuses("catalog", "delete", id, "--yes", "--wait")
	assert.Regexp(s.t, pattern, said)
	assert.NotContains(s.t, said, "is gone")
}

func TestGoneMeansGone(t *testing.T) {
	rig.Parallel(t)
	s := newShelf(t, newBucket(t, 0), "s3://mistyped/wick")
	s.fails("t00001", "s3://mistyped/wick/ may still have objects.*bucket does not exist")
	rig.Kill(s.Nodes...)
	for _, n := range s.Nodes {
		n.Argv = append(n.Argv, "--archive", location)
		n.Start()
	}
	s.Coordinator()
	first := s.folder()
	s.stock(first, "t00002", "t00003", "t00004", "t00004~2", "t00004~3", "t00005", "t00009")
	title, err := s.Nodes[0].API.Title(t.Context(), "t00002")
	require.NoError(t, err)
	s.stock(first, title.Tracks[0].ID)
	s.erases("t00002")
	assert.NotContains(t, s.stocked(), title.Tracks[0].ID)

	s.Note("the bucket denies deletes")
	s.bucket.Fail(buckettest.Keeping)
	s.fails("t00003", first+" still has 2 objects of t00003~1: .*Access Denied")
	said, _ := s.Try("status")
	assert.Contains(t, said, "still has 2 objects of t00003~1")
	s.erases("t00008") // of which it has nothing
	s.bucket.Fail(buckettest.Secretive)
	s.erases("t00003")

	s.Note("every ledger is lost, and there is no backup")
	s.Wick("catalog", "import", s.WriteFile("cut.csv", "id,duration\nt00004,12\nforgotten,8\n"), "--replace")
	for _, id := range []media.TitleID{"t00004~2", "forgotten"} {
		s.Nodes[0].Segment(media.Key{Title: id}).Whole(t)
	}
	rig.Kill(s.Nodes...)
	for _, n := range s.Nodes {
		rig.Run(t, "rm", "-r", filepath.Join(n.Data, "raft"), filepath.Join(n.Data, "ledger"))
		n.Start()
		rig.Await(t, n.ID+" answers", func() bool { return n.Get("/readyz").Err == nil })
	}
	rig.Run(t, rig.Binary(t), "recover", "--accept-loss", "--no-backup", "--cluster", filepath.Join(s.Dir, local.ClusterFileName))
	s.Coordinator()
	s.Wick("catalog", "import", s.WriteFile("again.csv", rig.Titles(9, 8)), "--skip-bad")
	s.fails("t00004", "--folders-gone unknown")
	s.Wick("catalog", "delete", "t00004", "--yes", "--folders-gone", "unknown")
	s.erases("t00004")
	s.erases("forgotten")
	for _, n := range s.Nodes {
		assert.Empty(t, n.Copies())
	}
	second := s.folder(first)

	s.Note("the bucket keeps versions")
	require.NoError(t, s.bucket.Client.EnableVersioning(t.Context(), buckettest.Bucket))
	s.stock(second, "t00005", "t00005", "t00006")
	s.fails("t00006", "may keep old versions")
	s.bucket.Fail(buckettest.Healthy)
	s.erases("t00005")
	s.erases("t00006")
	assert.Equal(t, []string{"t00009"}, s.stocked())
}

func TestAClusterSaysWhatIsLeftInTheFolderOfAnother(t *testing.T) {
	rig.Parallel(t)
	original := newShelf(t, newBucket(t, 0), location)
	theirs, backup := original.folder(), filepath.Join(t.TempDir(), "ledger.backup")
	original.stock(theirs, "t00001")
	original.Wick("ledger", "backup", backup)

	clone := newShelf(t, original.bucket, location)
	own := clone.folder(theirs)
	clone.stock(own, "t00001")
	clone.Wick("ledger", "restore", backup)
	clone.fails("t00001", theirs+" still has 2 objects of t00001~1: .*another cluster's")
	assert.Empty(t, clone.bucket.List(own+"t00001/"))
	assert.Len(t, clone.bucket.List(theirs+"t00001/"), 2)
	clone.erases("t00002")

	original.erases("t00001")
	clone.erases("t00001")
}

func TestAMachineThatJoinsIsToldToGiveTheOthersArchive(t *testing.T) {
	s := newShelf(t, newBucket(t, 0), location)
	advice, _ := rig.Run(t, rig.Binary(t), "join", "--remote", "--host", "127.0.0.9", "--port", strconv.Itoa(rig.Ports(t)), "--cluster", filepath.Join(s.Dir, local.ClusterFileName))
	require.Contains(t, advice, "--archive "+location)
}
