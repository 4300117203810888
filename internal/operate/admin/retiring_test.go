package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestARetiringTokenGetsNoCredential(t *testing.T) {
	f := newFollower(t)
	rotate(t, f.client, 3600)
	for route, body := range map[string]string{
		"GET /keys?secrets=1": "", "POST /token/rotate": `{"grace": 60}`, "POST /tokens/mine": "",
		"POST /webhooks/mine": `{"url": "https://cms.example"}`, "POST /nodes": "{}", "POST /ledger": "",
	} {
		reply := f.serve(t.Context(), route, strings.NewReader(body))
		assert.Equal(t, http.StatusForbidden, reply.Code, route)
		assert.Contains(t, reply.Body.String(), "has been replaced", route)
	}

	f.mustImport(t, "id,duration\nfilm,10\n")
	_, err := f.client.Keys(t.Context(), false)
	require.NoError(t, err)
}

func TestATokenThatBeginsToRetireDuringItsRequestGetsNoCredential(t *testing.T) {
	f := newFollower(t)
	f.onCommit.Store(new(func() { rotate(t, f.client, 3600) }))
	_, err := f.client.CreateToken(t.Context(), "mine", api.RoleTitles)
	requireRefusal(t, err, http.StatusForbidden, "has been replaced")
}

func TestARetiringTokensURLsEndWithIt(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	present := api.New(f.url, rotate(t, f.client, 600))
	graceEnds := time.Now().Add(600 * time.Second)

	signed, err := f.client.Sign(t.Context(), api.SignRequest{ID: "film"})
	require.NoError(t, err)
	assert.WithinRange(t, signed.Expires, time.Now(), graceEnds)
	require.NoError(t, f.client.Call(t.Context(), http.MethodGet, "/api/v1/titles/film/preview", nil, &signed))
	assert.WithinRange(t, signed.Expires, time.Now(), graceEnds)

	signed, err = present.Sign(t.Context(), api.SignRequest{ID: "film"})
	require.NoError(t, err)
	assert.Greater(t, signed.Expires, graceEnds)
}

func TestTheRepeatOfARotationStillGetsItsToken(t *testing.T) {
	f := newFollower(t)
	send := func() string {
		r, reply := f.request(t.Context(), "POST /token/rotate", strings.NewReader(`{"grace": 3600}`)), httptest.NewRecorder()
		r.Header.Set(api.IdempotencyHeader, "once")
		f.handler.ServeHTTP(reply, r)
		require.Equal(t, http.StatusOK, reply.Code)
		return reply.Body.String()
	}
	first := send()
	require.Equal(t, first, send())
}
