package admin

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// beginsRecovery is the cluster just after it has gone on from the first entries of its log. Its members are the
// follower and n3, which is down.
func (f *follower) beginsRecovery(t *testing.T, entries member.LogIndex) *follower {
	next := f.successor(t, entries)
	next.change(func() { next.history, next.file.Members = member.NewHistory(true), next.file.Members[1:] })
	next.handler.Remains = func() api.Remains { return api.Remains{Fork: uint64(entries) - 1} }
	return next
}

// recoveryRoute stands in for a request under the operator's certificate.
func (f *follower) recoveryRoute(t *testing.T) (*recoveryHandler, *http.Request) {
	r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
	require.NoError(t, err)
	return f.handler.recovery, r
}

func (f *follower) serveAgain(t *testing.T) error {
	h, r := f.recoveryRoute(t)
	_, err := h.serveAgain(r)
	return err
}

func (f *follower) hasNoBackup(t *testing.T) error {
	h, r := f.recoveryRoute(t)
	_, err := h.reopen(r)
	return err
}

func (f *follower) accountsFor(t *testing.T, known api.AbsentNodesRequest) api.AbsentNodes {
	h, r := f.recoveryRoute(t)
	absent, err := h.accountForNodes(r, known)
	require.NoError(t, err)
	return absent
}

func (f *follower) isClosed() bool { return f.leader.AwaitsRestore(f.History()) }

func TestATakedownOutlastsTheLossOfAllThatRecordedIt(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, "id,duration\na,8\nb,8\n")
	backup := lost.backUp(t)
	lost.decides(t, withdrawal("a", true))

	next := lost.beginsRecovery(t, 1)
	requireRefusal(t, next.serveAgain(t), http.StatusConflict, "no backup has been restored")
	for range 2 { // the ledger has been through the backup by the second time
		result := next.restores(t, backup)
		require.False(t, result.Reopened)
		require.WithinDuration(t, time.Now(), result.AwaitsServe.BackupMade, time.Hour)
		require.True(t, next.isClosed())
	}
	requireRefusal(t, next.hasNoBackup(t), http.StatusConflict, "--serve")
	requireRefusal(t, next.holder().Backup(t.Context(), nil), http.StatusConflict, "--serve")
	requireRefusal(t, next.client.Withdraw(t.Context(), []string{"a"}), http.StatusConflict, "give --cluster")

	require.NoError(t, next.holder().Withdraw(t.Context(), []string{"a"}))
	require.NoError(t, next.holder().Delete(t.Context(), []string{"b"}), "every kind of takedown can be repeated")
	for range 2 {
		require.NoError(t, next.serveAgain(t))
		require.False(t, next.isClosed())
	}
	require.True(t, next.availability(t, "a").Withdrawn)
	require.Nil(t, next.restores(t, backup).AwaitsServe)
}

func TestARestoreOpensTheClusterOnlyIfASurvivorIsAsNewAsItsBackup(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, "id,duration\na,8\n")
	olderDisk, olderLedger := lost.takeNote(t), lost.leader.Applied()
	sameDisk := lost.takeNote(t)
	backup, sameLedger := lost.backUp(t), lost.leader.Applied()
	newerDisk := lost.takeNote(t)

	for name, c := range map[string]struct {
		ledger member.LogIndex
		disk   func(*follower)
		opens  bool
	}{
		"older ledger": {ledger: olderLedger},
		"same ledger":  {ledger: sameLedger, opens: true},
		"newer ledger": {ledger: lost.leader.Applied(), opens: true},
		"older disk":   {ledger: 1, disk: func(f *follower) { f.returnsWith(t, olderDisk) }},
		"same disk":    {ledger: 1, disk: func(f *follower) { f.returnsWith(t, sameDisk) }, opens: true},
		"newer disk":   {ledger: olderLedger, disk: func(f *follower) { f.returnsWith(t, newerDisk) }, opens: true},
	} {
		next := lost.beginsRecovery(t, c.ledger)
		if c.disk != nil {
			c.disk(next)
		}
		result := next.restores(t, backup)
		require.Equal(t, c.opens, result.Reopened, name)
		require.Equal(t, c.opens, !next.isClosed(), name)
		require.Equal(t, c.opens, result.MayServe == nil, "%s: whether the length of n3's lease is known", name)
	}
}

