package child

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/encode/sandbox"
)

// Command is a program to run. Each reader sees one of its outputs, and ends it by returning an error.
type Command struct {
	Path   string
	Args   []string
	Port   uint16 // the TCP port that it may connect to, or 0
	Stdin  io.Reader
	Stdout func(io.Reader) error
	Side   func(io.Reader) error // reads file descriptor 3; optional
	// Complaint sees each line of standard error; optional.
	Complaint func(line string)
}

// ExitError says that a program gave up of its own accord, and why.
type ExitError struct{ Program, Said string }

func (e *ExitError) Error() string { return e.Program + ": " + e.Said }

// Run runs a command in a sandbox, as part of the group, and waits for it.
func (g *Group) Run(c Command) error {
	// The kernel kills the child when the thread that started it ends, so hold on to that thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	ctx, kill := context.WithCancel(g.ctx)
	defer kill()
	cmd := exec.CommandContext(ctx, c.Path, c.Args...)
	cmd.Stdin, cmd.Env = c.Stdin, environment()
	said := lastWords{hear: c.Complaint}
	readers := []func(io.Reader) error{c.Stdout, said.read}
	if c.Side != nil {
		readers = append(readers, c.Side)
	}
	outputs, err := start(cmd, len(readers), func() { sandbox.Command(cmd, c.Port) })
	if err != nil {
		return errors.Join(context.Cause(g.ctx), err)
	}
	g.add(cmd.Process)
	defer g.remove(cmd.Process)
	guarded := guard(cmd.Process)
	defer guarded.forget()

	var reading errgroup.Group
	for i, read := range readers {
		context.AfterFunc(ctx, func() { outputs[i].Close() })
		reading.Go(func() error {
			err := read(outputs[i])
			if ctx.Err() != nil {
				return nil // the cause lies elsewhere
			}
			if err != nil {
				kill()
			}
			return err
		})
	}
	readErr, exitErr := reading.Wait(), Await(g.ctx.Done(), cmd.Wait)
	program := filepath.Base(c.Path)
	switch {
	case g.ctx.Err() != nil:
		return fmt.Errorf("%s: %w", program, context.Cause(g.ctx))
	case guarded.whyKilled() != nil:
		return fmt.Errorf("%s: %w", program, guarded.whyKilled())
	case exitErr != nil && cmd.ProcessState.Exited() && said.String() != "":
		return &ExitError{program, said.String()}
	case readErr != nil:
		return readErr
	case exitErr != nil:
		return fmt.Errorf("%s: %w", program, exitErr)
	}
	return nil
}

// start starts cmd with pipes as its first so many outputs. It calls confine once those are set.
func start(cmd *exec.Cmd, count int, confine func()) (outputs []*os.File, err error) {
	var ends []*os.File
	defer func() {
		if err != nil {
			ends = append(ends, outputs...)
		}
		for _, f := range ends {
			f.Close()
		}
	}()
	for range count {
		r, w, err := os.Pipe()
		if err != nil {
			return outputs, err
		}
		outputs, ends = append(outputs, r), append(ends, w)
	}
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = ends[0], ends[1], ends[2:]
	confine()
	ends = append(ends[:2], cmd.ExtraFiles...)
	return outputs, launch(cmd)
}

// environment withholds the node's secrets, and variables such as http_proxy that change what ffmpeg does.
func environment() []string {
	env := []string{"LC_ALL=C"}
	for _, name := range []string{"PATH", "LD_LIBRARY_PATH", "DYLD_LIBRARY_PATH"} {
		if value, ok := os.LookupEnv(name); ok {
			env = append(env, name+"="+value)
		}
	}
	return env
}

// lastWords keeps the end of what a program wrote to standard error.
type lastWords struct {
	hear  func(string)
	lines []string
}

// clutter is the addresses in ffmpeg's messages, of memory and of the lent source.
var clutter = regexp.MustCompile(`\[[^\]]* @ 0x[0-9a-f]+\] |http://127\.0\.0\.1:\d+/\w+(: )?`)

func (w *lastWords) read(r io.Reader) error {
	return Lines(r, func(line string) error {
		if w.hear != nil {
			w.hear(line)
		}
		line = strings.TrimSpace(line)
		if line != "" {
			w.lines = append(w.lines[max(0, len(w.lines)-2):], line)
		}
		return nil
	})
}

func (w *lastWords) String() string {
	text := clutter.ReplaceAllString(strings.Join(w.lines, "; "), "")
	return fmt.Sprintf("%.400s", strings.ToValidUTF8(text, "?"))
}
