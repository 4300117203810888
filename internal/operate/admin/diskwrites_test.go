package admin

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

func TestATakedownThatOnlyOneDiskHasActsButFails(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	var mended atomic.Bool
	f.handler.merger.callPeer = func(_ context.Context, to member.ID, _ string, _, _ any) error {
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
	f.handler.merger.callPeer = func(context.Context, member.ID, string, any, any) error { return errors.New("no space left") }
	reply := f.serve(t.Context(), "POST /token/rotate", strings.NewReader(`{"grace": 0}`))
	require.Contains(t, reply.Body.String(), `"token":`)
	require.Regexp(t, `"unsettled":".*1 of the 2 disks`, reply.Body.String())
}
