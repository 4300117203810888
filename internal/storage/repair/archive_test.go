package repair_test

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/disk"
	"github.com/wick-cluster/wick/internal/storage/disk/disktest"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

// archived is a cluster of three hosts with a prefix of its own in a real bucket.
type archived struct {
	*cluster
	bucket *buckettest.Front
}

func TestArchive(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t)
	for name, test := range map[string]func(*testing.T, archived){
		"a segment leaves and returns":            leavesAndReturns,
		"saves are written through once":          savesAreWrittenThroughOnce,
		"so is one whose claim was late":          lateClaimIsWrittenThrough,
		"segments outlive both holders":           segmentsOutliveBothHolders,
		"lost holders cost no bytes":              lostHoldersCostNoBytes,
		"older segments are uploaded":             olderSegmentsAreUploaded,
		"so are the saves of an outage":           savesOfAnOutageAreUploadedAfterIt,
		"and uploads that were cut off":           cutOffUploadsAreRepeated,
		"stranded uploads are counted once":       strandedUploadsAreCountedOnce,
		"one holder uploads though both evict":    oneHolderUploadsThoughBothEvict,
		"a deletion overtakes uploads":            deletionOvertakesUploads,
		"the idlest leave first":                  idlestLeaveFirst,
		"a copy stays until it was read back":     staysUntilReadBack,
		"a lost object is written again":          lostObjectIsWrittenAgain,
		"lost holders need no encode":             lostHoldersNeedNoEncode,
		"a silent bucket calls for an encode":     silentBucket,
		"deletion reaches the bucket":             deletionReachesTheBucket,
		"a failure says when its try began":       failureSaysWhenItBegan,
		"a missing bucket holds nothing up":       missingBucket,
		"a backup's folder may be another's":      borrowedFolders,
		"survivors outlive a lost object":         survivorsOutliveLostObjects,
		"survivors outlive a retired bucket":      survivorsOutliveTheBucket,
		"a clone erases only its own":             cloneErasesOnlyItsOwn,
		"a clone evicts to its own folder":        cloneEvictsToItsOwnFolder,
		"a recovered cluster erases its own":      recoveredClusterErases,
		"a slow repair holds up no eviction":      evictionBesideASlowRepair,
		"nor does one that begins at the start":   evictionBesideARepairFromTheStart,
		"a slow link sets the pace":               evictionOverASlowLink,
		"a bucket with locks takes uploads":       lockingBucket,
		"an unanswered upload may yet land":       unansweredUpload,
		"late placeholders let no upload in":      latePlaceholdersLetNoUploadIn,
		"pruning erases nothing in it":            pruningLeavesTheArchive,
		"a restart delays no deletion":            restartDelaysNoDeletion,
		"so may one that was sent again":          repeatedUpload,
		"a lost object is made again unasked":     lostObjectIsMadeAgain,
		"the check goes on where it was":          checkGoesOnFromTheLedger,
		"a late upload is erased":                 lateUploadIsErased,
		"a failing bucket has lost nothing":       failingBucketLostNothing,
		"a clone copies what it borrowed":         cloneCopiesWhatItBorrowed,
		"suspended versioning may keep a film":    suspendedVersioning,
		"a version's id need not mean versions":   versionlessBucket,
		"marks erase no later revision":           marksEraseNoLaterRevision,
		"deletion finds forgotten tracks":         deletionFindsForgottenTracks,
		"a listing gives every record":            listingGivesRecords,
		"a failed first search is repeated":       failedFirstSearchIsRepeated,
		"status names an earlier location":        earlierLocationFails,
		"nothing is evicted without the location": nothingWithoutLocation,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newArchived(t, server))
		})
	}
}

func newArchived(t *testing.T, server *buckettest.Server) archived {
	c := archived{newCluster(t, "a", "b", "c"), server.Front(t, 0)}
	c.Connect = c.bucket.Connect
	c.Apply(ledger.Command{})
	c.moveTo(t.Name())
	// SeaweedFS stalls writes for about 15 s after its start.
	require.Eventually(t, func() bool {
		return c.Node(1).Archive.Writable() && c.Node(2).Archive.Writable() && c.Node(3).Archive.Writable()
	}, 3*patience, poll)
	return c
}

