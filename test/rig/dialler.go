//go:build linux

package rig

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// dialler finds the node at the far end of a loopback connection, or nil if that is the test or its operator.
// It is not ok if the far end has closed already.
func (n *network) dialler(conn *net.TCPConn) (from *Node, ok bool) {
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return nil, false
	}
	socket, asked := fmt.Sprintf("socket:[%d]", inode), time.Now()
	for i, node := range n.nodes {
		if n.files[i].has(node.ProcessID(), socket, asked) {
			return node, true
		}
	}
	return nil, ownFiles.has(os.Getpid(), socket, asked) || new(openFiles).has(int(n.operator.Load()), socket, asked)
}

var ownFiles openFiles

// openFiles is what a process had open when it was last looked at. One look serves every question that
// was asked before it, so a flood of connections takes no more than a core.
type openFiles struct {
	mu      sync.Mutex
	looked  time.Time
	targets map[string]bool
}

func (o *openFiles) has(pid int, target string, asked time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.targets[target] && o.looked.Before(asked) {
		o.looked, o.targets = time.Now(), map[string]bool{}
		folder := fmt.Sprintf("/proc/%d/fd", pid)
		files, _ := os.ReadDir(folder)
		for _, file := range files {
			link, _ := os.Readlink(filepath.Join(folder, file.Name()))
			o.targets[link] = true
		}
	}
	return o.targets[target]
}

// socketInode asks the kernel about one IPv4 TCP socket; see sock_diag(7).
func socketInode(local, remote *net.TCPAddr) (uint32, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)

	const requestSize, inodeAt = 72, 68
	message := make([]byte, 1024)
	binary.NativeEndian.PutUint32(message, requestSize)
	binary.NativeEndian.PutUint16(message[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(message[6:], unix.NLM_F_REQUEST)
	request := message[unix.NLMSG_HDRLEN:] // an inet_diag_req_v2
	request[0], request[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(request[8:], uint16(local.Port))
	binary.BigEndian.PutUint16(request[10:], uint16(remote.Port))
	copy(request[12:], local.IP.To4())
	copy(request[28:], remote.IP.To4())
	binary.NativeEndian.PutUint64(request[48:], ^uint64(0)) // any cookie
	if _, err := unix.Write(fd, message[:requestSize]); err != nil {
		return 0, err
	}
	size, err := unix.Read(fd, message)
	if err != nil {
		return 0, err
	}
	replies, err := syscall.ParseNetlinkMessage(message[:size])
	if err != nil || len(replies) == 0 || replies[0].Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0, errors.New("no such socket")
	}
	return binary.NativeEndian.Uint32(replies[0].Data[inodeAt:]), nil
}
