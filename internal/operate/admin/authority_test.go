package admin

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/merger"
)

// follows records a rotation from one secret to a new one.
func (f *follower) follows(t *testing.T, old peer.Secret) peer.Secret {
	next := peer.NewSecret()
	s := peer.Succession{From: old.Authority(), To: next.Authority(), Signature: old.Endorse(next.Authority())}
	f.sets(t, ledger.Successions, string(jsonSetting(ledger.Successions, append(merger.Successions(f.leader), s)).Value))
	require.Contains(t, f.trustedAfter(old), next.Authority())
	return next
}

// trustedAfter gives the authorities of a worker that knew only one, once it has asked this cluster.
func (f *follower) trustedAfter(old peer.Secret) []peer.Authority {
	return peer.WithSuccessors([]peer.Authority{old.Authority()}, merger.Successions(f.leader))
}

func TestARestoreBringsBackTheRotationsThatAWorkerMissed(t *testing.T) {
	lost, first := newFollower(t), peer.NewSecret()
	second := lost.follows(t, first)
	backup, recovered := lost.backUp(t), lost.successor(t, 1)
	third := recovered.follows(t, second)
	for range 2 {
		recovered.restores(t, backup)
		require.Len(t, merger.Successions(recovered.leader), 2)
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

// hearsFiles has the other members answer with their files, or not at all.
func (f *follower) hearsFiles(others map[member.ID]nodeFiles) {
	f.handler.secrets.files.callPeer = func(_ context.Context, to member.ID, _ string, _, reply any) error {
		files, answers := others[to]
		if !answers {
			return errCutOff
		}
		*reply.(*nodeFiles) = files
		return nil
	}
}

// midway is the answer of a member that runs on the follower's authority, and still trusts an old one.
func (f *follower) midway(old peer.Authority) nodeFiles {
	both := FileTrust{Own: f.handler.Net.Authority(), Outgoing: []peer.Authority{old}}
	return nodeFiles{Running: both, OnDisk: both}
}

// newRotatingFollower has a client that calls the peer port with no token, as "wick secret rotate" does.
func newRotatingFollower(t *testing.T) *follower {
	f := newFollower(t)
	f.peers.Net(2).Mux().Handle(peer.OperatorRoot, f.handler)
	f.client = api.New(f.url, "")
	f.client.HTTP = &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, _ string) (net.Conn, error) { return f.peers.DialAsOperator(ctx, 2) },
	}}
	return f
}

func (f *follower) finishes(t *testing.T) (api.RotationResult, error) {
	return f.client.FinishRotation(t.Context(), f.handler.Net.Authority(), 0)
}

func TestTheEndOfARotationOutlastsARecoveryThatBringsBackItsMiddle(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		lost, old := newRotatingFollower(t), peer.NewSecret()
		lost.follows(t, old)
		midway := lost.leader.Applied()
		lost.hearsFiles(map[member.ID]nodeFiles{1: lost.midway(old.Authority())})
		_, err := lost.finishes(t)
		require.NoError(t, err)

		recovered := lost.successor(t, midway)
		keep(lost)(recovered)
		require.Equal(t, []peer.Authority{old.Authority()}, RevokedAuthorities(recovered.leader))
	})
}

func TestARotationEndsOnlyOnceEveryLiveMemberHasAndRunsItsNewFile(t *testing.T) {
	f, old := newRotatingFollower(t), peer.NewSecret().Authority()
	current, stale := f.midway(old), FileTrust{Own: old}
	for advice, others := range map[string]map[member.ID]nodeFiles{
		"lack their new cluster files: h3":          {1: current, 3: {Running: stale, OnDisk: stale}},
		"lack their new cluster files: h1":          {1: {Running: current.Running, OnDisk: stale}},
		"still run on their old cluster files: h1.": {1: {Running: stale, OnDisk: current.OnDisk}},
		"n1 has not said which file it runs on":     {3: current},
	} {
		f.hearsFiles(others)
		_, err := f.finishes(t)
		require.ErrorContains(t, err, advice)
		require.Empty(t, RevokedAuthorities(f.leader))
	}
	f.hearsFiles(map[member.ID]nodeFiles{1: current})
	_, err := api.New(f.url, f.file.FirstToken()).FinishRotation(t.Context(), current.Running.Own, 0)
	requireRefusal(t, err, http.StatusForbidden, "not the admin token")
	result, err := f.finishes(t)
	require.NoError(t, err)
	require.Equal(t, []string{"n3"}, result.LeftOut)
}

func TestNoRestoreEndsTheAuthorityThatItsNodeRunsUnder(t *testing.T) {
	later := newFollower(t)
	back := later.successor(t, 1)
	ended := revokeAuthority(back.handler.Net.Authority())
	later.sets(t, ended.Name, string(ended.Value))
	_, err := back.holder().Restore(t.Context(), later.backUp(t))
	requireRefusal(t, err, http.StatusConflict, "give every machine its newest file")
	require.Empty(t, RevokedAuthorities(back.leader))
}
