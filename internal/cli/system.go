package cli

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/node"
	"github.com/wick-cluster/wick/internal/node/encoders"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/node/work"
)

// System is the part of running a node that takes a process of its own. Main uses the operating system, and
// test/bubble keeps all the nodes inside one process.
type System interface {
	// Program is the path by which this process was started.
	Program() (string, error)
	// SurviveHangUps keeps a long-running command alive when whoever read its output has gone, and through SIGHUP.
	SurviveHangUps()
	// Launch starts another process.
	Launch(argv []string, log *os.File) (local.Process, error)
	// Listen opens the node's HTTP port, or takes it over from before a restart.
	Listen(address string) (net.Listener, error)
	// RunNode runs a node on that port. It calls flushLog once the node has stopped, and then restarts it if it asks.
	RunNode(ctx context.Context, cfg node.Config, flushLog func()) error
	// RunWorker runs a worker.
	RunWorker(ctx context.Context, cfg work.Config) error
}

// Run runs one command line, without the program's name. Ending ctx is the same as a SIGINT.
func Run(ctx context.Context, system System, args []string, in io.Reader, out, errs io.Writer) error {
	root := rootCommand()
	root.SetArgs(append([]string{}, args...)) // for nil, cobra takes this process's
	root.SetIn(in)
	root.SetOut(out)
	root.SetErr(errs)
	return executeRoot(context.WithValue(ctx, systemKey{}, system), root)
}

type systemKey struct{}

func systemOf(ctx context.Context) System {
	if system, ok := ctx.Value(systemKey{}).(System); ok {
		return system
	}
	return operatingSystem{}
}

type operatingSystem struct{}

func (operatingSystem) Program() (string, error) { return programPath() }

func (operatingSystem) SurviveHangUps() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	signal.Ignore(syscall.SIGHUP) // unlike a handler, this holds for children, and through a restart in place
}

func (operatingSystem) Launch(argv []string, log *os.File) (local.Process, error) {
	return local.Launch(argv, log)
}

func (operatingSystem) Listen(address string) (net.Listener, error) {
	reapInheritedChildren()
	return openSocket(address)
}

func (operatingSystem) RunNode(ctx context.Context, cfg node.Config, flushLog func()) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	path, err := programPath()
	if err != nil {
		return err
	}
	port := cfg.Listener.(socket)
	defer context.AfterFunc(ctx, func() { _ = port.spare.Close() })()
	next := &successor{program: path, port: port}
	cfg.Successor, cfg.StandInChild = next, []string{executable, childCommand}
	if port.inherited {
		cfg.Restarted = time.Now()
	}
	cfg.Inherited, err = inheritConnections()
	if err != nil {
		return err
	}
	go encoders.GuardContainer(ctx, cfg.Log)
	err = node.Run(ctx, cfg)
	flushLog()
	if !errors.Is(err, node.ErrRestart) {
		return err
	}
	if ctx.Err() != nil {
		return nil
	}
	return next.execute()
}

func (operatingSystem) RunWorker(ctx context.Context, cfg work.Config) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	cfg.StandInChild = []string{executable, childCommand}
	go encoders.GuardContainer(ctx, cfg.Log)
	return work.Run(ctx, cfg)
}
