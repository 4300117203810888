package origin

import (
	"net"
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
