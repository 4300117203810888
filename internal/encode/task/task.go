// Package task runs the work of the encoders of real video: each piece with its own group of
// processes, and its own view of the source.
package task

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

const (
	// partLimit is the time that a part may take, not counting suspensions.
	partLimit       = 2 * time.Minute
	unusedTestEvery = 10 * time.Minute
)

// ErrClosed is the failure of work that came after Close.
var ErrClosed = errors.New("the encoder is closed")

// Runner runs work until it is closed.
type Runner struct {
	Sources *source.Library

	ctx     context.Context
	cancel  context.CancelFunc
	mu      sync.Mutex // orders the start of work with Close
	working sync.WaitGroup

	used   bool // it has been given a part
	builds []string
	tested time.Time
}

// NewRunner returns a Runner. With no library, it makes one of its own.
func NewRunner(sources *source.Library) *Runner {
	if sources == nil {
		sources = source.NewLibrary(source.Config{})
	}
	r := &Runner{Sources: sources}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r
}

// Close ends all work, and waits for it.
func (r *Runner) Close() error {
	r.mu.Lock()
	r.cancel()
	r.mu.Unlock()
	r.working.Wait()
	return nil
}

// begin returns a group for some work, or nil if the runner is closed. Close waits until end is called.
func (r *Runner) begin(pace encode.Pace, limit time.Duration) (group *child.Group, end func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return nil, nil
	}
	r.working.Add(1)
	group = child.NewGroup(r.ctx, pace, limit)
	return group, func() {
		group.Close()
		r.working.Done()
	}
}

// Within runs work in a group of its own, which ends with ctx.
func (r *Runner) Within(ctx context.Context, pace encode.Pace, limit time.Duration, work func(*child.Group) error) error {
	group, end := r.begin(pace, limit)
	if group == nil {
		return ErrClosed
	}
	defer end()
	defer context.AfterFunc(ctx, group.Close)()
	err := work(group)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil && r.ctx.Err() != nil { // whatever it says came of that
		return ErrClosed
	}
	return err
}

// Test lists an encoder's builds. A test takes a process or two, so an encoder that has never had
// work, as on a cluster of stand-in titles, has one only now and then.
func (r *Runner) Test(ctx context.Context, test func(*child.Group) ([]string, error)) (builds []string, err error) {
	r.mu.Lock()
	builds, fresh := r.builds, !r.used && len(r.builds) > 0 && time.Since(r.tested) < unusedTestEvery
	r.mu.Unlock()
	if fresh {
		return builds, nil
	}
	err = r.Within(ctx, encode.Pace{Width: media.MaxWidth}, time.Minute, func(group *child.Group) (err error) {
		builds, err = test(group)
		return err
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.builds, r.tested = builds, time.Now()
	if err != nil {
		r.builds = nil
	}
	return builds, err
}

// Work makes parts. It fails, whatever it says itself, if any read of the source failed.
type Work[T any] func(*child.Group, *source.Source) ([]T, error)

// Prepare returns a suspended task, as encode.Encoder's method does.
func Prepare[T any](r *Runner, p encode.Part, work Work[T], done func([]T, error)) encode.Task {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.used = true
	return &task[T]{runner: r, title: p.Key.Title, plan: p.Plan, work: work, done: done}
}

type task[T any] struct {
	runner *Runner
	title  media.TitleID
	plan   *media.Plan
	work   Work[T]
	done   func([]T, error)

	mu     sync.Mutex
	group  *child.Group   // of the current attempt
	source *source.Source // of the current attempt
	over   bool
}

// SetPace implements encode.Task.
func (t *task[T]) SetPace(pace encode.Pace) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.over, t.group == nil && pace.Width == 0:
	case t.group == nil:
		t.start(pace)
	case !t.group.SetPace(pace):
		t.group.Close()
		t.start(pace)
	}
}

func (t *task[T]) start(pace encode.Pace) {
	group, end := t.runner.begin(pace, partLimit)
	t.group = group
	if group == nil {
		t.over = true
		go t.done(nil, ErrClosed)
		return
	}
	s, err := t.runner.Sources.Open(group.Context(), t.title, t.plan)
	t.source = s
	go func() {
		var output []T
		if err == nil {
			output, err = contain.Get(func() ([]T, error) { return t.work(group, s) })
			err = cmp.Or(s.Err(), err)
			if err != nil && errors.Is(context.Cause(group.Context()), child.ErrTimeLimit) && s.Waited() > partLimit/2 {
				err = fmt.Errorf("%w: it is too slow: a part waited %s for it", encode.ErrSourceUnavailable, s.Waited().Round(time.Second))
			}
			s.Close()
		}
		end()
		if errors.Is(err, encode.ErrSource) || errors.Is(err, encode.ErrSourceUnavailable) {
			err = source.Name(t.plan.Source.Location, err)
		}
		if err != nil {
			output = nil
		}
		if t.finish(group) {
			t.done(output, err)
		}
	}()
}

// finish reports whether the attempt that ran in group is still the one that counts.
func (t *task[T]) finish(group *child.Group) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.over || t.group != group {
		return false
	}
	t.over = true
	return true
}

// Progress implements encode.Task.
func (t *task[T]) Progress() (p encode.Progress) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.group != nil {
		p.Work, p.Unused = t.group.Used(), t.group.Unused()
	}
	p.Waiting = t.source != nil && t.source.Waiting()
	return p
}

// Cancel implements encode.Task.
func (t *task[T]) Cancel() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.over = true
	if t.group != nil {
		t.group.Close()
	}
}
