package pool

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// Program is the name of the encoder.
const Program = "wick-encoder"

// setUp is what to do about an encoder that is missing or does not start.
const setUp = "put the release's wick-encoder beside wick, or run deploy/install-encoder.sh in wick's source"

// errMissing says that a program is not there at all.
var errMissing = errors.New("real video needs the program " + Program + ", which is not installed: " + setUp)

// find looks for a bare name beside this program first, and then on PATH.
func find(name string) (string, error) {
	if self, err := os.Executable(); err == nil && filepath.Base(name) == name {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), name)); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath(name)
	if err != nil && name == Program {
		return "", errMissing
	}
	return path, err
}

// process is one wick-encoder. Its builds are those that it found in its own test, with the very
// libraries that it has loaded, so no upgrade can change a title's bytes unnoticed.
type process struct {
	*child.Process
	conn   *wire.Conn
	builds []string // oldest first
	buffer []byte
	// prepared lists the builds of the prepared forms that it has been found to make.
	prepared   []string
	knowsForms bool
	// confined says that it is in a sandbox, its own or the node's. Only then may it see a source.
	confined bool

	// What it keeps, and since when it has been idle.
	decoder string // the source of its decoder
	next    uint32 // the frame that the decoder has come to
	files   string // the source of its other demuxers
	memory  int64
	since   time.Time
	// keepsDecoder says that the decoder is known to be fit for the next frame.
	keepsDecoder bool
}

// start starts a process, in a sandbox if it is told to, and waits for it to test itself.
func start(group *child.Group, name string, inSandbox bool) (*process, error) {
	path, err := find(name)
	if err != nil {
		return nil, err
	}
	launch := child.Start
	if inSandbox {
		launch = child.StartConfined
	}
	c, err := launch(path, "serve")
	if err != nil {
		return nil, err
	}
	p := &process{Process: c, conn: wire.NewConn(c.Out, c.In)}
	var greeting wire.Message
	err = group.Host(c, func() error {
		if err := p.conn.Receive(&greeting); err != nil {
			return fmt.Errorf("%w; to set it up, %s", p.Fail(err), setUp)
		}
		return nil
	})
	compatible := err == nil && greeting.Hello != nil && greeting.Hello.Version == wire.Version
	if err == nil && !compatible {
		err = fmt.Errorf("%s is no encoder for this version of wick", path)
	}
	if err != nil {
		p.End()
		return nil, err
	}
	p.builds = append([]string{greeting.Hello.Build}, greeting.Hello.Newer...)
	p.knowsForms = greeting.Hello.KnowsForms
	p.confined = inSandbox || greeting.Hello.Confined
	return p, nil
}

// has reports whether the process makes the titles of a build.
func (p *process) has(build string) bool {
	return slices.Contains(p.builds, build) || slices.Contains(p.prepared, build)
}

func (p *process) ended() bool {
	select {
	case <-p.Ended():
		return true
	default:
		return false
	}
}

// reserve has the process touch some memory, which its heap then keeps.
func (p *process) reserve(group *child.Group, bytes int) error {
	return group.Host(p.Process, func() error {
		if err := p.conn.Send(wire.Job{Reserve: bytes}); err != nil {
			return err
		}
		return p.conn.Receive(new(wire.Message))
	})
}

// do has the process do a job, and reads the source for it meanwhile.
func (p *process) do(group *child.Group, s *source.Source, job *wire.Job) (result *wire.Result, err error) {
	job.Size = s.Size()
	err = group.Host(p.Process, func() error {
		err, read := p.conn.Send(job), false
		for err == nil && result == nil {
			var m wire.Message
			err = p.conn.Receive(&m)
			switch {
			case err != nil:
			case m.Read != nil:
				p.buffer, err = p.conn.Answer(s, *m.Read, p.buffer)
				read = true
			case m.Prefetch != nil:
				s.Prefetch(m.Prefetch.Offset, m.Prefetch.Length)
			}
			result = m.Done
			if result != nil && !read { // a source that has gone fails alike in every process
				_, _ = s.ReadAt(make([]byte, 1), 0)
			}
			if s.Err() != nil { // libav would take it for the end of the file
				return s.Err()
			}
		}
		if err != nil {
			return p.Fail(err)
		}
		return nil
	})
	switch {
	case errors.Is(err, child.ErrOverworked), job.Plan == nil && crashed(err):
		return nil, encode.Fault("%w", err)
	case err != nil:
		return nil, err
	case result.Unmet:
		return nil, encode.UnmetFault("%s", result.Error)
	case result.Fault:
		return nil, encode.Fault("%s", result.Error)
	case result.Error != "":
		return nil, errors.New(result.Error)
	}
	if span, video := frames(job); video {
		p.decoder, p.next = job.Source, span.First+span.Count
		p.keepsDecoder = result.KeepsDecoder
	} else if job.Plan != nil {
		p.files = job.Source
	}
	return result, nil
}

// crashed reports whether a process ended by a fault in its own code, and not by anybody's signal.
func crashed(err error) bool {
	const panicked = 2 // the status with which Go's runtime ends a program
	exit, ended := errors.AsType[*exec.ExitError](err)
	if !ended {
		return false
	}
	status, _ := exit.Sys().(syscall.WaitStatus)
	faults := []syscall.Signal{syscall.SIGSEGV, syscall.SIGABRT, syscall.SIGBUS, syscall.SIGFPE, syscall.SIGILL, syscall.SIGSYS}
	return exit.ExitCode() == panicked || slices.Contains(faults, status.Signal())
}

// frames gives the frames of a job that is for video.
func frames(job *wire.Job) (_ media.Span, video bool) {
	if len(job.Goals) == 0 || job.Goals[0].Rendition.Kind() != media.Video {
		return media.Span{}, false
	}
	byPart := func(a, b wire.Goal) int { return a.Part - b.Part }
	first, last := job.Span(slices.MinFunc(job.Goals, byPart)), job.Span(slices.MaxFunc(job.Goals, byPart))
	return media.Span{First: first.First, Count: last.First + last.Count - first.First}, true
}
