//go:build linux

package cdn

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestARequestInsideACacheThatFreezesIsAnsweredInTime(t *testing.T) {
	rig.Parallel(t)
	passed := make(chan struct{}, 1)
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		// nginx keeps this condition to itself, so a request that has it went around it.
		if strings.HasPrefix(r.URL.Path, title) && r.Header.Get("If-Modified-Since") == "" {
			select {
			case passed <- struct{}{}:
			default:
			}
			<-t.Context().Done()
		}
	}))
	t.Cleanup(node.Close)
	front := rig.FrontOf(t, node.URL)
	defer front.Cache.Kill()

	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, front.URL+title+"master-360p.m3u8", nil)
	require.NoError(t, err)
	request.Header.Set("If-Modified-Since", time.Unix(0, 0).UTC().Format(http.TimeFormat))
	answered := make(chan error, 1)
	rig.Await(t, "a request is inside the cache", func() bool {
		go func() {
			reply, err := verbatim.Do(request)
			if err == nil {
				err = reply.Body.Close()
			}
			answered <- err
		}()
		select {
		case <-passed:
			return true
		case <-answered:
			return false
		}
	})
	require.NoError(t, syscall.Kill(front.Cache.ProcessID(), syscall.SIGSTOP))
	defer time.AfterFunc(3*time.Second, giveUp).Stop() // a refusal is due by then
	require.NoError(t, <-answered)
}

// The front gives up on a silent cache. A viewer who is slow to read must not make it look like one.
func TestASlowViewerGetsAWholeHit(t *testing.T) {
	rig.Parallel(t)
	segment := make([]byte, 32<<20) // more than the sockets on its way can hold
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "public, max-age=3600")
		w.Header().Set("Cache-Tag", "title:t00001")
		if strings.HasSuffix(r.URL.Path, ".m4s") {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(segment))
		}
	}))
	t.Cleanup(node.Close)
	front := rig.FrontOf(t, node.URL)
	rig.Await(t, "a hit is read slowly", func() bool {
		reply, err := verbatim.Get(front.URL + title + "360p/0.m4s")
		require.NoError(t, err)
		defer reply.Body.Close()
		if reply.Header.Get("X-Cache") != "HIT" {
			return false
		}
		time.Sleep(2 * time.Second)
		size, err := io.Copy(io.Discard, reply.Body)
		require.NoError(t, err)
		require.EqualValues(t, len(segment), size)
		return true
	})
}
