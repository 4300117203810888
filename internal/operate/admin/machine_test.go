package admin

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// onItsOwnFile has the node run from a machine's file. The test keeps the operator's.
func (f *follower) onItsOwnFile() *follower {
	f.handler.Cluster = f.file.ForMachine("h2")
	return f
}

func TestOnlyTheOperatorsFileGetsARandomTokenBack(t *testing.T) {
	f := newFollower(t).onItsOwnFile()
	token, err := f.client.RotateToken(t.Context(), 0)
	require.NoError(t, err)
	stored, _ := f.leader.Setting(tokenSetting)
	require.NotContains(t, string(stored), token)

	rotated, replacement := *f.file, *f.file
	rotated.Secrets = f.file.Rotated()
	replacement.Secret = peer.NewSecret()
	for file, want := range map[*clusterfile.File]string{f.file: token, &rotated: token, &replacement: "", f.handler.Cluster: ""} {
		got, err := file.CurrentToken(t.Context(), f.url)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

func TestATokenOfTheLastReleaseKeepsItsGraceAfterARandomOne(t *testing.T) {
	f := newFollower(t)
	f.file.Shared = true
	salts := tokenSalts{Current: "second", PreviousUntil: time.Now().Add(time.Hour), Rotated: time.Now()}
	_, err := f.Commit(t.Context(), ledger.Command{Settings: []ledger.Setting{jsonSetting(tokenSetting, salts)}})
	require.NoError(t, err)
	random, err := api.New(f.url, clusterfile.DerivedToken(f.file.Secret, salts.Current)).RotateToken(t.Context(), time.Hour)
	require.NoError(t, err)

	f.onItsOwnFile()
	for _, token := range []string{f.file.FirstToken(), clusterfile.DerivedToken(f.file.Secret, salts.Current), random} {
		_, err := api.New(f.url, token).Status(t.Context())
		require.NoError(t, err)
	}
}

func TestABackupGivesItsSigningKeysOnlyToTheOperatorsFile(t *testing.T) {
	lost := newFollower(t).onItsOwnFile()
	keys, err := lost.client.Keys(t.Context(), true)
	require.NoError(t, err)
	require.Len(t, keys.Keys, 1)
	secret, err := hex.DecodeString(keys.Keys[0].Secret)
	require.NoError(t, err)
	text, err := io.ReadAll(lost.backUp(t))
	require.NoError(t, err)
	require.Contains(t, string(text), keys.Keys[0].ID)
	require.NotContains(t, string(text), base64.StdEncoding.EncodeToString(secret))

	next := newFollower(t)
	next.file.Secret = lost.file.Secret
	next.onItsOwnFile()
	_, err = next.holder().Restore(t.Context(), lost.backUp(t))
	require.NoError(t, err)
	byToken := api.New(next.url, next.file.FirstToken())
	restored, err := byToken.Keys(t.Context(), true)
	require.NoError(t, err)
	require.Equal(t, keys, restored)

	_, err = byToken.Restore(t.Context(), lost.backUp(t))
	requireRefusal(t, err, http.StatusForbidden, "give --cluster")
}

type removesAnybody struct{ Roster }

func (removesAnybody) Remove(context.Context, member.ID, bool) error { return nil }

func TestAURLOfAnOldSecretKeepsItsGraceWhenTheSharedFileEnds(t *testing.T) {
	f := newFollower(t)
	old, now := peer.NewSecret(), time.Now()
	f.file.Shared, f.file.Old = true, []clusterfile.OldSecret{{Secret: old, Until: now.Add(time.Hour)}}
	oldRing, err := signing.NewKeyring(nil, old.Derive)
	require.NoError(t, err)
	path := oldRing.Sign("film", now.Add(6*time.Hour))
	checkWithoutSecrets := func(at time.Time) error {
		ring, err := signing.Follow(f.leader, 1, nil)()
		require.NoError(t, err)
		_, _, err = ring.Check(path, at)
		return err
	}

	_, err = f.client.RotateKeys(t.Context(), 24*time.Hour)
	require.NoError(t, err)
	require.NoError(t, f.handler.signer.inheritKeys(t.Context()))
	require.NoError(t, checkWithoutSecrets(now))
	require.Error(t, checkWithoutSecrets(now.Add(time.Hour)))

	_, err = f.client.RotateKeys(t.Context(), 0)
	require.NoError(t, err)
	require.Error(t, checkWithoutSecrets(now))
}
