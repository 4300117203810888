//go:build linux

package harness

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/wick-cluster/wick/test/bubble"
)

// Cmd is an exec.Cmd that can also run bubble.Program, which is wick on simulated time.
type Cmd struct {
	*exec.Cmd
	Process *Handle // set by Start

	simulated *bubble.Process
}

// Command is a process that ends with this one, even if this one is killed.
func Command(program string, args ...string) *Cmd {
	cmd := exec.Command(program, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Env = []string{"GORACE=atexit_sleep_ms=0"} // or else a race build lingers for a second
	cmd.Env = append(cmd.Env, slices.DeleteFunc(os.Environ(), isWicks)...)
	return &Cmd{Cmd: cmd}
}

func isWicks(variable string) bool { return strings.HasPrefix(variable, "WICK_") }

// Start starts the process.
func (c *Cmd) Start() error {
	if c.Path != bubble.Program {
		if err := c.Cmd.Start(); err != nil {
			return err
		}
		c.Process = &Handle{c.Cmd.Process.Pid, c.Cmd.Process}
		return nil
	}
	if c.Dir != "" || slices.ContainsFunc(c.Env, isWicks) {
		return errors.New("a simulated process has no folder or environment of its own: run this test on real processes")
	}
	c.simulated = bubble.Current().Start(c.Args, c.Stdin, c.Stdout, c.Stderr)
	c.Process = &Handle{c.simulated.ID(), c.simulated}
	return nil
}

// StdoutPipe is for real processes only, since a read of a pipe would stop the simulated clock.
func (c *Cmd) StdoutPipe() (io.ReadCloser, error) {
	if c.Path == bubble.Program {
		return nil, errors.New("a simulated process has no pipes: run this test on real processes")
	}
	return c.Cmd.StdoutPipe()
}

// Wait waits for the end, and says how it came.
func (c *Cmd) Wait() error {
	if c.simulated != nil {
		return c.simulated.Wait()
	}
	return c.Cmd.Wait()
}

// Run is Start and Wait.
func (c *Cmd) Run() error {
	if err := c.Start(); err != nil {
		return err
	}
	return c.Wait()
}

// Output is Run, and gives the standard output.
func (c *Cmd) Output() ([]byte, error) {
	if c.Path != bubble.Program {
		return c.Cmd.Output() // whose error has the standard error
	}
	var out strings.Builder
	c.Stdout = &out
	err := c.Run()
	return []byte(out.String()), err
}

// CombinedOutput is Run, and gives both outputs as one.
func (c *Cmd) CombinedOutput() ([]byte, error) {
	var out strings.Builder
	c.Stdout, c.Stderr = &out, &out
	err := c.Run()
	return []byte(out.String()), err
}

// Handle sends signals to a process, whether real or simulated.
type Handle struct {
	Pid     int
	process interface{ Signal(os.Signal) error }
}

func findProcess(pid int) *Handle {
	if world := bubble.Current(); world != nil {
		return &Handle{pid, world.Process(pid)}
	}
	process, _ := os.FindProcess(pid) // it never fails on Linux
	return &Handle{pid, process}
}

// Signal sends a signal.
func (h *Handle) Signal(s os.Signal) error { return h.process.Signal(s) }

// Kill sends SIGKILL.
func (h *Handle) Kill() error { return h.Signal(syscall.SIGKILL) }
