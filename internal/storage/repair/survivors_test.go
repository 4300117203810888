package repair_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

// afterLoss saves some segments and loses the ledger. Whatever may be swept then goes at once.
func afterLoss(t *testing.T, hosts ...string) *cluster {
	t.Parallel()
	c := newCluster(t, hosts...)
	c.tune = func(cfg *repair.Config) { cfg.SweepAfter = poll }
	c.LoseLedger()
	return c
}

func (c *cluster) requireNothingSwept() {
	c.t.Helper()
	never(c.t, func() bool { return c.swept() > 0 }, 150*poll)
}

func TestSurvivorsAreRecordedWhereTheyLie(t *testing.T) {
	c := afterLoss(t, "a", "b", "c", "d")
	c.startAll()
	c.requireNothingSwept()
	c.Import(copiestest.Length)
	c.awaitHealth()
	c.requireNothingSwept()
	for id := range c.services {
		require.Zero(t, c.Node(id).Count("wick_copy_stored_bytes_total"))
	}

	// The doubt ends, so that strays of the new history go as before.
	c.Hold(copiestest.NewSegment(100, size), 1)
	require.Eventually(t, func() bool { return c.swept() == 1 }, patience, poll)
	require.Empty(t, c.Ledger.Settings("survivors/"))
}

func TestALoneSurvivorGetsASecondCopy(t *testing.T) {
	c := afterLoss(t, "a", "b", "c")
	require.NoError(t, c.Node(1).Store.Remove(c.segments[0].Copy))
	c.Import(copiestest.Length)
	c.startAll()
	c.awaitHealth()
}

func TestASurvivorIsRecordedBeforeOtherBytesAre(t *testing.T) {
	c := afterLoss(t, "a", "b", "c", "d")
	first := c.segments[0] // on n1 and n2
	other := copiestest.NewSegment(int(first.Key.Index), size+1)
	save := func(limit time.Duration) (ledger.Claim, error) {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		return c.Node(3).Save(ctx, other.Key, other.Body, media.Start, 4)
	}
	c.startAll()
	require.Eventually(t, func() bool { return len(c.Ledger.Settings("survivors/")) == 4 }, patience, poll)
	c.stops[1]()
	c.stops[2]()
	c.Import(copiestest.Length)
	_, err := save(100 * poll)
	require.ErrorContains(t, err, "still recording")

	c.Restart(1, c.Node(1).Disk)
	c.start(1)
	claim, err := save(patience)
	require.NoError(t, err)
	require.Equal(t, ledger.Conflict, c.Claim(other, claim.Receipts))
	require.Equal(t, first.Digest, c.Record(first).Digest)
}

func TestSurvivorsOfAnotherPlanAreKeptAndNeverRecorded(t *testing.T) {
	c := afterLoss(t, "a", "b")
	for range 2 { // the second time, the disks hold copies of both plans
		c.Import(copiestest.Length / 2)
		c.startAll()
		c.requireNothingSwept()
		require.Zero(t, c.Ledger.Records())

		fresh := copiestest.NewSegment(0, size+1)
		claim, err := c.Node(1).Save(t.Context(), fresh.Key, fresh.Body, media.Start, member.None)
		require.NoError(t, err)
		require.Equal(t, ledger.Accepted, c.Claim(fresh, claim.Receipts))
		c.requireNothingSwept()
		c.stops[1]()
		c.stops[2]()
		c.LoseLedger()
	}
}

func TestABackupThatNamesTheWrongHoldersLosesNothing(t *testing.T) {
	c := afterLoss(t, "a", "b", "c", "d")
	c.Import(copiestest.Length)
	for i, s := range c.segments {
		holders := [][]member.ID{{3, 4}, {8, 9}, {1, 9}}[i%3] // n8 and n9 were removed long ago
		record := ledger.Record{Digest: s.Digest, Size: size, Holders: holders}
		c.Apply(ledger.Command{Adopt: []ledger.Adoption{{Key: s.Key, Record: record}}})
	}
	c.noEncoder = true
	c.startAll()
	c.awaitHealth()
}

// No import brings back the tracks of a lost --reencode, and a node that says it has survivors can't be drained.
func TestALostRevisionHoldsUpNoDrainOnceItsTitleIsBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a", "b", "c", "d")
	c.tune = func(cfg *repair.Config) { cfg.SweepAfter = poll }
	plan := media.StandInPlan(copiestest.Length, media.StandIn{Burn: 1, BytesScale: 1})
	plan.Named, plan.Salt = true, "lost"
	revision := media.Title{ID: c.segments[0].Key.Title.At(2), Plan: plan}
	lost := copiestest.NewSegment(0, size)
	lost.Key = revision.Key(lost.Key.Rendition, 0)
	c.Hold(lost, 1, 2)
	c.LoseLedger()
	c.Import(copiestest.Length)
	c.startAll()
	require.Eventually(t, func() bool { return c.Ledger.Bequeaths(1) && c.Ledger.Bequeaths(2) }, patience, poll)
	require.Equal(t, string(c.segments[0].Key.Title), c.Ledger.AwaitedTitles(1))

	c.Drain(1)
	c.Drain(2)
	require.Eventually(t, func() bool { return c.Ledger.AwaitedTitles(1)+c.Ledger.AwaitedTitles(2) == "" }, patience, poll)
	holds := func(id member.ID) bool {
		_, err := c.Node(id).Store.Get(lost.Copy)
		return err == nil
	}
	require.False(t, holds(1) || holds(2))
	never(t, func() bool { return !holds(3) || !holds(4) }, 150*poll)

	c.Apply(ledger.Command{Titles: []media.Title{revision}})
	require.Eventually(t, func() bool {
		_, saved, _ := c.Ledger.Record(lost.Key)
		return saved
	}, patience, poll)
	require.ElementsMatch(t, []member.ID{3, 4}, c.Record(lost).Holders)
}
