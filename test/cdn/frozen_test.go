//go:build linux

package cdn

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/test/rig"
)

func TestARequestInsideACacheThatFreezesIsAnsweredInTime(t *testing.T) {
	rig.Parallel(t)
	passed := make(chan struct{}, 1)
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		// nginx keeps this condition to itself, so a request that has it went around it.
		if strings.HasPrefix(r.URL.Path, title) && r.Header.Get("If-Modified-Since") == "" {
			passed <- struct{}{}
			<-t.Context().Done()
		}
	}))
	t.Cleanup(node.Close)
	front := rig.FrontOf(t, node.URL)
	defer front.Cache.Kill()

	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, front.URL+title+"master.m3u8", nil)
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
	late := <-answered
	known.Bug(t, func(t require.TestingT) { require.NoError(t, late) })
}
