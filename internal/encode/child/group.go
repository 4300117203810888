// Package child runs the processes of one task, and holds them to the task's pace.
//
// An encoder's threads are fixed once it has started. A task is held to a core for each of its slots
// by stopping it whenever it has used more CPU time than that. That keeps its progress, and a wider
// pace takes effect at once. Only a start with several slots runs unbraked, on whatever cores it finds.
package child

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	tick = 20 * time.Millisecond
	// burst is the most unused CPU time that is saved up.
	burst = 100 * time.Millisecond
	// unusedMemory is the number of ticks over which the unused share is averaged.
	unusedMemory = 10
	// backgroundPatience stretches the time limit for work that others may starve.
	backgroundPatience = 10
	lowestPriority     = 19
	// requestedStep is how far requested background work ranks below the node. Linux then gives one of its threads
	// a ninth of the CPU of a thread of playback, and usually seven times that of other background work.
	requestedStep = 10
)

var (
	// ErrTimeLimit says that a group ran for longer than it may.
	ErrTimeLimit = errors.New("it ran past its time limit")
	// ErrOverworked is the ErrTimeLimit of a group that had a third of that time on a CPU. Only it says
	// anything of the work: any other group was starved, or waited.
	ErrOverworked = fmt.Errorf("%w", ErrTimeLimit)
)

// Group is the processes of one task.
type Group struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// renice sets the priority of a process and its threads.
	renice func(pid, priority int) error
	ample  time.Duration // the CPU time with which it counts as overworked

	mu        sync.Mutex
	pace      encode.Pace
	ticker    *time.Ticker
	processes map[*os.Process]time.Duration // the CPU time that each was last seen to have used
	credit    time.Duration                 // CPU time that may still be used
	used      time.Duration                 // CPU time, in all
	left      time.Duration                 // of the time limit
	unused    float64
	stopped   bool
}

// NewGroup returns a group that ends with ctx, or once it has run for limit. Suspensions do not count.
func NewGroup(ctx context.Context, pace encode.Pace, limit time.Duration) *Group {
	g := &Group{
		renice:    func(pid, priority int) error { return syscall.Setpriority(syscall.PRIO_PGRP, pid, priority) },
		ticker:    time.NewTicker(tick),
		processes: map[*os.Process]time.Duration{},
		ample:     limit / 3,
		left:      limit,
	}
	g.ctx, g.cancel = context.WithCancelCause(ctx)
	g.SetPace(pace)
	go g.govern()
	return g
}

// Context ends with the group.
func (g *Group) Context() context.Context { return g.ctx }

// Pace is the group's latest.
func (g *Group) Pace() encode.Pace {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.pace
}

// Used is the CPU time that the group's processes have had.
func (g *Group) Used() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.used
}

// Unused is the share of its pace's CPU time that the group has lately left unused. It is negative after a burst.
func (g *Group) Unused() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.unused
}

// Extend adds to the group's time limit.
func (g *Group) Extend(by time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.left += by
}

// Close kills the group's processes.
func (g *Group) Close() { g.cancel(nil) }

// SetPace suspends, resumes, narrows or widens the group. It reports false if the group can't leave
// the background, since raising a priority takes a privilege: its work must then start over in another.
func (g *Group) SetPace(pace encode.Pace) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if pace.Width == 0 {
		pace.Priority = g.pace.Priority
		g.ticker.Stop()
	} else if g.pace.Width == 0 && g.ctx.Err() == nil {
		g.ticker.Reset(tick)
	}
	if pace.Priority.Background() != g.pace.Priority.Background() {
		for p := range g.processes {
			if !g.prioritize(p, pace.Priority.Background()) && !pace.Priority.Background() {
				return false
			}
		}
	}
	if unbraked(pace) {
		g.credit = 0
	}
	g.pace = pace
	g.signal()
	return true
}

func unbraked(pace encode.Pace) bool { return pace.Width > 1 && pace.Priority == media.Start }

func (g *Group) prioritize(p *os.Process, background bool) bool {
	priority := ownPriority()
	switch {
	case background && g.pace.Requested:
		priority = min(priority+requestedStep, lowestPriority)
	case background:
		priority = lowestPriority
	}
	err := g.renice(p.Pid, priority)
	return err == nil || errors.Is(err, syscall.ESRCH)
}

// govern counts time in ticks, so a pause of the whole node costs the task nothing.
func (g *Group) govern() {
	defer g.ticker.Stop()
	for {
		select {
		case <-g.ctx.Done():
			return
		case <-g.ticker.C:
			g.account()
		}
	}
}

func (g *Group) account() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.pace.Priority.Background() {
		g.left -= tick / backgroundPatience
	} else {
		g.left -= tick
	}
	if g.left < 0 && g.used >= g.ample {
		g.cancel(ErrOverworked)
	} else if g.left < 0 {
		g.cancel(fmt.Errorf("%w, with only %s of CPU time", ErrTimeLimit, g.used.Round(time.Second)))
	}
	width := time.Duration(g.pace.Width)
	g.credit = min(g.credit, burst*width) + tick*width
	usedBefore := g.used
	for p, before := range g.processes {
		if now, ok := cpuTime(p.Pid); ok {
			g.credit -= now - before
			g.used += now - before
			g.processes[p] = now
		}
	}
	if width > 0 {
		unused := 1 - float64(g.used-usedBefore)/float64(tick*width)
		g.unused += (unused - g.unused) / unusedMemory
	}
	if unbraked(g.pace) {
		g.credit = 0
	}
	g.signal()
}

// signal stops or continues the processes as pace and credit demand.
func (g *Group) signal() {
	stop := g.pace.Width == 0 || g.credit < 0
	if stop == g.stopped {
		return
	}
	g.stopped = stop
	signal := syscall.SIGCONT
	if stop {
		signal = syscall.SIGSTOP
	}
	for p := range g.processes {
		_ = p.Signal(signal) // it may have just ended
	}
}

func (g *Group) add(p *os.Process) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.processes[p], _ = cpuTime(p.Pid)
	if g.pace.Priority.Background() {
		g.prioritize(p, true)
	}
	if g.stopped {
		_ = p.Signal(syscall.SIGSTOP) // it may have just ended
	}
}

// remove reports whether the process leaves with the lowest priority.
func (g *Group) remove(p *os.Process) (lowered bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if now, ok := cpuTime(p.Pid); ok {
		g.used += now - g.processes[p]
	}
	delete(g.processes, p)
	return g.pace.Priority.Background()
}