// moveTo starts the nodes with an archive under the prefix, or with none.
func (c archived) moveTo(prefix string) {
	c.Location = ""
	if prefix != "" {
		c.Location = "s3://" + buckettest.Bucket + "/" + prefix
	}
	for _, stop := range c.stops {
		stop()
	}
	for _, m := range c.Peers.Members() {
		c.Restart(m.ID, c.Node(m.ID).Disk)
	}
	c.startAll()
}

// leave gives each disk room for so many more bytes of copies, beyond what is kept for playback.
func (c archived) leave(spare uint64, nodes ...member.ID) {
	for _, id := range nodes {
		c.Node(id).Disk.Free.Store(2*c.Node(id).Store.Health().PlaybackShare() + spare)
	}
	for _, id := range nodes {
		n := c.Node(id)
		require.Eventually(c.t, func() bool { return n.Store.Health().Free == n.Disk.Free.Load() }, patience, poll)
	}
}

func (c archived) evictAll() {
	c.leave(0, 1, 2, 3)
	require.Eventually(c.t, func() bool { return c.Ledger.Copies() == 0 }, patience, poll)
	for id := range c.services {
		c.awaitTidiness(id)
		require.NoError(c.t, c.Node(id).Archive.AwaitUploads()) // both holders may have begun one
	}
	c.leave(disktest.Capacity/2, 1, 2, 3)
	// Both holders may upload a segment. If the server stalls, the second would undo the test's next step.
	require.Eventually(c.t, c.bucket.Settled, patience, poll)
}

func (c archived) watch(on member.ID, s copiestest.Segment) {
	c.t.Helper()
	body, err := fetch(c.t.Context(), c.Node(on), s.Key, c.Record(s))
	require.NoError(c.t, err)
	require.Equal(c.t, s.Body, body)
}

// objects lists the keys of the segments under the test's prefix.
func (c archived) objects() []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(c.bucket.List(c.t.Name()+"/"))), func(key string) bool { return strings.Contains(key, "/.") })
}

// recallAll watches every segment once, which must bring it back.
func (c archived) recallAll() {
	for i, s := range c.segments {
		c.watch(member.ID(1+i%3), s)
	}
	c.awaitHealth()
}

func leavesAndReturns(t *testing.T, c archived) {
	never(t, func() bool { return c.Ledger.Evicted() > 0 }, 100*poll)
	c.evictAll()
	require.Len(t, c.objects(), len(c.segments))
	require.Zero(t, c.reported())

	c.SetDown(1, 2) // which makes the third look for segments that have no holder
	never(t, func() bool { return c.reported() > 0 }, 100*poll)
	c.SetDown()
	c.recallAll()
	require.Empty(t, c.reencoded())
}

func idlestLeaveFirst(t *testing.T, c archived) {
	c.add(13, 1, 2)
	onFirst := slices.DeleteFunc(slices.Clone(c.segments), func(s copiestest.Segment) bool { return !slices.Contains(c.Record(s).Holders, 1) })
	time.Sleep(3 * time.Second) // use is timed in whole seconds
	watched := onFirst[:len(onFirst)/2]
	for i, s := range watched { // n1 sees only half of these
		c.watch(c.Record(s).Holders[i%2], s)
	}
	c.moveTo(t.Name())
	c.leave(2*size, 1)
	require.Eventually(t, func() bool { return c.Ledger.Evicted() >= 4 }, patience, poll)
	never(t, func() bool {
		return slices.ContainsFunc(watched, func(s copiestest.Segment) bool { return c.Record(s).Evicted() })
	}, 10*poll)
}

