package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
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

func TestALaterBackupEndsARotationThatARecoveryBroughtBack(t *testing.T) {
	lost, first := newFollower(t), peer.NewSecret()
	second := lost.follows(t, first)
	both := jsonSetting(AuthoritiesSetting, []peer.Authority{first.Authority(), second.Authority()})
	lost.sets(t, AuthoritiesSetting, string(both.Value))
	midway := lost.leader.Applied()
	lost.sets(t, AuthoritiesSetting, "")

	backup, recovered := lost.backUp(t), lost.successor(t, midway)
	recovered.restores(t, backup)
	known.Bug(t, "should not contain", func(t require.TestingT) {
		require.NotContains(t, Authorities(recovered.leader), first.Authority())
	})
}
