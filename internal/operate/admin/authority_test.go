package admin

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// follows records a rotation from one secret to a new one.
func (f *follower) follows(t *testing.T, old peer.Secret) peer.Secret {
	next := peer.NewSecret()
	s := peer.Succession{From: old.Authority(), To: next.Authority(), Signature: old.Endorse(next.Authority())}
	f.sets(t, ledger.Successions, string(jsonSetting(ledger.Successions, append(Successions(f.leader), s)).Value))
	require.Contains(t, f.trustedAfter(old), next.Authority())
	return next
}

// trustedAfter gives the authorities of a worker that knew only one, once it has asked this cluster.
func (f *follower) trustedAfter(old peer.Secret) []peer.Authority {
	return peer.WithSuccessors([]peer.Authority{old.Authority()}, Successions(f.leader))
}

func TestARestoreBringsBackTheRotationsThatAWorkerMissed(t *testing.T) {
	lost, first := newFollower(t), peer.NewSecret()
	second := lost.follows(t, first)
	backup, recovered := lost.backUp(t), lost.successor(t, 1)
	third := recovered.follows(t, second)
	for range 2 {
		recovered.restores(t, backup)
		require.Len(t, Successions(recovered.leader), 2)
		require.Contains(t, recovered.trustedAfter(first), third.Authority())
	}
}

func TestAWorkerFollowsARotationThatNoRestoredBackupHas(t *testing.T) {
	lost, first := newFollower(t), peer.NewSecret()
	second := lost.follows(t, first)
	disk, recovered := lost.takeNote(t), lost.successor(t, 1)
	recovered.returnsWith(t, disk)
	require.Contains(t, recovered.trustedAfter(first), second.Authority())
}

// backInMidRotation gives a cluster that trusts its old authority again, and a backup from after the rotation.
// The other members answer with the given authorities, or not at all.
func backInMidRotation(t *testing.T, old peer.Secret, others map[member.ID]peer.Authority) (*follower, api.Content) {
	lost := newFollower(t)
	both := jsonSetting(AuthoritiesSetting, []peer.Authority{old.Authority(), lost.follows(t, old).Authority()})
	lost.sets(t, AuthoritiesSetting, string(both.Value))
	midway := lost.leader.Applied()
	lost.sets(t, AuthoritiesSetting, "")

	recovered := lost.successor(t, midway)
	recovered.hearsAuthorities(others)
	return recovered, lost.backUp(t)
}

func (f *follower) hearsAuthorities(others map[member.ID]peer.Authority) {
	call := f.handler.merger.callPeer
	f.handler.merger.callPeer = func(ctx context.Context, to member.ID, path string, request, reply any) error {
		authority, answers := others[to]
		if path != authorityPath || !answers {
			return call(ctx, to, path, request, reply)
		}
		*reply.(*string) = authority.String()
		return nil
	}
}

func TestALaterBackupEndsARotationThatARecoveryBroughtBack(t *testing.T) {
	old := peer.NewSecret()
	recovered, backup := backInMidRotation(t, old, map[member.ID]peer.Authority{1: peer.NewSecret().Authority()})
	recovered.restores(t, backup)
	require.NotContains(t, Authorities(recovered.leader), old.Authority())
	require.NotEmpty(t, Authorities(recovered.leader), "the status still asks for a rotation")
}

func TestARestoreEndsNoAuthorityThatAMemberMayNeed(t *testing.T) {
	old := peer.NewSecret()
	for _, others := range []map[member.ID]peer.Authority{{1: peer.NewSecret().Authority(), 3: old.Authority()}, nil} {
		recovered, backup := backInMidRotation(t, old, others)
		recovered.restores(t, backup)
		require.Contains(t, Authorities(recovered.leader), old.Authority())
	}
}

func TestARestoreEndsNoRotationThatIsUnderWay(t *testing.T) {
	f, old := newFollower(t), peer.NewSecret()
	before := f.backUp(t)
	both := []peer.Authority{old.Authority(), f.follows(t, old).Authority()}
	f.sets(t, AuthoritiesSetting, string(jsonSetting(AuthoritiesSetting, both).Value))
	f.hearsAuthorities(map[member.ID]peer.Authority{1: both[1], 3: both[1]})
	for _, backup := range []api.Content{before, f.backUp(t)} {
		f.restores(t, backup)
		require.Equal(t, both, Authorities(f.leader))
	}
}

func TestADiskEndsARotationThatARecoveryBroughtBack(t *testing.T) {
	lost, old := newFollower(t), peer.NewSecret()
	both := []peer.Authority{old.Authority(), lost.follows(t, old).Authority()}
	lost.sets(t, AuthoritiesSetting, string(jsonSetting(AuthoritiesSetting, both).Value))
	midway := lost.leader.Applied()
	lost.sets(t, AuthoritiesSetting, "")

	disk, recovered := lost.takeNote(t), lost.successor(t, midway)
	recovered.hearsAuthorities(map[member.ID]peer.Authority{1: both[1], 3: both[1]})
	recovered.returnsWith(t, disk)
	known.Bug(t, "should not contain", func(t require.TestingT) {
		require.NotContains(t, Authorities(recovered.leader), old.Authority())
	})
}

func TestOnlyTheOperatorLendsTrustAndOnlyForItsRequest(t *testing.T) {
	f, loan := newFollower(t), api.TrustLoan{Authorities: []peer.Authority{peer.NewSecret().Authority()}}
	var lent []peer.Authority
	ended := 0
	f.handler.LendTrust = func(authorities []peer.Authority) func() {
		lent = authorities
		return func() { ended++ }
	}
	require.True(t, api.HasStatus(f.client.LendTrust(t.Context(), loan.Authorities), http.StatusForbidden), "the admin token")
	require.Empty(t, lent)

	r := f.request(t.Context(), "POST /authorities/loan", nil)
	_, err := f.handler.secrets.lendTrust(r, loan)
	require.NoError(t, err)
	require.Equal(t, loan.Authorities, lent)
	require.Equal(t, 1, ended)

	f.change(func() { f.cutOff = true })
	_, err = f.handler.secrets.lendTrust(r, loan)
	require.True(t, api.HasStatus(err, http.StatusServiceUnavailable))
	require.Equal(t, 2, ended)
}