func staysUntilReadBack(t *testing.T, c archived) {
	for _, fault := range []buckettest.Fault{buckettest.Dropping, buckettest.Garbling} {
		c.bucket.Fail(fault)
		c.leave(0, 1, 2, 3)
		// A stall of the server may be reported first.
		require.Eventually(t, func() bool { c.Assess(); return strings.Contains(c.Room().ArchiveFault, "read back") }, patience, poll)
		never(t, func() bool { return c.Ledger.Evicted() > 0 || c.swept() > 0 }, 300*poll)
	}
	c.bucket.Fail(buckettest.Healthy)
	c.evictAll()
	c.recallAll()
}

func lostObjectIsWrittenAgain(t *testing.T, c archived) {
	c.evictAll()
	c.recallAll()
	objects := c.objects()
	c.remove(objects[:1])
	c.bucket.Put(objects[1], make([]byte, size))
	c.evictAll()
	c.moveTo(t.Name()) // so that nothing is in memory
	c.recallAll()
	require.Empty(t, c.reencoded())
}

func lostHoldersNeedNoEncode(t *testing.T, c archived) {
	c.evictAll()
	c.recallAll()
	lost := c.Record(c.segments[0]).Holders
	c.SetDown(lost...)
	require.Eventually(t, func() bool { return c.Record(c.segments[0]).Evicted() }, patience, poll)
	c.SetDown()

	// A backup from before the evictions names holders that have nothing.
	c.evictAll()
	folders := c.Ledger.Archives()
	for _, stop := range c.stops {
		stop()
	}
	c.LoseLedger()
	c.Import(copiestest.Length)
	backup := ledger.Command{Settings: []ledger.Setting{folders[0].Setting()}}
	for _, s := range c.segments {
		backup.Adopt = append(backup.Adopt, ledger.Adoption{Key: s.Key, Record: ledger.Record{Digest: s.Digest, Size: size, Holders: []member.ID{1, 2}}})
	}
	c.Apply(backup)
	c.startAll()
	require.Eventually(t, func() bool { return c.Ledger.Copies() == 0 }, patience, poll)
	c.recallAll()
	require.Empty(t, c.reencoded())
}

func silentBucket(t *testing.T, c archived) {
	c.scrub(halted)
	c.evictAll()
	s := c.segments[0]
	c.bucket.Fail(buckettest.Garbling)
	_, err := fetch(t.Context(), c.Node(1), s.Key, c.Record(s))
	require.ErrorIs(t, err, copies.ErrUnreachable)

	c.bucket.Fail(buckettest.Hanging)
	body, err := c.Node(1).Read(t.Context(), s.Key, c.Record(s), func() { c.bucket.Fail(buckettest.Healthy) })
	require.NoError(t, err, "the read listens on beside the encode")
	require.Equal(t, s.Body, body.Bytes())
}

func (c archived) cleared() bool {
	return !slices.ContainsFunc(c.Ledger.Archives(), func(a ledger.Archive) bool { return a.Cleared < c.Ledger.Deletions() })
}

func deletionReachesTheBucket(t *testing.T, c archived) {
	c.evictAll()
	c.recallAll()
	c.moveTo(t.Name() + "/later") // the first folder stays in use
	late := c.objects()[0]
	c.stops[1]()
	c.SetDown(1)
	c.bucket.Fail(buckettest.Refusing)
	c.deleteTitle()
	require.Eventually(t, func() bool { return c.Node(2).Store.Empty() && c.Node(3).Store.Empty() }, patience, poll)
	c.bucket.Fail(buckettest.Healthy)
	require.Eventually(t, func() bool { return len(c.objects()) == 0 }, patience, 10*poll)
	require.False(t, c.cleared(), "n1 may be in the middle of an upload")

	c.bucket.Put(late, c.segments[0].Body)
	c.Restart(1, c.Node(1).Disk)
	c.SetDown()
	c.start(1)
	require.Eventually(t, c.cleared, patience, poll)
	require.Empty(t, c.objects())
	require.True(t, c.Node(1).Store.Empty())
}

