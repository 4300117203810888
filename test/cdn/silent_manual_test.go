//go:build linux && manual

package cdn

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/test/rig"
)

// The node is a mock. In the middle of a reply it answers nothing for 2 s, like one that is slow to close its ledger.
func TestAReplyOutlastsASlowRestartBehindTheFront(t *testing.T) {
	var restarting sync.Mutex
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		restarting.Lock()
		defer restarting.Unlock()
		switch {
		case r.URL.Path == "/readyz":
		case r.Header.Get("X-Wick-Retries") == "": // the front does not take it for ready yet
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			w.Header().Set("Content-Length", "2")
			_, _ = w.Write([]byte{1})
			_ = http.NewResponseController(w).Flush()
			time.Sleep(2 * time.Second)
			_, _ = w.Write([]byte{2})
		}
	}))
	t.Cleanup(node.Close)
	front := rig.FrontOf(t, node.URL)
	var reply rig.Reply
	rig.Await(t, "a reply begins", func() bool {
		reply = rig.Get(t.Context(), front.Balancer+title+"360p/0.m4s")
		return reply.Status == ok
	})
	known.Bug(t, "unexpected EOF|connection reset", func(t require.TestingT) { require.NoError(t, reply.Err) })
}
