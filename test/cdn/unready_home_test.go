//go:build linux

package cdn

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// mockNode names n1 as the home of every file.
type mockNode struct {
	unready      atomic.Bool
	failedChecks atomic.Int64
	requests     atomic.Int64 // those that the front sent to it as a ready node
}

func (m *mockNode) start(t *testing.T) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Wick-Home", "1")
		if r.Header.Get("X-Wick-Retries") != "" {
			m.requests.Add(1)
		}
		if r.URL.Path == "/readyz" && m.unready.Load() {
			m.failedChecks.Add(1)
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestTheFrontSendsNoRequestToAnUnreadyHome(t *testing.T) {
	var home, other mockNode
	front := rig.FrontOf(t, home.start(t), other.start(t))
	fetchSome := func() {
		for i := range 10 {
			rig.Get(t.Context(), fmt.Sprintf("%s%s360p/%d.m4s", front.Balancer, title, i))
		}
	}
	rig.Await(t, "both nodes get requests", func() bool {
		fetchSome()
		return home.requests.Load() > 0 && other.requests.Load() > 0
	})

	home.unready.Store(true)
	rig.Await(t, "the front knows that the home is unready", func() bool { return home.failedChecks.Load() >= 5 })
	before := home.requests.Load()
	rig.Await(t, "the home has been unready for a while", func() bool {
		fetchSome()
		return home.failedChecks.Load() >= 25
	})
	require.Equal(t, before, home.requests.Load())
}
