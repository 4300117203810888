package peer

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/tcp"
)

// setAckTimeout has the kernel drop a connection whose data stays unacknowledged. Unlike
// pings, this costs nothing when idle and does not mistake a busy process for a dead one.
func setAckTimeout(conn net.Conn, timeout time.Duration) {
	if watcher, ok := conn.(tcp.AckWatcher); ok {
		watcher.SetAckTimeout(timeout)
	}
	control(conn, func(fd int) {
		// Where this fails, the write deadline and TCP keep-alives still end the connection.
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// unansweredFor reports whether the kernel is sending data again, and has had no acknowledgement for so long.
func unansweredFor(conn net.Conn, long time.Duration) (unanswered bool) {
	if watcher, ok := conn.(tcp.AckWatcher); ok {
		return watcher.UnansweredFor(long)
	}
	control(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		unanswered = err == nil && info.Retransmits > 0 && time.Duration(info.Last_ack_recv)*time.Millisecond >= long
	})
	return unanswered
}

// control gives use the connection's socket, unless it is closed or is a tunnel.
func control(conn net.Conn, use func(fd int)) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}
