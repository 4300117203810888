package local

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/node/dirlock"
)

// stopGrace is how long nodes get to stop before they are killed.
const stopGrace = 15 * time.Second

// processes are the node processes of this machine.
type processes struct {
	launch func(argv []string, log *os.File) (Process, error)
	logs   string
	notes  io.Writer
	failed chan error // the first node to end unasked

	children []Process
	folders  []string
	running  sync.WaitGroup
	stopping atomic.Bool
	stopped  chan struct{}
	finished sync.Map // the ids of the nodes that have ended by themselves, with no error
}

// newProcesses ties the calling goroutine to its thread until stop, because the kernel ends
// the children when the thread that started them ends.
func newProcesses(launch func([]string, *os.File) (Process, error), logs string, notes io.Writer) *processes {
	runtime.LockOSThread()
	p := &processes{launch: launch, logs: logs, notes: notes, failed: make(chan error, 1), stopped: make(chan struct{})}
	go boundLogs(logs, p.stopped)
	return p
}

func (p *processes) logPath(id string) string { return filepath.Join(p.logs, id+".log") }

// start runs a node and fills in its PID.
func (p *processes) start(node *Node) error {
	if err := os.MkdirAll(p.logs, 0o700); err != nil {
		return err
	}
	path := p.logPath(node.ID)
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	process, err := p.launch(node.Argv, log)
	if err != nil {
		return fmt.Errorf("start %s: %w", node.ID, err)
	}
	node.PID = process.ID()
	p.children, p.folders = append(p.children, process), append(p.folders, node.Data)
	id := node.ID
	p.running.Go(func() {
		switch err := process.Wait(); {
		case p.stopping.Load():
		case err == nil:
			p.finished.Store(id, true)
			fmt.Fprintf(p.notes, "%s has stopped. Its log is %s\n", id, path)
		default:
			fmt.Fprintf(p.notes, "%s ended (%v), and stays down. Its log is %s\n", id, err, path)
			select {
			case p.failed <- fmt.Errorf("%s did not start: %s", id, lastLine(path)):
			default:
			}
		}
	})
	return nil
}

// endedWell reports whether a node has exited by itself with no error, as one does that was removed.
func (p *processes) endedWell(node Node) bool {
	_, ended := p.finished.Load(node.ID)
	return ended
}

// dismiss ends one node.
func (p *processes) dismiss(node Node) {
	_ = p.children[slices.Index(p.folders, node.Data)].Signal(syscall.SIGTERM) // it may have ended
}

// stop ends every node, including those that were started again from their argv.
func (p *processes) stop() {
	defer runtime.UnlockOSThread()
	defer close(p.stopped)
	p.stopping.Store(true)
	p.signal(syscall.SIGTERM, syscall.SIGCONT) // a paused node can't act on the first alone
	kill := time.AfterFunc(stopGrace, func() { p.signal(syscall.SIGKILL) })
	defer kill.Stop()
	p.running.Wait()
	for giveUp := time.Now().Add(2 * stopGrace); len(p.restarted()) > 0 && time.Now().Before(giveUp); {
		time.Sleep(pollEvery)
	}
}

func (p *processes) signal(signals ...syscall.Signal) {
	restarted := p.restarted()
	for _, sig := range signals {
		for _, child := range p.children {
			_ = child.Signal(sig) // it may have ended
		}
		for _, pid := range restarted {
			_ = syscall.Kill(pid, sig)
		}
	}
}

// restarted lists the processes that hold a node's folder and are not children of this one.
func (p *processes) restarted() (pids []int) {
	for i, folder := range p.folders {
		if pid := dirlock.Holder(folder); pid > 0 && pid != p.children[i].ID() {
			pids = append(pids, pid)
		}
	}
	return pids
}

func lastLine(path string) []byte {
	text, _ := os.ReadFile(path) // the message is a courtesy
	text = bytes.TrimSpace(text)
	return bytes.TrimPrefix(text[bytes.LastIndexByte(text, '\n')+1:], []byte("wick: "))
}
