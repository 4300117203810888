package admin

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/recovery/merger"
)

func TestATakedownThatOnlyOneDiskHasActsButFails(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	var mended atomic.Bool
	f.handler.merger.CallPeer = func(_ context.Context, to member.ID, _ string, _, _ any) error {
		if to == 3 && mended.Load() {
			return nil
		}
		return errors.New("input/output error")
	}
	const withdrawal = `{"withdrawn": true}`
	reply := f.serve(t.Context(), "PATCH /titles/film", strings.NewReader(withdrawal))
	require.Equal(t, http.StatusServiceUnavailable, reply.Code)
	require.Contains(t, reply.Body.String(), "1 of the 2 disks")
	require.True(t, f.availability(t, "film").Withdrawn)

	mended.Store(true)
	f.mustSend(t, "PATCH /titles/film", withdrawal)
}

func TestARotationThatOnlyOneDiskHasStillGivesTheNewToken(t *testing.T) {
	f := newFollower(t)
	f.handler.merger.CallPeer = func(context.Context, member.ID, string, any, any) error { return errors.New("no space left") }
	reply := f.serve(t.Context(), "POST /token/rotate", strings.NewReader(`{"grace": 0}`))
	require.Contains(t, reply.Body.String(), `"token":`)
	require.Regexp(t, `"unsettled":".*1 of the 2 disks`, reply.Body.String())
}

func TestARecoveryWithNoBackupEndsThoughNoDiskHasRoom(t *testing.T) {
	f := newFollower(t)
	f.change(func() { f.history = member.NewHistory(true) })
	f.handler.merger.CallPeer = func(_ context.Context, _ member.ID, path string, _, _ any) error {
		if path == merger.WriteDiskPath {
			return errors.New("no space left")
		}
		return nil
	}
	reply := httptest.NewRecorder()
	f.handler.mux.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/v1/recovery/reopen", nil))
	require.Equal(t, http.StatusOK, reply.Code, reply.Body.String())
	require.False(t, f.handler.awaitsRestore())
	require.EqualValues(t, 1, f.takedowns.Load(), "it outwaits the leases of given-up nodes")
}
