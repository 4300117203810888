package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/node/dirlock"
	"github.com/wick-cluster/wick/internal/serve/origin"
)

// A node restarts in place: it executes its own command line again, and so picks up a new binary at
// the same path. Its process id stays, so its supervisor notices nothing. Its HTTP socket stays
// open, so a viewer who connects meanwhile waits a moment and is not refused. Open connections pass to the new process too.

// inheritedSocket names the variable that carries the socket's descriptor across the restart.
const inheritedSocket = "WICK_INHERITED_SOCKET"

// The kernel keeps the signal that a process gets at its parent's death with the first thread
// alone, so that is the thread that must execute the restart.
func init() { runtime.LockOSThread() }

// socket is the node's HTTP port.
type socket struct {
	*net.TCPListener
	spare     *os.File // keeps the port open once the listener is closed
	inherited bool
}

func openSocket(address string) (socket, error) {
	inherited := os.Getenv(inheritedSocket) != ""
	listener, err := inheritOrListen(address)
	if err != nil {
		return socket{}, err
	}
	tcp, ok := listener.(*net.TCPListener)
	if !ok {
		return socket{}, fmt.Errorf("%s is not a TCP socket", inheritedSocket)
	}
	spare, err := tcp.File()
	return socket{tcp, spare, inherited}, err
}

func inheritOrListen(address string) (net.Listener, error) {
	fd, err := strconv.Atoi(os.Getenv(inheritedSocket))
	if err != nil {
		var listener net.Listener
		err := dirlock.Outwait(func() (err error) {
			listener, err = net.Listen("tcp", address)
			return err
		})
		return listener, err
	}
	file := os.NewFile(uintptr(fd), "inherited socket")
	listener, err := net.FileListener(file)
	return listener, errors.Join(err, file.Close(), os.Unsetenv(inheritedSocket))
}

// reapInheritedChildren collects the encoders that were killed before a restart, and had not ended by then. It must be
// called before this process starts any child.
func reapInheritedChildren() {
	lists, _ := filepath.Glob("/proc/self/task/*/children") // without them, such a child stays as a zombie
	for _, list := range lists {
		pids, _ := os.ReadFile(list)
		for field := range strings.FieldsSeq(string(pids)) {
			if pid, err := strconv.Atoi(field); err == nil {
				go func() { _, _ = syscall.Wait4(pid, nil, 0, nil) }()
			}
		}
	}
}

// programPath is the path by which this process was started. Unlike os.Executable it keeps
// symbolic links, which an upgrade may point elsewhere.
func programPath() (string, error) {
	running, err := os.Executable()
	if err != nil {
		return "", err
	}
	named, err := exec.LookPath(os.Args[0])
	if err == nil {
		named, err = filepath.Abs(named)
	}
	if target, _ := filepath.EvalSymlinks(named); err == nil && target == running {
		return named, nil
	}
	return running, nil // whoever starts a process may call it anything
}

// successor is the process that this one becomes in a restart.
type successor struct {
	program string
	port    socket

	connections []origin.Unfinished
}

func (s *successor) TakesConnections() bool {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	return exec.CommandContext(ctx, s.program, inheritsCommandName).Run() == nil
}

func (s *successor) Inherit(connections []origin.Unfinished) {
	s.connections = connections
	child.Abandon() // nobody is answered from now until the restart
}

// execute returns only if it fails.
func (s *successor) execute() error {
	environment := os.Environ()
	if len(s.connections) > 0 {
		connections, err := bequeathConnections(s.connections)
		if err == nil { // or else their clients connect again, which is better than no node
			environment = append(environment, connections)
		}
	}
	fd, err := bequeath(s.port.spare)
	if err == nil {
		err = syscall.Exec(s.program, os.Args, append(environment, inheritedSocket+"="+strconv.Itoa(fd)))
	}
	return fmt.Errorf("restart %s: %w", s.program, err)
}
