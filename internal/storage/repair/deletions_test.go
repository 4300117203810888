package repair_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

// noteAsReleased writes a note of deletions as releases up to 0.3 did, with no cluster's name.
func (c *cluster) noteAsReleased(node member.ID, ids ...media.TitleID) {
	body, err := cbor.Marshal(ids)
	require.NoError(c.t, err)
	sum := media.Sum(body)
	require.NoError(c.t, c.Node(node).Store.WriteNote("deleted.1", append(sum[:], body...)))
}

func TestDeletionsOfUnknownOriginOnlyWithdraw(t *testing.T) {
	c := afterLoss(t, "a", "b")
	title := c.segments[0].Key.Title
	c.noteAsReleased(1, title, "other")
	c.Import(copiestest.Length)
	c.Hold(copiestest.NewSegment(100, size), 1) // which gives the disk this history's mark
	c.Restart(1, c.Node(1).Disk)
	c.startAll()
	require.NoError(t, c.services[1].RememberDeletions(t.Context()))
	current, listed, err := c.Ledger.Current(title)
	require.NoError(t, err)
	require.True(t, listed && current.Withdrawn)
	require.Zero(t, c.Ledger.Deletions())
}

func TestADiskThatTakesNoNoteStillGivesItsDeletions(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b")
	require.NoError(t, c.Node(1).Provenance.NoteDeleted([]media.TitleID{"early"}))
	c.LoseLedger()
	c.Apply(ledger.Command{Delete: []ledger.Deletion{{ID: "late"}}})
	c.Node(1).Disk.FailWrites(syscall.EIO)
	c.Node(1).Disk.FailSyncs(syscall.EIO)
	c.start(1)
	require.NoError(t, c.services[1].RememberDeletions(t.Context()))
	require.True(t, c.Ledger.Deleted("early"))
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

func TestALedgerFromASnapshotLearnsWhichRevisionsTheDiskHasServed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b")
	id := c.segments[0].Key.Title
	served, _, err := c.Ledger.Title(id)
	require.NoError(t, err)
	c.Ledger = ledger.OpenMemory() // as before the import, in the same history
	c.Apply(ledger.Command{})
	c.Restart(1, c.Node(1).Disk)
	c.start(1)
	require.NoError(t, c.services[1].RememberDeletions(t.Context()))
	standing, err := c.Ledger.Standing(id)
	require.NoError(t, err)
	require.Equal(t, id, standing.IDFor(&served.Plan))
	require.Equal(t, id.At(2), standing.IDFor(new(media.StandInPlan(copiestest.Length/2, media.StandIn{Burn: 1, BytesScale: 1}))))
}

// overtaken commits something else just before the first whole deletion.
type overtaken struct {
	*cluster
	once  *sync.Once
	first func()
}

func (o overtaken) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if len(cmd.Delete) > 0 && cmd.Delete[0].Whole {
		o.once.Do(o.first)
	}
	return o.cluster.Commit(ctx, cmd)
}

// markedByADisk has a disk pass on its mark of the title's only revision.
func markedByADisk(t *testing.T, meanwhile func(*cluster, media.TitleID)) (*cluster, media.TitleID) {
	t.Parallel()
	c := newCluster(t, "a", "b")
	id := c.segments[0].Key.Title
	require.NoError(t, c.Node(1).Provenance.NoteDeleted([]media.TitleID{id}))
	c.tune = func(cfg *repair.Config) { cfg.Commit = overtaken{c, new(sync.Once), func() { meanwhile(c, id) }} }
	c.start(1)
	require.NoError(t, c.services[1].RememberDeletions(t.Context()))
	return c, id
}

func TestADisksMarksDeleteATitle(t *testing.T) {
	c, id := markedByADisk(t, func(*cluster, media.TitleID) {})
	require.True(t, c.Ledger.Deleted(id))
	availability, err := c.Ledger.Availability(id)
	require.NoError(t, err)
	require.Zero(t, availability, "an undeletion must play")
}

func TestADisksMarkBuriesNoRevisionThatAnotherNodeReportsMeanwhile(t *testing.T) {
	c, id := markedByADisk(t, func(c *cluster, id media.TitleID) {
		c.Apply(ledger.Command{Spent: []ledger.Spent{{ID: id.At(2)}}})
	})
	require.True(t, c.Ledger.Deleted(id))
	require.False(t, c.Ledger.Deleted(id.At(2)))
}

// heldUp is a committer at which every erasure stops, just before its end.
type heldUp struct {
	*cluster
	reached *atomic.Bool
}

func (h heldUp) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if len(cmd.Settings) > 0 && cmd.Settings[0].Name == ledger.NoteCleared(1, 0).Settings[0].Name {
		h.reached.Store(true)
		<-h.t.Context().Done()
	}
	return h.cluster.Commit(ctx, cmd)
}

func TestADeletionIsNotedWhileAnEarlierOneIsBeingErased(t *testing.T) {
	c := newCluster(t, "a", "b")
	var erasing atomic.Bool
	c.tune = func(cfg *repair.Config) { cfg.Commit = heldUp{c, &erasing} }
	c.start(1)
	c.deleteTitle()
	require.Eventually(t, erasing.Load, patience, poll)
	c.Apply(ledger.Command{Delete: []ledger.Deletion{{ID: "later"}}})
	require.Eventually(t, func() bool {
		noted, _ := c.Node(1).Provenance.Deleted()
		return slices.Contains(noted, "later")
	}, patience, poll)
}
