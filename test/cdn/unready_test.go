//go:build linux

package cdn

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/test/rig"
)

// The node is a mock, which turns unready in the middle of each reply until it has failed ten checks.
// A busy machine may make it look frozen, which cuts a reply rightly, so one whole reply is enough.
func TestAReplyUnderWayOutlastsItsNodesReadiness(t *testing.T) {
	var sending atomic.Bool
	failedCheck := make(chan struct{})
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/readyz":
			if sending.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
				select {
				case failedCheck <- struct{}{}:
				default:
				}
			}
		case r.Header.Get("X-Wick-Retries") == "": // the front does not take it for ready yet
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			w.Header().Set("Content-Length", "2")
			_, _ = w.Write([]byte{1})
			_ = http.NewResponseController(w).Flush()
			sending.Store(true)
			defer sending.Store(false)
			for range 10 {
				select {
				case <-failedCheck:
				case <-r.Context().Done():
					return
				}
			}
			_, _ = w.Write([]byte{2})
		}
	}))
	t.Cleanup(node.Close)
	front := rig.FrontOf(t, node.URL)
	rig.Await(t, "a reply comes whole", func() bool {
		reply := rig.Get(t.Context(), front.Balancer+title+"360p/0.m4s")
		return reply.Status == ok && reply.Err == nil
	})
}

func TestAReplyUnderWayOutlastsItsNodesPort(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/readyz":
		case r.Header.Get("X-Wick-Retries") == "":
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			w.Header().Set("Content-Length", "2")
			_, _ = w.Write([]byte{1})
			_ = http.NewResponseController(w).Flush()
			select {
			case <-time.After(rig.Patience / 2):
				_, _ = w.Write([]byte{2})
			case <-r.Context().Done():
			}
		}
	}))
	t.Cleanup(node.Close)
	front := rig.FrontOf(t, node.URL)
	var cut error
	rig.Await(t, "a reply begins", func() bool {
		reply, err := http.Get(front.Balancer + title + "360p/0.m4s")
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		if reply.StatusCode == ok {
			require.NoError(t, node.Listener.Close())
			_, cut = io.ReadAll(reply.Body)
		}
		return reply.StatusCode == ok
	})
	known.Bug(t, func(t require.TestingT) { require.NoError(t, cut) })
}

func TestAFailedCheckHangsUpOnTheFrontsRequests(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	rig.Kill(c.Nodes[1:]...)
	node := c.Nodes[0]
	rig.Await(t, "the node hangs up", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+title+"1080p/90.m4s", nil)
		require.NoError(t, err)
		request.Header.Set("X-Wick-Retries", "425")
		ended := make(chan error, 1)
		go func() {
			reply, err := http.DefaultClient.Do(request)
			if err == nil {
				_ = reply.Body.Close()
			}
			ended <- err
		}()
		for len(ended) == 0 {
			require.NoError(t, node.Get("/readyz").Err)
		}
		return <-ended != nil
	})
}
