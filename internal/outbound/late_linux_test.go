package outbound

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// losePackets drops all that reaches a connection, until mend is called.
func losePackets(t *testing.T, conn *net.TCPConn) (mend func()) {
	socket, err := conn.SyscallConn()
	require.NoError(t, err)
	keepNothing := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, socket.Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &keepNothing))
	}))
	return func() {
		require.NoError(t, socket.Control(func(fd uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		}))
	}
}

func TestWhatWasGivenUpIsNotSentOnceTheLinkIsBack(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	sender, err := New().DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	receiver, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer receiver.Close()

	mend := losePackets(t, receiver)
	_, err = io.WriteString(sender, "title.ready")
	require.NoError(t, err)
	require.NoError(t, sender.Close())
	time.Sleep(50 * time.Millisecond)
	mend()

	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(2*time.Second))) // the kernel would try again after 0.2 s
	late, _ := io.ReadAll(receiver)
	require.Empty(t, string(late))
}