// A ledger of version 2 lists every location that a node was ever given.
func missingBucket(t *testing.T, c archived) {
	c.Apply(ledger.Command{Settings: []ledger.Setting{ledger.Archive{Folder: "s3://a-mistake/wick/"}.Setting()}})
	c.evictAll()
	c.deleteTitle()
	require.Eventually(t, c.cleared, patience, poll)
	require.Empty(t, c.objects())
}

func borrowedFolders(t *testing.T, c archived) {
	c.evictAll()
	first := c.Ledger.Archives()[0]
	c.moveTo(t.Name() + "-staging")
	c.Apply(ledger.Command{Settings: []ledger.Setting{ledger.Archive{Folder: first.Folder, Cleared: ledger.Borrowed}.Setting()}})
	c.recallAll()
	require.Eventually(t, func() bool { return len(c.Ledger.Archives()) == 2 }, patience, poll)
	c.deleteTitle()
	require.Eventually(t, c.cleared, patience, poll)
	require.Len(t, c.objects(), len(c.segments))

	c.moveTo(t.Name())
	require.Eventually(t, func() bool { return len(c.objects()) == 0 }, patience, 10*poll)
}

// restore loses the ledger, and merges a backup from when every segment was evicted before any node looks.
func (c archived) restore() {
	var backup ledger.Command
	for _, a := range c.Ledger.Archives() {
		backup.Settings = append(backup.Settings, ledger.Archive{Folder: a.Folder, Cleared: ledger.Borrowed}.Setting())
	}
	for _, s := range c.segments {
		record := ledger.Record{Digest: s.Digest, Size: size, Facts: ledger.Facts{Archived: true}}
		backup.Adopt = append(backup.Adopt, ledger.Adoption{Key: s.Key, Record: record})
	}
	for _, stop := range c.stops {
		stop()
	}
	c.LoseLedger()
	c.Apply(ledger.Command{})
	c.Import(copiestest.Length)
	c.Apply(backup)
	require.EqualValues(c.t, len(c.segments), c.Ledger.Evicted())
	c.startAll()
}

func (c archived) remove(objects []string) {
	for _, key := range objects {
		require.NoError(c.t, c.bucket.Client.RemoveObject(c.t.Context(), buckettest.Bucket, key, minio.RemoveObjectOptions{}))
	}
}

func survivorsOutliveLostObjects(_ *testing.T, c archived) {
	c.scrub(halted)
	c.evictAll()
	c.recallAll()
	objects := c.objects()
	c.remove(objects[1:])
	c.bucket.Put(objects[0], make([]byte, size))
	c.noEncoder = true
	c.restore()
	c.awaitHealth()
}

func survivorsOutliveTheBucket(_ *testing.T, c archived) {
	c.evictAll()
	c.recallAll()
	c.bucket.Fail(buckettest.Refusing)
	c.noEncoder = true
	c.restore()
	c.awaitHealth()
}

// clone goes on as another cluster that has the same location and a backup. It returns the first one's objects.
func (c archived) clone() []string {
	c.evictAll()
	first := c.objects()
	c.Mark = "0ddba115"
	c.restore()
	require.Eventually(c.t, func() bool { return len(c.Ledger.Archives()) == 2 }, patience, poll)
	return first
}

func cloneErasesOnlyItsOwn(t *testing.T, c archived) {
	first := c.clone()
	c.recallAll()
	c.evictAll()
	c.deleteTitle()
	require.Eventually(t, c.cleared, patience, poll)
	require.ElementsMatch(t, first, c.objects())
}

func cloneEvictsToItsOwnFolder(t *testing.T, c archived) {
	c.scrub(halted)
	first := c.clone()
	c.recallAll()
	c.evictAll()
	c.remove(first) // as the first cluster does when it deletes the title
	c.moveTo(t.Name())
	c.recallAll()
}

func recoveredClusterErases(t *testing.T, c archived) {
	c.evictAll()
	c.restore()
	c.deleteTitle()
	require.Eventually(t, func() bool { return len(c.objects()) == 0 }, patience, 10*poll)
}

