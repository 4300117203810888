package standin

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"sync"

	"github.com/wick-cluster/wick/internal/encode/child"
)

var errClosed = errors.New("the stand-in encoder is closed")

// listener hears about one run: its reports, or the error that ended it.
type listener func(run uint64, p progress, err error)

// supervisor keeps one child process, starting it on the first order and again after it dies.
// No method but close waits for the child, which may be starved or stopped.
type supervisor struct {
	command    []string
	background bool
	log        *slog.Logger
	alive      sync.WaitGroup

	mu      sync.Mutex
	current *process
	lastRun uint64
	closed  bool
}

// process is one life of a child. The supervisor's mutex guards it.
type process struct {
	runs   map[uint64]listener
	outbox []byte
	wake   chan struct{} // tells the writer that outbox has orders
	kill   func()        // ends this life; may be called many times
}

// start orders a run and returns its number, which is never 0. The listener is called on
// another goroutine.
func (s *supervisor) start(o order, hear listener) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastRun++
	o.Run = s.lastRun
	if s.closed {
		go hear(o.Run, progress{}, errClosed)
		return o.Run
	}
	if s.background {
		o.Background = 1
	}
	if s.current == nil {
		killed := make(chan struct{})
		p := &process{runs: map[uint64]listener{}, wake: make(chan struct{}, 1), kill: sync.OnceFunc(func() { close(killed) })}
		s.current = p
		s.alive.Go(func() { s.bury(p, s.live(p, killed)) })
	}
	s.current.runs[o.Run] = hear
	s.current.send(o)
	return o.Run
}

// stop ends a run early. Its listener still hears its last report.
func (s *supervisor) stop(run uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current != nil && s.current.runs[run] != nil {
		s.current.send(order{Run: run})
	}
}

// kill ends the child, which fails its runs.
func (s *supervisor) kill() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current != nil {
		s.current.kill()
	}
}

func (s *supervisor) close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.kill()
	s.alive.Wait()
}

func (p *process) send(o order) {
	p.outbox = appendFrame(p.outbox, o.words())
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// live runs the child until it dies or is killed, and says why it ended.
func (s *supervisor) live(p *process, killed <-chan struct{}) error {
	if len(s.command) == 0 {
		return s.liveInProcess(p, killed)
	}
	cmd := exec.Command(s.command[0], s.command[1:]...)
	cmd.Stderr = os.Stderr
	orders, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	reports, err := cmd.StdoutPipe()
	if err != nil {
		return errors.Join(err, orders.Close())
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	var readErr error
	var pipes sync.WaitGroup
	pipes.Go(func() { s.write(p, orders, killed) })
	pipes.Go(func() {
		defer p.kill()
		readErr = s.read(p, bufio.NewReader(reports))
	})
	<-killed
	_ = cmd.Process.Kill() // it may have exited already
	exit := child.Await(killed, cmd.Wait)
	_, _ = orders.Close(), reports.Close() // Wait has closed them, unless the child was abandoned
	pipes.Wait()
	pipeClosed := errors.Is(readErr, io.EOF) || errors.Is(readErr, os.ErrClosed)
	if exit != nil && pipeClosed {
		return exit
	}
	return readErr
}

func (s *supervisor) write(p *process, orders io.Writer, killed <-chan struct{}) {
	var batch []byte
	for {
		select {
		case <-killed:
			return
		case <-p.wake:
		}
		s.mu.Lock()
		batch, p.outbox = p.outbox, batch[:0]
		s.mu.Unlock()
		if _, err := orders.Write(batch); err != nil {
			p.kill()
			return
		}
	}
}

func (s *supervisor) read(p *process, reports io.Reader) error {
	for {
		var r report
		if err := readFrame(reports, r.words()); err != nil {
			return err
		}
		s.mu.Lock()
		hear := p.runs[r.Run]
		if r.Last != 0 {
			delete(p.runs, r.Run)
		}
		s.mu.Unlock()
		if hear != nil {
			hear(r.Run, r.Progress, nil)
		}
	}
}

// bury fails the runs of a dead child, and makes way for the next one.
func (s *supervisor) bury(p *process, cause error) {
	s.mu.Lock()
	s.current = nil
	closed := s.closed
	s.mu.Unlock()
	err := errClosed
	if !closed {
		err = fmt.Errorf("the stand-in encoder's child process ended: %w", cause)
		s.log.Warn("encoder child ended", "background", s.background, "runs", len(p.runs), "cause", cause)
	}
	for run, hear := range p.runs {
		hear(run, progress{}, err)
	}
}