func TestWhatOnlyRestoredABackupDoesNotVouchForIt(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, "id,duration\na,8\n")
	backup := lost.backUp(t)
	first := lost.beginsRecovery(t, 1)
	first.restores(t, backup)

	fromLedger, fromDisk := first.beginsRecovery(t, first.leader.Applied()), first.beginsRecovery(t, 1)
	fromDisk.returnsWith(t, first.takeNote(t))
	for _, second := range []*follower{fromLedger, fromDisk} {
		require.NotNil(t, second.restores(t, backup).AwaitsServe)
	}
}

func TestALeaseOfUnknownLengthOutlastsASecondRecovery(t *testing.T) {
	first := newFollower(t).beginsRecovery(t, 1)
	require.NoError(t, first.hasNoBackup(t))
	require.Equal(t, []string{"n3"}, first.leader.Doubts().MayServe())
	disk, backup := first.takeNote(t), first.backUp(t)

	fromLedger, fromDisk, fromBackup := first.beginsRecovery(t, first.leader.Applied()), first.beginsRecovery(t, 1), first.beginsRecovery(t, 1)
	fromDisk.returnsWith(t, disk)
	require.NoError(t, fromLedger.hasNoBackup(t))
	require.NoError(t, fromDisk.hasNoBackup(t))
	fromBackup.change(func() { fromBackup.file.Members = fromBackup.file.Members[:1] })
	fromBackup.restores(t, backup)
	for _, second := range []*follower{fromLedger, fromDisk, fromBackup} {
		require.Equal(t, []string{"n3"}, second.leader.Doubts().MayServe())
		require.Empty(t, second.accountsFor(t, api.AbsentNodesRequest{Off: []string{"n3"}}).MayServe)
	}
}

func TestUntilItsRestoreNoSurvivorVouchesForTheLengthOfTheLease(t *testing.T) {
	lost := newFollower(t)
	lost.decides(t)
	next := lost.beginsRecovery(t, lost.leader.Applied())
	require.Equal(t, []string{"n3"}, next.accountsFor(t, api.AbsentNodesRequest{}).MayServe, "the backup may know a longer one")
	require.NoError(t, next.hasNoBackup(t))
	require.Empty(t, next.accountsFor(t, api.AbsentNodesRequest{}).MayServe)
}

func TestAMemberThatIsReadyIsNotAbsentThoughTheCoordinatorHasNotHeardOfIt(t *testing.T) {
	next := newFollower(t).beginsRecovery(t, 1)
	require.Empty(t, next.accountsFor(t, api.AbsentNodesRequest{Ready: []string{"n2", "n3"}}).MayServe)
}

func TestARecoveryThatNeverNamedTheNodesThatItGaveUpMustBeRepeated(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, "id,duration\na,8\n")
	backup, next := lost.backUp(t), lost.beginsRecovery(t, lost.leader.Applied())
	next.change(func() { next.history = next.history.GivingUpNodes() })
	_, err := next.holder().Restore(t.Context(), backup)
	requireRefusal(t, err, http.StatusConflict, "repeat that command")
	requireRefusal(t, next.holder().Withdraw(t.Context(), []string{"a"}), http.StatusConflict, "repeat that command")
	requireRefusal(t, next.hasNoBackup(t), http.StatusConflict, "repeat that command")

	known := api.AbsentNodesRequest{Heard: []api.Member{{ID: "n9", Host: "h9", URL: "http://127.0.0.1:1", PeerAddr: "127.0.0.1:1"}}, Ignore: []string{"n9"}}
	require.Equal(t, api.AbsentNodes{MayServe: []string{"n3", "n9"}}, next.accountsFor(t, known))
	require.True(t, next.restores(t, backup).Reopened)
	require.Equal(t, ledger.Doubts{Surveyed: next.History()}, next.leader.Doubts())
}
