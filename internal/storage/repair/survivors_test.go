package repair_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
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
	c := afterLoss(t, "a", "b", "c")
	c.startAll()
	noted := func() []byte {
		through, _ := c.Ledger.Setting(ledger.SurvivorsPrefix + "n1")
		return through
	}
	require.Eventually(t, func() bool { return noted() != nil }, patience, poll)
	before := string(noted())
	plan := media.StandInPlan(copiestest.Length, media.StandIn{Burn: 1, BytesScale: 1})
	plan.Named, plan.Salt = true, "another"
	c.Apply(ledger.Command{Titles: []media.Title{{ID: c.segments[0].Key.Title.At(2), Plan: plan}}})
	require.Eventually(t, func() bool { return string(noted()) != before }, patience, poll)
	id := c.segments[0].Key.Title
	require.Eventually(t, func() bool { return c.Ledger.AwaitedTitles(1) == string(id) }, patience, poll)
	known.Bug(t, "Expected nil", func(t require.TestingT) { require.Nil(t, noted()) })
}
