package admin

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestANodeWithoutALeaseGivesATokenNothing(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	f.change(func() { f.inDoubt = true })
	for _, route := range []string{"GET /status", "GET /cluster", "GET /node", "GET /titles?stale=1", "GET /search", "GET /tokens", "GET /titles/film/preview"} {
		require.Equal(t, http.StatusServiceUnavailable, f.serve(t.Context(), route, http.NoBody).Code, route)
	}
}

func TestANodeInDoubtGivesNoStatusToARevokedToken(t *testing.T) {
	f := newFollower(t)
	_, err := f.Commit(t.Context(), ledger.Command{Settings: []ledger.Setting{adminTokens{Hash: hashOf("next")}.setting()}})
	require.NoError(t, err)
	f.change(func() { f.inDoubt, f.cutOff = true, true })
	require.Equal(t, http.StatusServiceUnavailable, f.serve(t.Context(), "GET /status", http.NoBody).Code)
}

func TestAnImportWaitsForEveryNodeOnlyIfItMayTakeATitleDown(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration,available_until\nfilm,10,2200-01-01\n")
	f.mustImport(t, "id,duration,name\nfilm,10,A Film\n")
	require.Zero(t, f.takedowns.Load())

	const expired = "id,duration,available_until\nfilm,10,2001-01-01\n"
	f.mustImport(t, expired)
	f.mustImport(t, expired) // the first may have been cut short while it waited
	require.EqualValues(t, 2, f.takedowns.Load())
}

func TestARepeatedRevocationSaysThatTheTokenIsGoneOnlyOnceThatHolds(t *testing.T) {
	f := newFollower(t)
	_, err := f.client.CreateToken(t.Context(), "cms", api.RoleTitles)
	require.NoError(t, err)
	require.NoError(t, f.client.RevokeToken(t.Context(), "cms"))

	requireRefusal(t, f.client.RevokeToken(t.Context(), "cms"), http.StatusNotFound, "there is no token")
	require.EqualValues(t, 2, f.takedowns.Load())
}

func TestAnExpiryThatIsStillAheadWaitsForEveryNode(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	f.mustSend(t, "PATCH /titles/film", `{"available_until": "2200-01-01"}`)
	require.EqualValues(t, 1, f.takedowns.Load())
}

func TestOnlyAShorterLeaseWaitsForEveryNode(t *testing.T) {
	f := newFollower(t)
	require.NoError(t, f.client.SetReadLease(t.Context(), time.Hour))
	require.Zero(t, f.takedowns.Load())

	require.NoError(t, f.client.SetReadLease(t.Context(), time.Minute))
	require.EqualValues(t, 1, f.takedowns.Load())
	require.Equal(t, readlease.Length{Current: time.Minute}, readlease.LengthIn(f.leader))

	for _, bad := range []time.Duration{-time.Second, 0, readlease.MinLength - 1, readlease.MaxLength + time.Second} {
		require.True(t, api.HasStatus(f.client.SetReadLease(t.Context(), bad), http.StatusBadRequest), bad)
	}
	length, err := f.client.ReadLease(t.Context())
	require.NoError(t, err)
	require.Equal(t, time.Minute, length)
}

func TestARestoreBringsBackALongLeaseThatTheLedgerHasLost(t *testing.T) {
	lost := newFollower(t)
	require.NoError(t, lost.client.SetReadLease(t.Context(), time.Hour))
	var backup bytes.Buffer
	require.NoError(t, lost.client.Backup(t.Context(), func(r io.Reader) error {
		_, err := backup.ReadFrom(r)
		return err
	}))
	leaseAfterRestore := func(f *follower) time.Duration {
		_, err := f.client.Restore(t.Context(), bytes.NewReader(backup.Bytes()))
		require.NoError(t, err)
		return readlease.LengthIn(f.leader).Longest()
	}

	next := lost.successor(t, 1)
	require.Equal(t, time.Hour, leaseAfterRestore(next))

	require.NoError(t, next.client.SetReadLease(t.Context(), time.Minute))
	require.Equal(t, time.Minute, leaseAfterRestore(next), "a length that was set since stands")

	stranger := newFollower(t)
	require.Equal(t, readlease.DefaultLength, leaseAfterRestore(stranger))
}
