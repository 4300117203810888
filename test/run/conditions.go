//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// A test that misses a deadline may have found a bug, or its machine may have stalled. The runner
// watches the machine, so that a failure can say which.

const (
	stallingPause = 200 * time.Millisecond // of the runner's own clock
	stallingTheft = 0.05                   // the share of a job's cores that the hypervisor gave to others
)

// conditions is how the machine did while a job ran. Shares are of the time of the job's cores.
type conditions struct {
	longestPause          time.Duration
	busy, stolen, waiting float64 // waiting is for a disk
	// own is the part of busy that the job accounts for. The rest is other programs', or that of
	// children whose parent the job killed.
	own float64
}

func (c conditions) String() string {
	verdict := "The machine did not stall"
	if c.longestPause >= stallingPause || c.stolen >= stallingTheft {
		verdict = "THE MACHINE STALLED"
	}
	return fmt.Sprintf("%s: its longest pause was %v. The job's cores were %.0f%% busy (%.0f%% with the job itself), %.0f%% stolen and %.0f%% waiting for a disk.",
		verdict, c.longestPause.Round(time.Millisecond), 100*c.busy, 100*c.own, 100*c.stolen, 100*c.waiting)
}

// coreTimes adds up some cores' ticks since the machine started.
type coreTimes struct {
	at                          time.Time
	busy, idle, waiting, stolen float64
}

func (m *machine) sample(cores []int) coreTimes {
	sum := coreTimes{at: time.Now()}
	stat, _ := os.ReadFile("/proc/stat") // without it, a failure says less
	for line := range strings.Lines(string(stat)) {
		var core int
		var user, nice, system, idle, waiting, irq, softIRQ, stolen float64
		_, err := fmt.Sscanf(line, "cpu%d %f %f %f %f %f %f %f %f", &core, &user, &nice, &system, &idle, &waiting, &irq, &softIRQ, &stolen)
		if err == nil && slices.Contains(cores, core) && !strings.HasPrefix(line, "cpu ") {
			sum.busy += user + nice + system + irq + softIRQ
			sum.idle += idle
			sum.waiting += waiting
			sum.stolen += stolen
		}
	}
	return sum
}

func (m *machine) conditionsSince(before coreTimes, cores []int, ownCPU time.Duration) conditions {
	after := m.sample(cores)
	busy := after.busy - before.busy
	waiting := after.waiting - before.waiting
	stolen := after.stolen - before.stolen
	all := max(1, busy+waiting+stolen+after.idle-before.idle)
	return conditions{
		longestPause: m.pauses.longestSince(before.at),
		busy:         busy / all,
		stolen:       stolen / all,
		waiting:      waiting / all,
		own:          ownCPU.Seconds() / after.at.Sub(before.at).Seconds() / float64(len(cores)),
	}
}

// watchTheft gives a function for the share of the wanted CPU time that was stolen since its last call.
func (m *machine) watchTheft() func(isIdle bool) float64 {
	last := m.sample(m.cores)
	return func(isIdle bool) float64 {
		if isIdle { // nothing can be stolen from a machine that wants nothing
			spin(len(m.cores)/4, 200*time.Millisecond)
		}
		before := last
		last = m.sample(m.cores)
		stolen := last.stolen - before.stolen
		return stolen / max(1, stolen+last.busy-before.busy)
	}
}

func spin(threads int, length time.Duration) {
	var spinning sync.WaitGroup
	for range threads {
		spinning.Go(func() { spinUntil(time.Now().Add(length)) })
	}
	spinning.Wait()
}

func spinUntil(end time.Time) {
	for isEarly := true; isEarly; {
		isEarly = time.Now().Before(end)
	}
}

// pauseWatch sleeps again and again, and notes each time that it woke late.
type pauseWatch struct {
	mu     sync.Mutex
	pauses []pause
}

type pause struct {
	ended  time.Time
	length time.Duration
}

func watchPauses() *pauseWatch {
	const nap = 20 * time.Millisecond
	w := &pauseWatch{}
	go func() {
		for {
			began := time.Now()
			time.Sleep(nap)
			late := time.Since(began) - nap
			if late > nap {
				w.mu.Lock()
				w.pauses = append(w.pauses, pause{time.Now(), late})
				w.mu.Unlock()
			}
		}
	}()
	return w
}

func (w *pauseWatch) longestSince(since time.Time) (longest time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range w.pauses {
		if p.ended.After(since) {
			longest = max(longest, p.length)
		}
	}
	return longest
}
