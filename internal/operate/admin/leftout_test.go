package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// recoverInMidUpgrade takes the last step of a recovery that keeps n1 to n3, and has heard of the ids up to the given one.
func recoverInMidUpgrade(t *testing.T, id member.ID) (*follower, error) {
	const emptyMap = 0xa0 // in CBOR
	f := newFollowerFrom(t, []byte{'w', 'l', byte(member.Previous), emptyMap})
	f.change(func() { f.history = member.NewHistory(true) })
	newest := f.file.Members[0]
	newest.ID = id
	require.NoError(t, f.Barrier(t.Context()))
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/v1/recovery/revoke", nil)
	err := f.handler.checkUpgrade(request)
	if err == nil { // the fixture has no port for the operator's certificate
		_, err = f.handler.recovery.revokeOthers(request, api.OthersRequest{Member: clusterfile.Describe(newest)})
	}
	require.Equal(t, member.Previous, f.leader.Version())
	return f, err
}

func TestARecoveryInMidUpgradeRevokesTheNodesThatItLeftOut(t *testing.T) {
	f, err := recoverInMidUpgrade(t, 4)
	require.NoError(t, err)
	require.Equal(t, []member.ID{4}, roster.Revoked(f.leader))
}

func TestARecoveryInMidUpgradeThatLeavesNobodyOutSucceeds(t *testing.T) {
	_, err := recoverInMidUpgrade(t, 3)
	require.NoError(t, err)
}

func TestANodeWhoseDiskHangsBeginsNoRecovery(t *testing.T) {
	f := newFollower(t)
	f.handler.DiskHangs = func() bool { return true }
	f.handler.AcceptLoss = func([]member.Member, member.History) { t.Error("it stops, and can't start again") }
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/v1/recovery", nil)
	_, err := f.handler.recovery.acceptLoss(request, api.MembersRequest{Members: clusterfile.DescribeAll(f.file.Members)})
	requireRefusal(t, err, http.StatusConflict, "--without n2")
}

func TestANodeWhoseDiskIsFullBeginsNoRecovery(t *testing.T) {
	f := newFollower(t)
	f.handler.DiskFull = func() bool { return true }
	f.handler.AcceptLoss = func([]member.Member, member.History) { t.Error("it stops, and can't store its ledger") }
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/v1/recovery", nil)
	_, err := f.handler.recovery.acceptLoss(request, api.MembersRequest{Members: clusterfile.DescribeAll(f.file.Members)})
	requireRefusal(t, err, http.StatusConflict, "the disk of n2 has been too full")
}

func TestATokenFromBeforeTheFirstRestoreOutlastsWhatThatRecoveryGaveUp(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		lost := newFollower(t)
		lost.tokens(t, http.MethodPost, "revoked")
		fork := lost.leader.Applied()
		lost.tokens(t, http.MethodPost, "cms")
		lost.tokens(t, http.MethodDelete, "revoked")

		next := lost.successor(t, fork)
		next.tokens(t, http.MethodPost, "cms")
		next.recovers(t)
		require.NoError(t, next.Barrier(t.Context()))
		next.recovers(t)
		keep(lost)(next)
		require.True(t, next.hasToken("cms"))
		require.False(t, next.hasToken("revoked"))
	})
}
