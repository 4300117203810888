//go:build linux

package harness

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/node/local"
)

// Node is one node process. Start runs its Argv, which may be changed, and under Group if that is set.
type Node struct {
	local.Node
	Group uint32

	cluster *Cluster
	// process is nil once it is known to be dead. A bare id could by then be another program's, or one of its threads'.
	process atomic.Pointer[Handle]
	paused  atomic.Bool
	apart   bool // "wick up" is not its parent
}

func (n *Node) String() string { return n.ID }

// LogPath is the file that holds all that the node has logged, over all its lives.
func (n *Node) LogPath() string { return filepath.Join(n.cluster.Dir, "logs", n.ID+".log") }

// Start starts a node that is not running. It does not wait for it to be ready.
func (n *Node) Start() error {
	if n.Running() {
		return fmt.Errorf("%s is running", n.ID)
	}
	cmd := Command(n.Argv[0], n.Argv[1:]...)
	cmd.Env = append(cmd.Env, n.cluster.Env...)
	if n.Group != 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Gid: n.Group}
	}
	p, err := Start(cmd, n.LogPath())
	if err == nil {
		n.apart = true
		n.began(p.Pid)
	}
	return err
}

func (n *Node) began(pid int) {
	n.process.Store(findProcess(pid))
	n.cluster.Faults.Set(record.Down, n.ID, false)
}

// Kill ends nodes with SIGKILL, all at once, and waits until they are gone.
func Kill(nodes ...*Node) error {
	for _, n := range nodes {
		n.signal(syscall.SIGKILL)
	}
	giveUp := time.Now().Add(stopLimit)
	for _, n := range nodes {
		for ; n.Running(); time.Sleep(pollEvery) {
			if time.Now().After(giveUp) {
				return fmt.Errorf("%s does not die", n.ID)
			}
		}
	}
	return nil
}

// Pause stops the node's process, but not its encoders.
func (n *Node) Pause() { n.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

// Terminate asks the node to stop in good order. It does not wait.
func (n *Node) Terminate() { n.signal(syscall.SIGTERM) }

// Paused reports whether the node is paused.
func (n *Node) Paused() bool { return n.paused.Load() }

func (n *Node) signal(s syscall.Signal) {
	n.paused.Store(s == syscall.SIGSTOP)
	if n.Running() {
		n.cluster.Faults.Set(record.Down, n.ID, s != syscall.SIGCONT)
		if p := n.process.Load(); p != nil {
			_ = p.Signal(s) // it may have just ended
		}
	}
}

// ProcessID is that of the node's present life, or 0.
func (n *Node) ProcessID() int {
	if p := n.process.Load(); p != nil {
		return p.Pid
	}
	return 0
}

// Running reports whether the node's process exists.
func (n *Node) Running() bool {
	if p := n.process.Load(); p != nil && p.Signal(syscall.Signal(0)) != nil {
		n.process.CompareAndSwap(p, nil)
	}
	return n.process.Load() != nil
}
