//go:build linux

package bubble

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/cli"
	"github.com/wick-cluster/wick/internal/node"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/node/work"
	"github.com/wick-cluster/wick/internal/serve/origin"
)

// ErrNoPause is the answer to a SIGSTOP, since nothing can stop a goroutine.
var ErrNoPause = errors.New("a simulated process can't be paused: run this test on real processes")

// Process is a wick command that runs on goroutines.
type Process struct {
	world  *World
	id     int
	parent *Process
	disk   *disk

	// A signal ends signalled, and a kill only ends running. A node stops in good order on the first, and so
	// must not see the second. It stops at once when it loses its port.
	signalled, running context.Context
	signal, kill       context.CancelFunc
	killed             atomic.Bool
	fatalSync          atomic.Int64 // counts down to the sync at which the power fails
	powerFailed        atomic.Pointer[func()]

	output sync.Mutex
	port   *listener // keeps the node's HTTP port open through a restart
	reborn bool      // it has restarted in place

	done chan struct{}
	err  error
}

// Start runs a command line, which begins with Program. Each of the streams may be nil.
func (w *World) Start(argv []string, in io.Reader, out, errs io.Writer) *Process {
	return w.start(nil, argv, in, out, errs)
}

func (w *World) start(parent *Process, argv []string, in io.Reader, out, errs io.Writer) *Process {
	p := &Process{world: w, parent: parent, done: make(chan struct{})}
	p.disk = newDisk(func() {
		if p.fatalSync.Add(-1) == 0 {
			CutPower(p)
			(*p.powerFailed.Load())()
		}
	})
	p.signalled, p.signal = context.WithCancel(context.Background())
	p.running, p.kill = context.WithCancel(p.signalled)
	w.add(p)
	if in == nil {
		in = io.MultiReader()
	}
	stdout, stderr := p.stream(out), p.stream(errs)
	go func() {
		defer close(p.done)
		defer stdout.close()
		defer stderr.close()
		p.err = p.run(argv[1:], in, stdout, stderr)
		p.kill()
		w.network.sever(p)
		Kill(w.childrenOf(p)...)
		p.disk.release()
	}()
	return p
}

func (p *Process) run(args []string, in io.Reader, out, errs io.Writer) error {
	err := cli.Run(p.running, system{p}, args, in, out, errs)
	for errors.Is(err, node.ErrRestart) && p.running.Err() == nil {
		p.world.network.closeAccepted(p)
		p.reborn = true
		err = cli.Run(p.running, system{p}, args, in, out, errs)
	}
	switch {
	case p.killed.Load():
		return errors.New("signal: killed")
	case err != nil && !errors.Is(err, node.ErrRestart):
		fmt.Fprintln(errs, "wick:", err)
		return errors.New("exit status 1")
	}
	return nil
}

// ID is above any that Linux gives out, so a signal that is sent to it by mistake hits nobody.
func (p *Process) ID() int { return p.id }

// Signal takes SIGKILL, and the signals that ask a command to stop.
func (p *Process) Signal(s os.Signal) error {
	select {
	case <-p.done:
		return os.ErrProcessDone
	default:
	}
	switch s {
	case syscall.SIGKILL:
		Kill(p)
	case syscall.SIGINT, syscall.SIGTERM:
		p.signal()
	case syscall.Signal(0), syscall.SIGCONT:
	default:
		return ErrNoPause
	}
	return nil
}

// Wait waits for the end, and says how it came.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Kill is SIGKILL for all the processes at one moment. Their files keep all that they have written, and are
// in that state by the time that Wait returns.
func Kill(processes ...*Process) { stop(processes, false) }

// CutPower is Kill, but also loses all that the processes have not synced.
func CutPower(processes ...*Process) { stop(processes, true) }

// stop takes the network first. Otherwise a node could confirm a write that its disk has already begun to ignore.
func stop(processes []*Process, powerFailed bool) {
	processes = slices.Clone(processes)
	for _, parent := range processes { // a node ends with the "wick up" that started it
		processes = append(processes, parent.world.childrenOf(parent)...)
	}
	for _, p := range processes {
		p.killed.Store(true)
		p.world.network.sever(p)
	}
	for _, p := range processes {
		p.disk.kill(powerFailed)
		p.kill()
	}
}

// CutPowerAtSync has the power fail just before the process's count'th sync from now, and so in the middle of
// some write. A sync takes no time, so a test can't hit that moment by the clock. It then calls failed.
// A count of 0 calls that off.
func (p *Process) CutPowerAtSync(count int, failed func()) {
	p.powerFailed.Store(&failed)
	p.fatalSync.Store(int64(count))
}

// stream is a process's output.
type stream struct {
	process *Process
	to      io.Writer
	own     *os.File // as with a real process, whoever started it may close its own descriptor
}

func (p *Process) stream(to io.Writer) *stream {
	s := &stream{process: p, to: to}
	if file, ok := to.(*os.File); ok {
		if fd, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			s.own = os.NewFile(uintptr(fd), file.Name())
			s.to = s.own
		}
	}
	return s
}

func (s *stream) Write(text []byte) (int, error) {
	s.process.output.Lock()
	defer s.process.output.Unlock()
	if s.to == nil || s.process.killed.Load() {
		return len(text), nil
	}
	return s.to.Write(text)
}

func (s *stream) close() {
	s.process.output.Lock()
	defer s.process.output.Unlock()
	s.to = nil
	if s.own != nil {
		s.own.Close()
	}
}

// missingProgram stands for the encoders of real video, which are processes that would stop the clock.
const missingProgram = "/simulated/no-encoder"

// system is a process's cli.System.
type system struct{ *Process }

func (system) Program() (string, error) { return Program, nil }

func (system) SurviveHangUps() {}

func (s system) Launch(argv []string, log *os.File) (local.Process, error) {
	return s.world.start(s.Process, argv, nil, log, log), nil
}

func (s system) Listen(address string) (net.Listener, error) {
	if s.port == nil {
		port, err := s.world.network.listen(s.Process, address)
		if err != nil {
			return nil, err
		}
		s.port = port
		context.AfterFunc(s.signalled, func() { s.port.Close() })
	}
	return s.port.duplicate(), nil
}

func (s system) RunNode(_ context.Context, cfg node.Config, flushLog func()) error {
	defer flushLog()
	self, _ := cfg.Cluster.Member(cfg.Self)
	cfg.Disk, cfg.Peers = s.disk, stack{s.world.network, endpoint{self.PeerAddr, s.Process}}
	cfg.Procs = 0 // which would hold for every node at once
	cfg.Encoders, cfg.FFmpeg = []string{missingProgram}, []string{missingProgram}
	cfg.Successor = takesNothing{}
	if s.reborn {
		cfg.Restarted = time.Now()
	}
	return node.Run(s.signalled, cfg)
}

func (s system) RunWorker(ctx context.Context, cfg work.Config) error {
	cfg.Peers, cfg.Encoders = stack{s.world.network, endpoint{owner: s.Process}}, []string{missingProgram}
	return work.Run(ctx, cfg)
}

// takesNothing has a node finish its replies before a restart, since only the kernel's sockets can be handed over.
type takesNothing struct{}

func (takesNothing) TakesConnections() bool      { return false }
func (takesNothing) Inherit([]origin.Unfinished) {}
