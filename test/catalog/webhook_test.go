//go:build linux

package catalog

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// receiver keeps the requests of a webhook, while it is up.
type receiver struct {
	down     atomic.Bool
	requests sync.Map // a title and a type, to the signedRequest
}

type signedRequest struct{ text, signature string }

func (rc *receiver) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var event struct {
		Type string
		Data struct{ ID string }
	}
	body, err := io.ReadAll(r.Body)
	if err != nil || rc.down.Load() || json.Unmarshal(body, &event) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	text := r.Header.Get("Webhook-Id") + "." + r.Header.Get("Webhook-Timestamp") + "." + string(body)
	rc.requests.Store(event.Data.ID+" "+event.Type, signedRequest{text, r.Header.Get("Webhook-Signature")})
}

func TestAWebhookHearsOfATitlesLifeThoughItAndTheCoordinatorFail(t *testing.T) {
	if rig.Simulates(t, TestAWebhookHearsOfATitlesLifeThoughItAndTheCoordinatorFail) {
		return
	}
	rig.Parallel(t)
	rc := &receiver{}
	server := rig.Serve(t, rc)
	c := rig.Up(t, rig.Options{Catalog: rig.Titles(1, 4)})
	secret := strings.TrimSpace(c.Wick("webhook", "add", "cms", server.URL+"/wick?password=hidden"))
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
	require.NoError(t, err)
	await := func(kind string) {
		var request any
		rig.Await(t, "the receiver hears "+kind, func() (heard bool) {
			request, heard = rc.requests.Load("t00001 " + kind)
			return heard
		})
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(request.(signedRequest).text))
		assert.Equal(t, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)), request.(signedRequest).signature)
	}
	await("title.ready")
	c.Wick("warm", "t00001")
	await("title.warm")

	rc.down.Store(true)
	c.Wick("catalog", "withdraw", "t00001")
	rig.Await(t, "status names the webhook", func() bool { return strings.Contains(c.Wick("status"), "webhooks fail: cms") })
	listed := c.Wick("webhook", "list")
	require.Contains(t, listed, "it answered 503")
	require.NotContains(t, listed, "hidden")
	coordinator, _ := c.Coordinator()
	coordinator.Kill()
	c.Coordinator(c.Except(coordinator)...)
	coordinator.Start()
	c.Coordinator()
	rc.down.Store(false)
	await("title.withdrawn")

	c.Wick("catalog", "delete", "t00001", "--yes")
	await("title.gone")

	heardResync := func() bool {
		_, heard := rc.requests.Load(" catalog.resync")
		return heard
	}
	require.False(t, heardResync(), "some node has run all along")
	rig.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		n.Start()
	}
	rig.Await(t, "the receiver hears of the cold start", heardResync)
	require.Contains(t, c.Wick("webhook", "remove", "cms"), "Removed")
}
