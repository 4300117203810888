package origin

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// limitStall has the kernel end a connection, and free its buffers, once data has waited so long
// to be taken. Where that can't be set, write deadlines still hold.
func limitStall(tcp *net.TCPConn, limit time.Duration) {
	setOption(tcp, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
}

// limitUnsent bounds the bytes that the kernel holds for a connection beyond those in flight.
func limitUnsent(tcp *net.TCPConn, bytes int) { setOption(tcp, unix.TCP_NOTSENT_LOWAT, bytes) }

func setOption(tcp *net.TCPConn, option, value int) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) })
	}
}

// sinceLastData is the least time since the kernel last got data on a connection, or 0 if it does not say.
func sinceLastData(tcp *net.TCPConn) (ago time.Duration) {
	const longestTick = 10 * time.Millisecond // the kernel counts in ticks, so it may say one too many
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			ago = max(0, time.Duration(info.Last_data_recv)*time.Millisecond-longestTick)
		}
	})
	return ago
}

// createUnnamed makes a file that not even a crash leaves behind, if the file system can.
func createUnnamed(dir string) (*os.File, error) {
	if file, err := os.OpenFile(dir, os.O_RDWR|unix.O_TMPFILE, 0o600); err == nil {
		return file, nil
	}
	return createAndUnlink(dir)
}

// CreateInMemory gives a file that needs no disk, and can pass to the next program.
func CreateInMemory() (*os.File, error) {
	fd, err := unix.MemfdCreate("rest", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "rest"), nil
}

const sendsDirectly = true

// sendParcel sends the held header, and then a parcel from start on. It counts only the parcel's
// bytes, and holds none of them while it waits for the socket.
func (c *conn) sendParcel(p *parcel, start int64) (int64, error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, err
	}
	header, offset := c.held, start
	var failure error
	err = raw.Write(func(socket uintptr) (done bool) {
		for offset < p.size {
			var n int
			if len(header) > 0 {
				n, failure = unix.SendmsgN(int(socket), header, nil, nil, unix.MSG_MORE|unix.MSG_NOSIGNAL)
				header = header[max(0, n):]
			} else {
				failure = p.with(func(from content) (err error) {
					n, err = sendSome(int(socket), from, offset)
					return err
				})
				offset += int64(max(0, n))
			}
			switch {
			case errors.Is(failure, unix.EAGAIN):
				return false
			case errors.Is(failure, unix.EINTR):
			case failure != nil || n == 0:
				failure = cmp.Or(failure, io.ErrUnexpectedEOF)
				return true
			}
		}
		return true
	})
	if offset > start || len(header) < len(c.held) {
		c.noteSent()
	}
	c.held = header
	return offset - start, cmp.Or(err, failure)
}

// sendSome gives a socket what it takes at once of some content, from offset on.
func sendSome(socket int, from content, offset int64) (int, error) {
	switch from := from.(type) {
	case heap:
		return unix.SendmsgN(socket, from.Bytes()[offset:], nil, nil, unix.MSG_NOSIGNAL)
	case *spooled:
		buffer := buffers.Get().(*[8 * blockSize]byte)
		defer buffers.Put(buffer)
		run, err := from.read(buffer[:4*blockSize], offset)
		if err != nil {
			return 0, err
		}
		return unix.SendmsgN(socket, run, nil, nil, unix.MSG_NOSIGNAL)
	}
	return 0, errors.ErrUnsupported
}
