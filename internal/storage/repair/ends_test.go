package repair_test

import (
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/repair"
)

func TestTheLastCopyIsRepairedAfterAReadOfItFailed(t *testing.T) {
	for name, spoil := range map[string]func(*testing.T, *copiestest.Node, copiestest.Segment) (mend func()){
		"the fault passes": func(_ *testing.T, n *copiestest.Node, _ copiestest.Segment) func() {
			n.Disk.FailReads(syscall.EIO)
			return func() { n.Disk.FailReads(nil) }
		},
		"only memory has it": func(t *testing.T, n *copiestest.Node, s copiestest.Segment) func() {
			_, err := fetch(t.Context(), n, s.Key, ledger.Record{Digest: s.Digest, Size: size, Holders: []member.ID{1}})
			require.NoError(t, err)
			require.NoError(t, n.Disk.Rot(s.Body))
			return func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, "a", "b", "c")
				s := c.segments[0]
				c.noEncoder = true
				c.SetDown(2)
				mend := spoil(t, c.Node(1), s)
				_, err := c.Node(1).Check(t.Context(), s.Copy)
				require.Error(t, err)
				mend()
				c.tune = func(cfg *repair.Config) { cfg.ScrubRate = 1 }
				c.startAll()
				c.awaitHealth()
			})
		})
	}
}

func TestASweepKeepsACopyWhoseHoldersDiedDuringItsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c", "d")
		s, unsaved := c.segments[0], copiestest.NewSegment(100, size)
		c.Hold(s, 3)
		c.Hold(unsaved, 3)
		c.tune = func(cfg *repair.Config) { cfg.Grace, cfg.SweepAfter = time.Hour, 2*time.Second }
		c.start(3)
		time.Sleep(time.Second) // in which the survey asks the holders
		c.SetDown(c.Record(s).Holders...)
		require.Eventually(t, func() bool { return c.swept() > 0 }, patience, poll)
		never(t, func() bool { return c.swept() > 1 }, 100*poll)
		_, err := c.Node(3).Store.Get(s.Copy)
		require.NoError(t, err)
	})
}

func TestAFolderThatCannotBeListedIsDrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		c.Place(copiestest.NewSegment(100, 100_000), 1, 2) // too large for a pack
		c.Node(1).Disk.FailListings(syscall.EIO)
		c.startAll()
		c.Drain(1)
		require.Eventually(t, func() bool { return c.Ledger.Held(1) == 0 }, patience, poll)
	})
}

func TestRotIsMendedWhileEncodesWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c", "d", "e")
		c.noSlots = true
		c.SetDown(1, 2)
		c.startAll()
		require.Eventually(t, func() bool { return len(c.reencoded()) == 3 && c.Ledger.Held(1)+c.Ledger.Held(2) == 6 }, patience, poll)
		s := c.segments[len(c.segments)-1]
		require.True(t, slices.Contains(c.Record(s).Holders, 5), "the keeper, which waits for the encodes")
		require.NoError(t, c.Node(5).Disk.Rot(s.Body))
		require.Eventually(t, func() bool { _, err := c.Node(5).Store.Get(s.Copy); return err == nil }, patience, poll)
	})
}

func TestADeadDiskIsCountedWithoutWaitingForTheScrubber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b")
		c.tune = func(cfg *repair.Config) { cfg.Poll, cfg.ScrubRate = time.Second, 1<<40 } // it rests for a minute
		c.start(1)
		n := c.Node(1)
		require.Eventually(t, func() bool { return n.Count("wick_scrubbed_bytes_total") == 3*size }, patience, poll)
		time.Sleep(100 * poll)
		n.Disk.Die()
		require.Eventually(t, func() bool {
			_, err := n.Hold(t.Context(), c.segments[0].Copy, c.segments[0].Body)
			return err != nil && c.reported() > 0
		}, patience, 20*poll)
	})
}

func (c *cluster) deleteTitle() {
	require.Empty(c.t, c.Apply(ledger.Command{Delete: []ledger.Deletion{{ID: c.segments[0].Key.Title, Whole: true}}}).Refused)
}

func (c *cluster) awaitCleared(id member.ID) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return c.Ledger.Cleared(id) == c.Ledger.Deletions() }, patience, poll)
}

