package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
)

func (f *follower) setsLease(t *testing.T, length time.Duration) {
	require.NoError(t, f.holder().SetReadLease(t.Context(), length))
}

// recovers begins a history that gave up nodes, and says that there is no backup.
func (f *follower) recovers(t *testing.T) *follower {
	f.change(func() { f.history = member.NewHistory(true).GivingUpNodes() })
	reopen := ledger.Reopen(f.History())
	f.sets(t, reopen.Name, string(reopen.Value))
	return f
}

// outwaits gives the length of the lost lease for which takedowns wait at a node.
func (f *follower) outwaits(node member.ID) time.Duration {
	return readlease.LostIn(f.leader).At(node)
}

// withEachSource gives a test both ways to keep a cluster's state, and to hand that to another.
func withEachSource(t *testing.T, test func(t *testing.T, keep func(from *follower) (handTo func(*follower)))) {
	t.Run("backup", func(t *testing.T) {
		test(t, func(from *follower) func(*follower) {
			backup := from.backUp(t)
			return func(to *follower) { to.restores(t, backup) }
		})
	})
	t.Run("disk", func(t *testing.T) {
		test(t, func(from *follower) func(*follower) {
			disk := from.takeNote(t)
			return func(to *follower) { to.returnsWith(t, disk) }
		})
	})
}

func TestALeaseThatIsKnownToHaveBeenShortenedHoldsUpNoTakedown(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		lost := newFollower(t)
		lost.setsLease(t, time.Hour)
		older := keep(lost)
		lost.setsLease(t, readlease.DefaultLength)
		newer := keep(lost)

		fromLedger, fromNothing := lost.successor(t, lost.leader.Applied()).recovers(t), lost.successor(t, 1).recovers(t)
		newer(fromNothing)
		for _, f := range []*follower{fromLedger, fromNothing} {
			older(f)
			require.Zero(t, f.outwaits(member.None))
		}
	})
}

func TestALostLeaseCountsWhateverLengthTheLedgerHas(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		for _, length := range []time.Duration{time.Minute, time.Hour} {
			lost := newFollower(t)
			lost.setsLease(t, time.Hour)
			handTo, rolledBack := keep(lost), lost.successor(t, 1)
			rolledBack.setsLease(t, length)
			handTo(rolledBack)
			require.Equal(t, time.Hour, rolledBack.outwaits(3))
		}
	})
}

func TestALostLeaseOutlastsASecondRecovery(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		lost := newFollower(t)
		lost.setsLease(t, time.Minute)
		snapshot := lost.leader.Applied()
		lost.setsLease(t, time.Hour)
		first := lost.successor(t, snapshot).recovers(t)
		keep(lost)(first)

		fromNothing := first.successor(t, 1).recovers(t)
		keep(first)(fromNothing)
		require.Equal(t, time.Hour, fromNothing.outwaits(member.None))
		require.Equal(t, time.Hour, first.recovers(t).outwaits(member.None))
	})
}

func TestALostLeaseCountsForAMemberThatWasRemovedSince(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		remove := func(f *follower, id member.ID) {
			f.sets(t, ledger.RemovedPrefix+id.String(), "gone")
			f.sets(t, ledger.Revoke(id).Name, string(ledger.Revoke(id).Value))
		}
		lost := newFollower(t)
		remove(lost, 4)
		snapshot := lost.leader.Applied()
		lost.setsLease(t, time.Hour)
		next := lost.successor(t, snapshot)
		remove(next, 5)
		keep(lost)(next)
		require.Equal(t, time.Hour, next.outwaits(5))
		require.Zero(t, next.outwaits(4))
	})
}

func TestALeaseFromAfterARecoveryIsNotThatOfTheNodesThatItGaveUp(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		lost := newFollower(t).recovers(t)
		snapshot := lost.leader.Applied()
		lost.setsLease(t, time.Hour)
		rolledBack := lost.successor(t, snapshot)
		rolledBack.change(func() { rolledBack.history = lost.History() })
		keep(lost)(rolledBack)
		require.Equal(t, time.Hour, rolledBack.outwaits(3))
		require.Zero(t, rolledBack.outwaits(member.None))
	})
}
