package origin

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// limitStall has the kernel end a connection, and free its buffers, once data has waited so long
// to be taken. Where that can't be set, write deadlines still hold.
func limitStall(tcp *net.TCPConn, limit time.Duration) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
		})
	}
}
