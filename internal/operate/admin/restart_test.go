package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// leftWaiting is a roster whose caller hangs up while the coordinator gives the node leave to stop.
type leftWaiting struct {
	Roster
	hangUp func()
}

func (r leftWaiting) Stop(ctx context.Context) error {
	r.hangUp()
	return ctx.Err()
}

func TestANodeThatAsksForLeaveRestartsThoughItsCallerHangsUp(t *testing.T) {
	f := newFollower(t)
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	restarted := false
	f.handler.Roster, f.handler.Restart = leftWaiting{hangUp: hangUp}, func() { restarted = true }
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, f.url+"/api/v1/node/restart", nil)
	request.RemoteAddr = "127.0.0.1:1"
	request.Header.Set("Authorization", "Bearer "+f.client.Token())
	reply := httptest.NewRecorder()
	f.handler.ServeHTTP(reply, request)
	require.True(t, restarted, reply.Body.String())
}
