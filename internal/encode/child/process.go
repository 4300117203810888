package child

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/encode/sandbox"
)

// ErrKilled says that a process got SIGKILL. The kernel sends that when a machine is short of memory,
// whatever the process was doing.
var ErrKilled = errors.New("killed")

// ErrTooLarge comes with ErrKilled if the process had held over largeProcess bytes. The shortage
// was then of its own making, whereas a small process may be killed for any reason.
var ErrTooLarge = errors.New("it takes more memory than the node has free")

// largeProcess is the memory that the manual tells operators to allow for each core.
const largeProcess = 1 << 30

// Process is a child that outlives tasks. It works in one group after another.
type Process struct {
	In, Out *os.File // its standard input and output

	name  string
	cmd   *exec.Cmd
	said  lastWords
	ended chan struct{}
	err   error
	guard *guarded
	// lowered says that it was given the lowest priority, and that this node may not raise one.
	lowered bool
}

// Start starts a process that belongs to no group yet.
func Start(path string, args ...string) (*Process, error) {
	return startProcess(path, exec.Command(path, args...), func() {})
}

// StartConfined is Start for a program that does not confine itself. It runs in a sandbox.
func StartConfined(path string, args ...string) (*Process, error) {
	cmd := exec.Command(path, args...)
	return startProcess(path, cmd, func() { sandbox.Command(cmd, 0) })
}

func startProcess(path string, cmd *exec.Cmd, confine func()) (*Process, error) {
	stdin, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer stdin.Close()
	widen(in)
	p := &Process{In: in, name: filepath.Base(path), cmd: cmd, ended: make(chan struct{})}
	p.cmd.Stdin, p.cmd.Env = stdin, append(environment(), "GOTRACEBACK=none") // its last words should be the cause
	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that started it ends, so hold on to that thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		outputs, err := start(p.cmd, 2, confine)
		if err != nil {
			in.Close()
			started <- err
			return
		}
		p.Out, p.guard = outputs[0], guard(p.cmd.Process)
		started <- nil
		p.await(outputs[1])
	}()
	return p, <-started
}

func (p *Process) await(stderr *os.File) {
	heard := make(chan error, 1)
	go func() { heard <- p.said.read(stderr) }()
	p.err = p.cmd.Wait()
	p.guard.forget()
	_ = stderr.SetReadDeadline(time.Now().Add(tick)) // a child of its own may hold the pipe open
	<-heard
	stderr.Close()
	close(p.ended)
}

// Kill ends the process, and any use of its pipes.
func (p *Process) Kill() {
	_ = p.cmd.Process.Kill() // it may have just ended
	p.In.Close()
	p.Out.Close()
}

// End kills the process and waits for it. It reports false if Abandon cut that short.
func (p *Process) End() bool {
	p.Kill()
	select {
	case <-p.ended:
		return true
	case <-abandoned:
		return false
	}
}

// Ended is closed once the process has ended.
func (p *Process) Ended() <-chan struct{} { return p.ended }

// Fail kills a process that has stopped making sense, and gives the best account of why.
func (p *Process) Fail(symptom error) error {
	select {
	case <-p.ended:
	case <-abandoned:
	case <-time.After(5 * tick): // its pipes close a moment before it can be waited for
	}
	if !p.End() {
		return fmt.Errorf("%s: %w", p.name, errAbandoned)
	}
	err := p.causeOfEnd(symptom)
	if errors.Is(err, ErrKilled) && peakMemory(p.cmd.ProcessState) > largeProcess {
		return fmt.Errorf("%w: %w", ErrTooLarge, err)
	}
	return err
}

// causeOfEnd prefers what the memory guard or the process itself said to the symptom.
func (p *Process) causeOfEnd(symptom error) error {
	if reason := p.guard.whyKilled(); reason != nil {
		return fmt.Errorf("%s: %w", p.name, reason)
	}
	if said := p.said.String(); said != "" {
		symptom = errors.New(said)
	}
	if status, _ := p.cmd.ProcessState.Sys().(syscall.WaitStatus); status.Signal() == syscall.SIGKILL {
		symptom = fmt.Errorf("%w (%w)", symptom, ErrKilled)
	} else if p.err != nil {
		symptom = fmt.Errorf("%w (%w)", symptom, p.err)
	}
	return fmt.Errorf("%s: %w", p.name, symptom)
}

// Lowered reports whether the process is good for background work only.
func (p *Process) Lowered() bool { return p.lowered }

// Resident is the bytes of memory that the process holds, or 0 if that is unknown.
func (p *Process) Resident() int64 { return resident(p.cmd.Process.Pid) }

// Host runs work while a process is part of the group. If the group ends meanwhile, so does the process.
func (g *Group) Host(p *Process, work func() error) error {
	process := p.cmd.Process
	p.guard.idle.Store(false)
	defer p.guard.idle.Store(true)
	g.add(process)
	spare := context.AfterFunc(g.ctx, p.Kill)
	err := work()
	if lowered := g.remove(process); !spare() {
		p.End()
		return fmt.Errorf("%s: %w", p.name, context.Cause(g.ctx))
	} else if lowered {
		p.lowered = !g.prioritize(process, false)
	}
	_ = process.Signal(syscall.SIGCONT) // it may have been stopped just as it finished
	return err
}