func nothingWithoutLocation(t *testing.T, c archived) {
	c.evictAll()
	c.moveTo("")
	c.recallAll()
	c.leave(0, 1, 2, 3)
	never(t, func() bool { return c.Ledger.Evicted() > 0 }, 200*poll)
}

func earlierLocationFails(t *testing.T, c archived) {
	c.evictAll()
	first, s := c.Ledger.Archives()[0].Folder, c.segments[0]
	c.moveTo("") // so that no probe meets the fault
	c.bucket.Fail(buckettest.Denying)
	_, err := c.Node(1).Archive.Get(t.Context(), s.Copy, size, nil)
	require.Error(t, err)
	c.Assess()
	require.Contains(t, c.Room().ArchiveFault, "n1: read from "+first)

	c.bucket.Fail(buckettest.Healthy)
	require.Eventually(t, func() bool { _, err := c.Node(1).Archive.Get(t.Context(), s.Copy, size, nil); return err == nil }, patience, poll)
	c.Assess()
	require.Empty(t, c.Room().ArchiveFault)
}

func evictionBesideASlowRepair(t *testing.T, c archived) { evictBesideARepair(t, c, 10*poll) }

func evictionBesideARepairFromTheStart(t *testing.T, c archived) { evictBesideARepair(t, c, 1) }

func evictBesideARepair(t *testing.T, c archived, grace time.Duration) {
	c.add(40, 1, 2)
	c.add(40, 1, 3)
	c.tune = func(cfg *repair.Config) { cfg.Rate, cfg.Grace = 1, grace }
	c.SetDown(3)
	c.moveTo(t.Name())
	require.Eventually(t, func() bool { return c.reported() > 0 }, patience, poll)
	time.Sleep(100 * poll) // past the grace
	c.leave(0, 1)
	require.Eventually(t, func() bool { return c.Ledger.Held(1) == 0 && c.Node(1).Store.Empty() }, patience, poll)
}

func evictionOverASlowLink(t *testing.T, c archived) {
	c.add(200, 1, 2)
	c.bucket.Fail(buckettest.Narrow)
	c.leave(0, 1, 2)
	require.Eventually(t, func() bool { return c.Ledger.Evicted() >= 10 }, patience, poll)
}

func lockingBucket(_ *testing.T, c archived) {
	c.bucket.Fail(buckettest.Locking)
	c.evictAll()
}

// withoutConditions has the first node find out that the bucket has no conditional writes.
func (c archived) withoutConditions() {
	c.awaitRest()
	c.bucket.RefuseConditions()
	c.moveTo(c.t.Name()) // since a process tries that once, at its first upload
	c.awaitRest()
	last := c.segments[len(c.segments)-1]
	require.NoError(c.t, c.Node(1).Archive.Put(c.t.Context(), last.Copy, last.Body))
}

func TestADeletionStopsAnUploadThatIsDeliveredHoweverLate(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	c.awaitRest()
	c.remove(c.objects())
	fresh, again, a := c.segments[0], c.segments[1], c.Node(1).Archive
	require.NoError(t, a.Put(t.Context(), again.Copy, again.Body))
	c.bucket.Fail(buckettest.Holding)
	require.Error(t, a.Put(t.Context(), fresh.Copy, fresh.Body))
	require.Error(t, a.Put(t.Context(), again.Copy, again.Body))
	c.bucket.Fail(buckettest.Healthy)
	c.deleteTitle()
	require.Eventually(t, c.cleared, patience, poll)

	for _, stop := range c.stops { // or the keeper would erase what comes late
		stop()
	}
	statuses := c.bucket.Deliver()
	require.NotEmpty(t, statuses)
	require.NotContains(t, statuses, http.StatusOK)
	require.Empty(t, c.objects())
}

func pruningLeavesTheArchive(t *testing.T, c archived) {
	c.awaitRest()
	var cmd ledger.Command
	for _, s := range c.segments {
		cmd.Prune = append(cmd.Prune, ledger.Pruning{First: s.Key, Count: 1, History: c.History()})
	}
	require.Equal(t, len(c.segments), c.Apply(cmd).Pruned.Segments)
	for id := range c.services {
		require.Eventually(t, c.Node(id).Store.Empty, patience, poll)
	}
	require.Len(t, c.objects(), len(c.segments))
	require.Empty(t, c.reencoded())
}

