package origin

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheKernelWaitsForAReaderAsLongAsItsReplyMayTake(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	dialled, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	c := &conn{TCPConn: dialled.(*net.TCPConn)}
	defer c.Close()

	deadline := time.Now().Add(5 * stallTimeout)
	require.NoError(t, c.SetWriteDeadline(deadline))
	raw, err := c.SyscallConn()
	require.NoError(t, err)
	var limit int
	require.NoError(t, raw.Control(func(fd uintptr) { limit, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) }))
	require.GreaterOrEqual(t, int64(limit), time.Until(deadline).Milliseconds())
}

func TestAStartsTimeInItsSocketCountsAfterARestart(t *testing.T) {
	const gap = 300 * time.Millisecond
	deadlines := make(chan time.Time, 8)
	w := newWorld(t, func(cfg *Config) {
		cfg.Restarted = time.Now()
		cfg.AwaitReadLease = func(_ context.Context, until time.Time) error {
			deadlines <- until
			return ErrCatchingUp
		}
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	_, err = io.WriteString(client, getText("/titles/film/720p/0.m4s", ""))
	require.NoError(t, err)
	time.Sleep(gap)

	server := NewServer(w, ServerConfig{Log: slog.New(slog.DiscardHandler)})
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	require.Less(t, time.Until(<-deadlines), refuseWarmAfter-gap/2)
	require.Equal(t, http.StatusServiceUnavailable, statusOn(t, client))
}
