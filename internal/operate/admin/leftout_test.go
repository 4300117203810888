package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// recoverInMidUpgrade takes the last step of a recovery that keeps n1 to n3, and has heard of the ids up to the given one.
func recoverInMidUpgrade(t *testing.T, version member.Version, id member.ID) (*follower, error) {
	const emptyMap = 0xa0 // in CBOR
	f := newFollowerFrom(t, []byte{'w', 'l', byte(version), emptyMap})
	f.change(func() { f.history = member.NewHistory(true) })
	newest := f.file.Members[0]
	newest.ID = id
	require.NoError(t, f.Barrier(t.Context()))
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/v1/recovery/revoke", nil)
	err := f.handler.checkUpgrade(request)
	if err == nil { // the fixture has no port for the operator's certificate
		_, err = f.handler.recovery.revokeOthers(request, clusterfile.Describe(newest))
	}
	require.Equal(t, version, f.leader.Version())
	return f, err
}

func TestARecoveryInMidUpgradeRevokesTheNodesThatItLeftOut(t *testing.T) {
	for _, version := range []member.Version{member.Version6, member.Version7} {
		f, err := recoverInMidUpgrade(t, version, 4)
		require.NoError(t, err)
		require.Equal(t, []member.ID{4}, roster.Revoked(f.leader))
	}
}

func TestARecoveryInMidUpgradeThatLeavesNobodyOutSucceeds(t *testing.T) {
	for _, version := range []member.Version{member.Previous, member.Version5} {
		_, err := recoverInMidUpgrade(t, version, 3)
		require.NoError(t, err)
	}
}

func TestARecoveryInMidUpgradeFromVersion5RevokesTheNodesThatItLeftOut(t *testing.T) {
	f, err := recoverInMidUpgrade(t, member.Version5, 4)
	requireRefusal(t, err, http.StatusConflict, "keep their certificates")
	known.Bug(t, "should have 1 item", func(t require.TestingT) { require.Len(t, roster.Revoked(f.leader), 1) })
}