// The placeholders arrive first, so that each late upload finds an object in its place.
func latePlaceholdersLetNoUploadIn(t *testing.T, c archived) {
	c.awaitRest()
	c.remove(c.objects())
	s, a := c.segments[0], c.Node(1).Archive
	for _, fault := range []buckettest.Fault{buckettest.HoldingAll, buckettest.Holding} {
		c.bucket.Fail(fault)
		require.Error(t, a.Put(t.Context(), s.Copy, s.Body))
	}
	c.bucket.Fail(buckettest.Healthy)
	c.moveTo(t.Name())
	c.deleteTitle()
	require.NoError(t, c.Node(1).Archive.AwaitUploads())
	require.Eventually(t, c.cleared, patience, poll)

	for _, stop := range c.stops { // or the keeper would erase what comes late
		stop()
	}
	require.Contains(t, c.bucket.Deliver(), http.StatusOK)
	for _, key := range c.objects() {
		require.Less(t, c.bucket.List(key)[key], int64(len("WEBVTT")), "%s is more than a placeholder", key)
	}
}

// The nodes stop in order, while the bucket has yet to answer their uploads.
func restartDelaysNoDeletion(t *testing.T, c archived) {
	require.NoError(t, deleteAfterARestartInMidUpload(c))
}

func deleteAfterARestartInMidUpload(c archived) error {
	c.awaitRest()
	c.remove(c.objects())
	c.bucket.Fail(buckettest.Holding)
	before := c.bucket.Counts()[buckettest.Upload]
	c.moveTo(c.t.Name()) // after which the keeper has the lost objects uploaded
	require.Eventually(c.t, func() bool { return c.bucket.Counts()[buckettest.Upload] > before }, 3*patience, poll)
	c.moveTo("")
	c.bucket.Fail(buckettest.Healthy)
	c.deleteTitle()
	return errors.Join(c.Node(1).Archive.AwaitUploads(), c.Node(2).Archive.AwaitUploads(), c.Node(3).Archive.AwaitUploads())
}

func TestARestartDelaysNoDeletionOnAStoreWithoutConditionalWrites(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	c.withoutConditions()
	err := deleteAfterARestartInMidUpload(c)
	known.Bug(t, "may still store it", func(t require.TestingT) { require.NoError(t, err) })
}

func unansweredUpload(t *testing.T, c archived) {
	c.withoutConditions()
	s := c.segments[0]
	c.bucket.Fail(buckettest.Hanging)
	brief, cancel := context.WithTimeout(t.Context(), 10*poll)
	defer cancel()
	require.Error(t, c.Node(1).Archive.Put(brief, s.Copy, s.Body))
	c.bucket.Fail(buckettest.Healthy)
	c.deleteTitle()
	c.awaitCleared(2)
	c.awaitCleared(3)
	require.Eventually(t, c.Node(1).Store.Empty, patience, poll)
	never(t, c.cleared, 200*poll)
}

func TestAnUnansweredUploadIsAwaitedAfterARestart(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	c.withoutConditions()
	s := c.segments[0]
	c.bucket.Fail(buckettest.Hanging)
	brief, cancel := context.WithTimeout(t.Context(), 10*poll)
	defer cancel()
	require.Error(t, c.Node(1).Archive.Put(brief, s.Copy, s.Body))
	c.bucket.Fail(buckettest.Healthy)
	c.moveTo(t.Name())
	c.deleteTitle()
	require.ErrorContains(t, c.Node(1).Archive.AwaitUploads(), "may still store it")
	require.NoError(t, c.Node(2).Archive.AwaitUploads())
}

func repeatedUpload(t *testing.T, c archived) {
	c.withoutConditions()
	c.remove(c.objects())
	s, a := c.segments[0], c.Node(1).Archive
	c.bucket.Fail(buckettest.TimingOut)
	require.NoError(t, a.Put(t.Context(), s.Copy, s.Body))
	c.deleteTitle()
	require.ErrorContains(t, a.AwaitUploads(), "may still store it")
}