func TestALateSaveOfADeletedTitleLeavesNoByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b")
		c.Apply(ledger.Command{})
		c.startAll()
		c.deleteTitle()
		c.awaitCleared(1)
		c.stops[1]()
		late := copiestest.NewSegment(100, size)
		_, err := c.Node(1).Hold(t.Context(), late.Copy, late.Body)
		require.Error(t, err)
		require.False(t, c.Node(1).Disk.Holds(late.Body))
	})
}

func TestADeletionReachesAPackThatWasAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b")
		c.Apply(ledger.Command{})
		n := c.Node(1)
		require.NoError(t, n.Disk.Mem.Rename("/segments", "/away"))
		require.NoError(t, n.Store.Compact())
		require.NoError(t, n.Disk.Mem.RemoveAll("/segments"))
		require.NoError(t, n.Disk.Mem.Rename("/away", "/segments"))
		c.deleteTitle()
		c.startAll()
		c.awaitCleared(1)
		require.False(t, n.Disk.Holds(c.segments[0].Body))
	})
}

func TestAReadOnlyDiskHoldsUpNoDeletionOfATitleThatItNeverHad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b")
		c.Apply(ledger.Command{})
		absent := copiestest.NewSegment(100, size)
		require.NoError(t, c.Node(1).Store.Remove(absent.Copy)) // of a title that stays
		c.Node(1).Disk.FailSyncs(syscall.EROFS)
		c.Apply(ledger.Command{Delete: []ledger.Deletion{{ID: "other"}}})
		require.NotZero(t, c.Ledger.Deletions())
		c.start(1)
		c.awaitCleared(1)
	})
}

func TestANodeWithAFullDiskIsNotTheKeeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c", "d", "e")
		c.Node(5).Disk.Free.Store(0)
		require.Eventually(t, func() bool { c.Assess(); return c.Room().NoCopies.Has(5) }, patience, poll)
		c.SetDown(1, 2)
		c.start(3) // and not the last node, whose ledger has stopped
		c.start(4)
		require.Eventually(t, func() bool { return len(c.reencoded()) == 3 }, patience, poll)
	})
}

func TestASweepKeepsTheOneGoodCopyBesideTwoRottenOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		s := c.segments[0]
		c.Hold(s, 3)
		for _, id := range c.Record(s).Holders {
			require.NoError(t, c.Node(id).Disk.Rot(s.Body))
		}
		c.noEncoder = true
		c.start(3) // the holders' scrubbers would take days to get there
		require.Eventually(t, func() bool { return c.swept() > 0 || slices.Contains(c.Record(s).Holders, 3) }, patience, poll)
		require.Zero(t, c.swept())
		c.start(1)
		c.start(2)
		c.awaitHealth()
	})
}

func TestADrainedNodeDeletesWhatItHandedOnAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		c.tune = func(cfg *repair.Config) { cfg.SweepAfter = time.Hour }
		c.startAll()
		c.Drain(1)
		require.Eventually(t, func() bool { return c.Ledger.Held(1) == 0 && c.Node(1).Store.Health().Stored == 0 }, patience, poll)
		c.awaitTidiness(1)
	})
}

func TestANodeThatIsBeingRemovedIsEmptiedOnlyWithNoByteLeftAndStaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b")
		n := c.Node(1)
		c.start(1)
		c.stops[1]()
		require.False(t, c.services[1].Emptied())
		for _, s := range c.segments {
			require.NoError(t, n.Store.Remove(s.Copy))
		}
		c.Apply(ledger.Command{Settings: []ledger.Setting{ledger.Switch(ledger.RemovedPrefix+"n1", true)}})
		require.True(t, c.services[1].Emptied())
		_, err := n.Hold(t.Context(), c.segments[0].Copy, c.segments[0].Body)
		require.Error(t, err)
		require.False(t, n.Disk.Holds(c.segments[0].Body))
	})
}

func TestANodeWhoseLedgerStandsStillIsDrainedByTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b", "c")
		c.Node(3).LedgerStalled.Store(true)
		c.Assess()
		c.Drain(3)
		c.start(1) // and not the last node, which never learns of its drain
		c.start(2)
		require.Eventually(t, func() bool { return c.Ledger.Held(3) == 0 }, patience, poll)
		c.awaitHealth()
		require.Empty(t, c.reencoded())
	})
}
