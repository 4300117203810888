package repair_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

// loseTitle leaves the title's segments to the archive, and to a ledger that has only its folders.
func (c archived) loseTitle() {
	c.stopAndLoseTitle()
	c.startAll()
	require.Eventually(c.t, func() bool { return c.awaitsTitles() && c.Node(3).Archive.Writable() }, patience, poll)
}

func (c archived) stopAndLoseTitle() {
	c.evictAll()
	var folders ledger.Command
	for _, a := range c.Ledger.Archives() {
		folders.Settings = append(folders.Settings, a.Setting())
	}
	for _, stop := range c.stops {
		stop()
	}
	c.LoseLedger()
	c.Apply(folders)
}

func (c archived) awaitsTitles() bool {
	stored, _ := c.Ledger.ArchiveSearch()
	return stored.Value != nil
}

func TestATitleThatIsImportedAgainGetsItsEvictedSegmentsBack(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	c.loseTitle()
	c.Import(copiestest.Length)
	require.Eventually(t, func() bool { return !c.awaitsTitles() }, patience, poll)
	for _, s := range c.segments {
		c.watch(1, s)
	}
}

func TestASaveFindsAnEvictedSegmentBeforeTheSearchDoes(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	c.loseTitle()
	for _, stop := range c.stops {
		stop()
	}
	c.Import(copiestest.Length)
	c.requireSaveFindsEvicted()
}

// requireSaveFindsEvicted saves other bytes for the first segment, which must get the archived ones.
func (c archived) requireSaveFindsEvicted() {
	first := c.segments[0]
	other := copiestest.NewSegment(int(first.Key.Index), size+1)
	require.Eventually(c.t, func() bool { // a save outwaits no bucket that stalls
		_, _ = c.Node(3).Save(c.t.Context(), other.Key, other.Body, media.Start, 2)
		_, saved, _ := c.Ledger.Record(first.Key)
		return saved
	}, patience, poll)
	require.Equal(c.t, first.Digest, c.Record(first).Digest)
}

func TestATitleThatIsImportedBeforeTheKeepersFirstListingGetsItsEvictedSegmentsBack(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	c.stopAndLoseTitle()
	c.Import(copiestest.Length)
	c.startAll()
	require.Eventually(t, func() bool { return c.Ledger.Records() == uint64(len(c.segments)) }, patience, poll)
	for _, s := range c.segments {
		c.watch(1, s)
	}
}

func TestASaveBeforeTheKeepersFirstListingFindsAnEvictedSegment(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	c.stopAndLoseTitle()
	c.tune = func(cfg *repair.Config) { cfg.Poll = time.Hour } // so the keeper lists nothing
	c.startAll()
	var boot ledger.Command // which every node commits before it takes an import
	c.Ledger.NoteColdStart(&boot, 1, true)
	c.Apply(boot)
	c.Import(copiestest.Length)
	c.Node(3).Announced(c.History())
	c.requireSaveFindsEvicted()
	require.EqualValues(t, 1, c.Ledger.Records(), "no listing has found the others")
}

// losingAnAdoption fails the first command that gives evicted segments their records, as an election would.
type losingAnAdoption struct {
	*cluster
	lost atomic.Bool
}

func (l *losingAnAdoption) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if len(cmd.Adopt) > 0 && l.lost.CompareAndSwap(false, true) {
		return nil, errors.New("no leader")
	}
	return l.cluster.Commit(ctx, cmd)
}

func failedFirstSearchIsRepeated(t *testing.T, c archived) {
	c.stopAndLoseTitle()
	c.Import(copiestest.Length)
	log := &losingAnAdoption{cluster: c.cluster}
	c.tune = func(cfg *repair.Config) { cfg.Commit = log }
	c.startAll()
	// The keeper rests for ten times as long as the failed search took.
	require.Eventually(t, func() bool { return c.Ledger.Records() == uint64(len(c.segments)) }, 10*patience, poll)
	require.True(t, log.lost.Load())
}
