package origin

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/serve/demand"
)

func connectedSockets(t *testing.T) (viewer net.Conn, node *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	viewer, err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { viewer.Close() })
	node, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { node.Close() })
	return viewer, node
}

// A node listens before it opens its folder, so requests lie in their sockets meanwhile.
func TestASeekThatWaitedForItsNodeToStartHasOnlyTheRestOfItsTime(t *testing.T) {
	const opening = 300 * time.Millisecond
	viewer, node := connectedSockets(t)
	_, err := viewer.Write([]byte{0})
	require.NoError(t, err)
	_, err = node.Read(make([]byte, 1))
	require.NoError(t, err)
	time.Sleep(opening)

	var left time.Duration // which a slow machine only makes less
	w := newWorld(t, func(cfg *Config) {
		cfg.AwaitReadLease = func(_ context.Context, until time.Time) error {
			left = time.Until(until)
			return ErrCatchingUp
		}
	})
	seek := request(http.MethodGet, "/titles/film/720p/7.m4s")
	requireRefusal(t, http.StatusServiceUnavailable, w.do(seek.WithContext(withConn(t.Context(), &conn{TCPConn: node}))))
	require.Less(t, left, demand.RefuseAfter-opening/2)
}

func TestAFreshRequestIsNotDatedEarlier(t *testing.T) {
	viewer, node := connectedSockets(t)
	const requests = 200
	early := 0
	for range requests {
		sent := time.Now()
		_, err := viewer.Write([]byte{0})
		require.NoError(t, err)
		_, err = node.Read(make([]byte, 1))
		require.NoError(t, err)
		time.Sleep(1500 * time.Microsecond)
		if sinceLastData(node) > time.Since(sent) {
			early++
		}
	}
	require.Less(t, early, requests/20) // a kernel that was held up counts several ticks at once
}
