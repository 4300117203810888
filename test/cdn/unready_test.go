//go:build linux

package cdn

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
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

// The node is a mock. It keeps its lease, and hands its request back once it has failed ten checks of its readiness.
func TestARequestThatTheLastReadyNodeHandsBackGoesToOneWithALease(t *testing.T) {
	var unready atomic.Bool
	failedCheck := make(chan struct{})
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Wick-Leased", "1")
		switch {
		case r.URL.Path == "/readyz" && unready.Load():
			w.WriteHeader(http.StatusServiceUnavailable)
			select {
			case failedCheck <- struct{}{}:
			default:
			}
		case r.Header.Get("X-Wick-Retries") != "":
			unready.Store(true)
			for range 10 {
				select {
				case <-failedCheck:
				case <-r.Context().Done():
					return
				}
			}
			w.WriteHeader(http.StatusTooEarly)
		}
	}))
	t.Cleanup(node.Close)
	front := rig.FrontOf(t, node.URL)
	rig.Await(t, "a request meets the node while it is ready", func() bool {
		reply := front.Get(title + "master.m3u8")
		require.Equal(t, ok, reply.Status, "%v %s", reply.Err, reply.Body)
		return unready.Load()
	})
}

// slowReader leaves most of a large reply with its sender until it is read.
var slowReader = &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 128<<10) })
}}).DialContext}}

func TestAReplyUnderWayOutlastsARestartAndAStop(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{BytesScale: 4, Flags: []string{"--public"}})
	node, key := c.Nodes[0], c.NewTitle()
	path := rig.Path(key) + "?CMCD=bl%3D20000"
	front, want := c.Front(node), node.Get(path).Whole(t)
	outlasts := func(fault func()) {
		rig.Await(t, "the front is ready", func() bool { return front.Get("/readyz").Status == ok })
		reply, err := slowReader.Get(front.Balancer + path)
		require.NoError(t, err)
		defer reply.Body.Close()
		fault()
		body, err := io.ReadAll(reply.Body)
		require.NoError(t, err)
		require.Equal(t, want, media.Sum(body).String())
	}
	outlasts(func() { c.Wick("restart", node.ID) })
	outlasts(func() {
		require.NoError(t, syscall.Kill(node.ProcessID(), syscall.SIGTERM))
		time.Sleep(2 * time.Second) // by when a node without this reply would have closed its port
	})
	rig.Await(t, "the node ends", func() bool { return !node.Running() })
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

func TestWithoutAMajorityTheFrontPrefersANodeThatHasALease(t *testing.T) {
	c := rig.Up(t, rig.Options{Nodes: 4, Flags: []string{"--public"}})
	c.Wick("lease", "10m")
	survivor, restarted := c.Nodes[0], c.Nodes[1]
	init := c.Folder("t00001") + "360p/init.mp4"
	rig.Kill(c.Nodes[1:]...)
	restarted.Start()
	for _, n := range []*rig.Node{survivor, restarted} {
		rig.Await(t, n.ID+" is not ready", func() bool { return n.Get("/readyz").Status == http.StatusServiceUnavailable })
	}

	front := c.Front(restarted, survivor)
	rig.Await(t, "the front is not ready", func() bool { return front.Get("/readyz").Status == http.StatusServiceUnavailable })
	inARow := 0
	rig.Await(t, "thirty requests in a row are served", func() bool {
		inARow++
		if rig.Get(t.Context(), front.Balancer+init).Status != ok {
			inARow = 0
		}
		return inARow == 30
	})
}
