//go:build linux

package cdn

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// An nginx whose disk has stalled reads the answers in its sockets before it looks at its timers. Here the timer is
// long instead, and a proxy holds the answers back.
func TestAPermissionThatTheCacheReadsLateServesNobody(t *testing.T) {
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	init := c.Folder("t00001") + "720p/init.mp4"
	var isStalled, hasHeld atomic.Bool
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()

	direct := map[*rig.Node]string{}
	for _, n := range c.Nodes {
		target, err := url.Parse(n.URL)
		require.NoError(t, err)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ModifyResponse = func(reply *http.Response) error {
			if isStalled.Load() && reply.StatusCode == ok && strings.HasSuffix(reply.Request.URL.Path, "index.m3u8") {
				hasHeld.Store(true)
				<-resumed
			}
			return nil
		}
		server := httptest.NewServer(proxy)
		t.Cleanup(server.Close)
		direct[n], n.URL = n.URL, server.URL
	}
	edge := edge{c.FrontWith("proxy_read_timeout 100ms", "proxy_read_timeout 60s"), t}
	for n, own := range direct {
		n.URL = own
	}
	edge.awaitKept(init)

	isStalled.Store(true)
	rig.Await(t, "a permission is on its way", func() bool { edge.Get(init); return hasHeld.Load() })
	require.NoError(t, c.Nodes[0].API.Withdraw(t.Context(), []string{"t00001"}))
	resume()
	for end := time.Now().Add(allowedFor); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		require.NotEqual(t, ok, edge.Get(init).Status)
	}
	rig.Await(t, "the title is unknown", func() bool { return edge.Get(init).Status == http.StatusNotFound })
}