// Scrub rates. A test whose fault a scrubber would mend, and so hide, halts them.
const halted, flatOut = 1, 1 << 50

// scrub starts the nodes again, with scrubbers of that rate.
func (c archived) scrub(rate int) {
	c.tune = func(cfg *repair.Config) { cfg.ScrubRate = rate }
	c.moveTo(c.t.Name())
}

func (c archived) objectOf(s copiestest.Segment) string {
	objects := c.objects()
	return objects[slices.IndexFunc(objects, func(key string) bool { return strings.HasSuffix(key, s.Digest.String()) })]
}

func lostObjectIsMadeAgain(t *testing.T, c archived) {
	c.scrub(halted)
	c.evictAll()
	c.remove([]string{c.objectOf(c.segments[1])})
	c.bucket.Put(c.objectOf(c.segments[4]), []byte("cut short"))
	c.bucket.Put(c.objectOf(c.segments[8]), make([]byte, size))
	c.scrub(flatOut)
	require.Eventually(t, func() bool { return c.Ledger.Copies() == 2*3 }, patience, poll)
	require.ElementsMatch(t, []uint32{1, 4, 8}, c.reencoded())
}

func lateUploadIsErased(t *testing.T, c archived) {
	c.evictAll()
	late := c.objectOf(c.segments[0])
	c.deleteTitle()
	require.Eventually(t, c.cleared, patience, poll)
	c.bucket.Put(late, c.segments[0].Body)
	require.Eventually(t, func() bool { return len(c.objects()) == 0 }, patience, 10*poll)
}

func checkGoesOnFromTheLedger(t *testing.T, c archived) {
	c.scrub(halted)
	c.evictAll()
	last := len(c.segments) - 1
	c.bucket.Put(c.objectOf(c.segments[0]), make([]byte, size))
	c.bucket.Put(c.objectOf(c.segments[last]), make([]byte, size))
	c.Apply(ledger.Command{Settings: []ledger.Setting{{Name: "archive-checked/contents", Value: []byte(c.segments[last-1].String())}}})
	c.scrub(repair.DefaultScrubRate)
	require.Eventually(t, func() bool { return len(c.reencoded()) > 0 }, patience, poll)
	require.Contains(t, c.reencoded(), uint32(last))
	require.Eventually(t, func() bool { return len(c.reencoded()) == 2 }, patience, poll, "the next pass begins at the first")
}

func failingBucketLostNothing(t *testing.T, c archived) {
	c.evictAll()
	c.bucket.Fail(buckettest.Denying)
	c.scrub(flatOut)
	never(t, func() bool { return len(c.reencoded()) > 0 }, 200*poll)
}

func cloneCopiesWhatItBorrowed(t *testing.T, c archived) {
	first := c.clone()
	c.noEncoder = true
	c.scrub(flatOut)
	require.Eventually(t, func() bool { return len(c.objects()) == 2*len(first) }, patience, 10*poll)
	c.remove(first) // as the first cluster does when it deletes the title
	c.recallAll()
}

func suspendedVersioning(t *testing.T, c archived) {
	c.evictAll()
	c.bucket.Fail(buckettest.Suspended)
	c.deleteTitle()
	require.Eventually(t, func() bool { return c.cleared() || c.Ledger.Archives()[0].Left.Reason != "" }, patience, poll)
	require.Contains(t, c.Ledger.Archives()[0].Left.Reason, "may keep old versions")
}

func failureSaysWhenItBegan(t *testing.T, c archived) {
	awaitFailure := func(early bool) {
		require.Eventually(t, func() bool {
			left := c.Ledger.Archives()[0].Left
			return left.Holds(1) && left.Early == early
		}, patience, poll)
	}
	c.Apply(ledger.Command{})
	c.stops[1]() // not the keeper
	c.bucket.Fail(buckettest.Denying)
	c.deleteTitle()
	awaitFailure(true)
	c.Restart(1, c.Node(1).Disk)
	c.start(1)
	awaitFailure(false)
	c.Apply(ledger.Command{Settings: c.Ledger.RetryErasures()})
	awaitFailure(false)
}

