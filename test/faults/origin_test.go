//go:build linux

package faults_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

// slowViewer has so small a window that most of a large reply is still in the origin's process.
var slowViewer = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: (&net.Dialer{
	Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 64<<10) })
	},
}).DialContext}}

func TestOriginInMidReply(t *testing.T) {
	eachFault(t, rig.Options{BytesScale: 4}, func(t *testing.T, x *trial) {
		audience := x.Watch("--mix", "1,0,0,0", "--viewers", "8")
		coordinator, _ := x.Coordinator()
		origin, key := x.Except(coordinator)[0], x.NewTitle()
		response, err := slowViewer.Get(origin.URL + rig.Path(key))
		require.NoError(t, err)
		defer response.Body.Close()
		head := make([]byte, 1000)
		_, err = io.ReadFull(response.Body, head)
		require.NoError(t, err)

		x.hit(origin)
		x.mend()
		rest, err := io.ReadAll(response.Body)
		body := append(head, rest...) //nolint:gocritic // head is not used again
		if x.name == "killed" {
			require.Error(t, err, "a reply that was cut short looked whole")
			body = append(body, resume(t, coordinator.URL+rig.Path(key), len(body), response.Header.Get("ETag"))...)
		} else {
			require.NoError(t, err)
		}
		require.Equal(t, coordinator.Record(key).SHA256, media.Sum(body).String())
		audience.Judge()
	})
}

func resume(t *testing.T, url string, from int, etag string) []byte {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-", from))
	request.Header.Set("If-Range", etag)
	response, err := slowViewer.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusPartialContent, response.StatusCode)
	rest, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return rest
}
