package quiet

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

func read(c *net.TCPConn, p []byte) (int, error) {
	raw, err := c.SyscallConn()
	t := transfer{call: syscall.SYS_READ, rest: p}
	if err != nil || raw.Read(t.try) != nil {
		return c.Read(p) // which also words the error of a deadline or a Close
	}
	if t.errno == 0 && len(t.rest) == len(p) {
		return 0, io.EOF
	}
	return len(p) - len(t.rest), t.failure("read", c)
}

func write(c *net.TCPConn, p []byte) (int, error) {
	raw, err := c.SyscallConn()
	t := transfer{call: syscall.SYS_WRITE, rest: p}
	tried := err == nil && raw.Write(t.try) == nil
	finished := len(t.rest) == 0 || t.errno != 0
	if tried && finished {
		return len(p) - len(t.rest), t.failure("write", c)
	}
	n, err := c.Write(t.rest)
	return len(p) - len(t.rest) + n, err
}

// transfer is one system call, which is repeated until the socket is ready.
type transfer struct {
	call  uintptr
	rest  []byte
	errno syscall.Errno
}

func (t *transfer) try(socket uintptr) (done bool) {
	var n uintptr
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		n, _, t.errno = syscall.RawSyscall(t.call, socket, uintptr(unsafe.Pointer(&t.rest[0])), uintptr(len(t.rest)))
	}
	if t.errno == 0 {
		t.rest = t.rest[n:]
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) failure(op string, c *net.TCPConn) error {
	if t.errno == 0 {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, t.errno)}
}