func versionlessBucket(t *testing.T, c archived) {
	c.evictAll()
	c.bucket.Fail(buckettest.Versionless)
	c.deleteTitle()
	require.Eventually(t, c.cleared, patience, poll)
	require.Empty(t, c.objects())
}

func TestProbesOfTheArchiveLeaveNoVersions(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t)
	require.NoError(t, server.Client.EnableVersioning(t.Context(), buckettest.Bucket))
	c := newCluster(t, "a")
	c.Connect, c.Location = server.Front(t, 0).Connect, "s3://"+buckettest.Bucket+"/probed"
	c.Restart(1, c.Node(1).Disk)
	for range 5 {
		require.Eventually(t, func() bool { return c.Node(1).Archive.Try(t.Context()) == nil }, patience, poll)
	}
	versions := slices.Collect(server.Client.ListObjectsIter(t.Context(), buckettest.Bucket, minio.ListObjectsOptions{Recursive: true, WithVersions: true}))
	require.Less(t, len(versions), 5)
}

// fetch reads a segment as a viewer's origin does, but with no encode beside a slow holder.
func fetch(ctx context.Context, n *copiestest.Node, key media.Key, r ledger.Record) ([]byte, error) {
	body, err := n.Read(ctx, key, r, func() {})
	if err != nil {
		return nil, err
	}
	return body.Bytes(), nil
}

func listingGivesRecords(t *testing.T, c archived) {
	c.evictAll()
	listed := map[media.Key]ledger.Record{}
	require.NoError(t, c.Node(1).Archive.List(t.Context(), c.Ledger.Archives()[0], func(media.Key) bool { return true }, func(a ledger.Object) bool {
		title, _, err := c.Ledger.Title(a.Key.Title)
		require.NoError(t, err)
		require.Equal(t, ledger.LabelOf(title.Plan), a.Label)
		_, err = c.Node(1).Archive.Get(t.Context(), disk.Copy{Key: a.Key, Digest: a.Record.Digest}, size, nil)
		require.NoError(t, err)
		listed[a.Key] = a.Record
		return true
	}))
	require.Len(t, listed, len(c.segments))
	for _, s := range c.segments {
		require.Equal(t, ledger.Record{Digest: s.Digest, Size: size, Facts: ledger.Facts{Archived: true}}, listed[s.Key])
	}
}
func marksEraseNoLaterRevision(t *testing.T, c archived) {
	old, title := c.Node(1).Archive.Folder(), c.segments[0].Key.Title
	c.evictAll()
	_, folder, err := bucket.Parse(old)
	require.NoError(t, err)
	later := folder + string(title.At(2)) + "/0"
	_, err = c.bucket.Client.PutObject(t.Context(), buckettest.Bucket, later, strings.NewReader("x"), 1, minio.PutObjectOptions{})
	require.NoError(t, err)
	for _, stop := range c.stops {
		stop()
	}
	c.LoseLedger()
	c.Apply(ledger.Command{Delete: []ledger.Deletion{{ID: title}}})
	c.startAll()
	require.Eventually(t, func() bool { return len(c.Ledger.Archives()) == 2 && c.cleared() }, patience, 10*poll)
	require.Len(t, c.objects(), 1)
}

// A ledger that went back to a snapshot knows nothing of a later master in its own folder.
func deletionFindsForgottenTracks(t *testing.T, c archived) {
	c.evictAll()
	_, folder, err := bucket.Parse(c.Node(1).Archive.Folder())
	require.NoError(t, err)
	c.bucket.Put(folder+string(c.segments[0].Key.Title.Base())+"~abcdefghijklmnop/0", []byte("x"))
	c.deleteTitle()
	require.Eventually(t, c.cleared, patience, poll)
	require.Empty(t, c.objects())
}
