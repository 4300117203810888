package sandbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A kernel may lack Landlock, and before Linux 6.7 that knows no ports. There, seccomp hands each open or connect
// of a confined program to a broker in the node. The broker makes the call itself, if it is allowed, and gives the
// program the descriptor. It never lets the program's own call go on, since another thread could change the path
// or the address after the check.

// broker answers for one program and its children.
type broker struct {
	readable []string // files and folders, with no links in their paths
	port     uint16
}

// serve waits for a launcher to send its listener, if it needs one, and answers until the program has ended.
func (b broker) serve(socket int) {
	l, ok := receiveListener(socket)
	if !ok {
		return
	}
	defer unix.Close(int(l))
	for request := range l.requests {
		l.reply(request, b.answer(l, request))
	}
}

// answer gives what the call returns, which is negative for an error.
func (b broker) answer(l listener, r *request) int {
	var result int
	var err error
	switch r.call {
	case unix.SYS_CONNECT:
		err = b.connect(l, r)
	case unix.SYS_OPENAT:
		result, err = b.open(l, r, r.args[1], r.args[2])
	default:
		result, err = b.open(l, r, r.args[0], r.args[1])
	}
	if errors.Is(err, os.ErrNotExist) { // a loader then tries its next folder
		return -int(unix.ENOENT)
	}
	if err != nil {
		return -int(unix.EACCES)
	}
	return result
}

func (b broker) open(l listener, r *request, pathAt, flags uint64) (int, error) {
	asked, _, _ := bytes.Cut(r.memory(pathAt, unix.PathMax), []byte{0})
	path, err := resolve(string(asked)) // the program has the node's working folder, and can't leave it
	if err != nil {
		return 0, err
	}
	holdsPath := func(root string) bool { return strings.HasPrefix(path+"/", root+"/") }
	if !slices.ContainsFunc(b.readable, holdsPath) {
		return 0, os.ErrPermission
	}
	file, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(file)
	return l.give(descriptor{request: r.id, own: uint32(file), openFlags: uint32(flags & unix.O_CLOEXEC)})
}

// connect puts a connected socket in the place of the program's. Like ffmpeg's own, it does not block.
func (b broker) connect(l listener, r *request) error {
	source := &unix.SockaddrInet4{Port: int(b.port), Addr: [4]byte{127, 0, 0, 1}}
	portAndHost := append(binary.BigEndian.AppendUint16(nil, b.port), source.Addr[:]...)
	const afterFamily = 2
	if !bytes.Equal(r.memory(r.args[1]+afterFamily, len(portAndHost)), portAndHost) {
		return os.ErrPermission
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	if err := errors.Join(unix.Connect(socket, source), unix.SetNonblock(socket, true)); err != nil {
		return err
	}
	_, err = l.give(descriptor{request: r.id, flags: unix.SECCOMP_ADDFD_FLAG_SETFD, own: uint32(socket), replaces: uint32(r.args[0])})
	return err
}

func resolve(path string) (string, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

// startBroker gives the socket by which a program's launcher reaches its broker.
func startBroker(program string, port uint16) (*os.File, error) {
	b := broker{port: port}
	folders, files := readableBy(program)
	for _, path := range slices.Concat(folders, files) {
		resolved, err := resolve(path)
		if err == nil && path != ownProcess { // which here would be the node
			b.readable = append(b.readable, resolved)
		}
	}
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("start the sandbox's broker: %w", err)
	}
	go b.serve(ends[0])
	return os.NewFile(uintptr(ends[1]), "broker"), nil
}
