package local

import (
	"os"
	"os/exec"
)

// Process is a node that Up has started.
type Process interface {
	ID() int
	Signal(os.Signal) error
	Wait() error
}

// Launch starts a process that ends with the calling thread, and sends all its output to log.
func Launch(argv []string, log *os.File) (Process, error) {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = endWithParent()
	return child{cmd}, cmd.Start()
}

type child struct{ *exec.Cmd }

func (c child) ID() int                  { return c.Process.Pid }
func (c child) Signal(s os.Signal) error { return c.Process.Signal(s) }
