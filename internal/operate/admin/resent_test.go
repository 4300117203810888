package admin

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/heard"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// A client's kernel resends a request once the link is back. The hang-up follows a round trip later.
func TestAResentRequestIsNotBegunBeforeItsHangUpArrives(t *testing.T) {
	const roundTrip, cut = 200 * time.Millisecond, time.Minute
	for signName, sign := range map[string]func(*follower, *http.Request){
		"the node was cut off":      func(f *follower, _ *http.Request) { f.wasCutOff.Store(true) },
		"the connection was silent": func(*follower, *http.Request) { time.Sleep(cut) },
		"it came through a proxy":   func(_ *follower, r *http.Request) { r.Header.Set("X-Forwarded-For", "192.0.2.1") },
		"its body came late": func(_ *follower, r *http.Request) {
			r.Body = io.NopCloser(io.MultiReader(meanwhile(func() { time.Sleep(cut) }), r.Body))
		},
	} {
		for route, body := range map[string]string{
			"POST /catalog/withdraw": `{"ids": ["film"]}`, "PUT /titles/new": `{"duration": 10}`,
			"POST /catalog": "id,duration\nnew,10\n", "POST /imports": "id,duration\nnew,10\n",
			"POST /prewarm/pause": "{}", "POST /nodes": "{}",
		} {
			if signName == "its body came late" && route == "POST /prewarm/pause" { // which does not wait for one
				continue
			}
			f := newFollower(t)
			f.mustImport(t, "id,duration\nfilm,10\n")
			synctest.Test(t, func(t *testing.T) {
				ctx, hangUp := context.WithCancel(heard.Track(t.Context()))
				defer hangUp()
				// As in net/http, a hang-up shows only after the body's end.
				r := f.request(ctx, route, io.MultiReader(strings.NewReader(body), meanwhile(func() { time.AfterFunc(roundTrip, hangUp) })))
				r.ContentLength = int64(len(body))
				sign(f, r)
				reply := httptest.NewRecorder()
				f.handler.ServeHTTP(reply, r)
				assert.Contains(t, reply.Body.String(), errGone.Error(), "%s, when %s", route, signName)
			})
		}
	}
}

// If a packet is lost after a cut, the hang-up waits for a timer that has backed off to seconds.
func TestAResentReleaseWhoseHangUpIsLostUndoesNoWithdrawal(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	require.NoError(t, f.client.Withdraw(t.Context(), []string{"film"}))
	synctest.Test(t, func(t *testing.T) {
		ctx, hangUp := context.WithCancel(heard.Track(t.Context()))
		defer hangUp()
		time.Sleep(time.Minute) // the cut
		defer time.AfterFunc(5*hangUpTrails, hangUp).Stop()
		f.serve(ctx, "POST /catalog/release", strings.NewReader(`{"ids": ["film"]}`))
	})
	state := f.mustTitle(t, "film").State
	known.Bug(t, func(t require.TestingT) { require.NotEqual(t, api.Available, state) })
}

func TestChangesThatFollowEachOtherWaitForNoHangUp(t *testing.T) {
	f := newFollower(t)
	synctest.Test(t, func(t *testing.T) {
		connection := heard.Track(t.Context())
		for range 5 {
			time.Sleep(clientPatience / 2)
			began := time.Now()
			assert.Equal(t, http.StatusOK, f.serve(connection, "POST /prewarm/pause", http.NoBody).Code)
			assert.Zero(t, time.Since(began))
		}
	})
}
