//go:build linux

package main

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

// A test that misses a deadline may have found a bug, or its machine may have stalled. The runner
// watches the machine, so that a failure can say which.

const (
	stallingPause = 200 * time.Millisecond // of the runner's own clock
	stallingTheft = 0.05                   // the share of a job's cores that the hypervisor gave to others
	// An election follows half a second of silence, which the mean over a whole job would hide.
	stallingSecond = 0.4
)

// conditions is how the machine did while a job ran. Shares are of the time of the job's cores.
type conditions struct {
	longestPause          time.Duration
	busy, stolen, waiting float64 // waiting is for a disk
	// own is the part of busy that the job accounts for. The rest is other programs', or that of
	// children whose parent the job killed.
	own float64
	// worstSecond is the most that was stolen from one core in one second, which ended worstAt.
	worstSecond float64
	worstAt     time.Time
}

func (c conditions) String() string {
	verdict := "The machine did not stall"
	if c.longestPause >= stallingPause || c.stolen >= stallingTheft || c.worstSecond >= stallingSecond {
		verdict = "THE MACHINE STALLED"
	}
	return fmt.Sprintf("%s. %s The job's cores were %.0f%% busy (%.0f%% with the job itself) and %.0f%% waiting for a disk.",
		verdict, c.stalls(), 100*c.busy, 100*c.own, 100*c.waiting)
}

func (c conditions) stalls() string {
	return fmt.Sprintf("Stolen: %.0f%% of a core in the worst second (%s), %.0f%% in all. Longest pause: %v.",
		100*c.worstSecond, c.worstAt.Format(time.TimeOnly), 100*c.stolen, c.longestPause.Round(time.Millisecond))
}

// coreTimes adds up some cores' ticks since the machine started.
type coreTimes struct {
	at                          time.Time
	busy, idle, waiting, stolen float64
}

func readCores() map[int]coreTimes {
	times, now := map[int]coreTimes{}, time.Now()
	stat, _ := os.ReadFile("/proc/stat") // without it, a failure says less
	for line := range strings.Lines(string(stat)) {
		var core int
		var user, nice, system, idle, waiting, irq, softIRQ, stolen float64
		_, err := fmt.Sscanf(line, "cpu%d %f %f %f %f %f %f %f %f", &core, &user, &nice, &system, &idle, &waiting, &irq, &softIRQ, &stolen)
		if err == nil && !strings.HasPrefix(line, "cpu ") {
			times[core] = coreTimes{now, user + nice + system + irq + softIRQ, idle, waiting, stolen}
		}
	}
	return times
}

func (m *machine) sample(cores []int) coreTimes {
	sum, times := coreTimes{at: time.Now()}, readCores()
	for _, core := range cores {
		sum.busy += times[core].busy
		sum.idle += times[core].idle
		sum.waiting += times[core].waiting
		sum.stolen += times[core].stolen
	}
	return sum
}

func (m *machine) conditionsSince(before coreTimes, cores []int, ownCPU time.Duration) conditions {
	after := m.sample(cores)
	busy := after.busy - before.busy
	waiting := after.waiting - before.waiting
	stolen := after.stolen - before.stolen
	all := max(1, busy+waiting+stolen+after.idle-before.idle)
	worstSecond, worstAt := m.thefts.worstSecond(cores, before.at)
	return conditions{
		worstSecond:  worstSecond,
		worstAt:      worstAt,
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

// theftWatch notes what has been stolen from each core, several times a second.
type theftWatch struct {
	mu      sync.Mutex
	samples []map[int]coreTimes
}

const (
	samplesASecond = 4
	ticksASecond   = 100 // in /proc/stat
)

func watchThefts() *theftWatch {
	w := &theftWatch{}
	go func() {
		for range time.Tick(time.Second / samplesASecond) {
			w.add(readCores())
		}
	}()
	return w
}

func (w *theftWatch) add(sample map[int]coreTimes) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.samples = append(w.samples, sample)
}

func (w *theftWatch) worstSecond(cores []int, since time.Time) (share float64, ended time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	ended = since
	for i := samplesASecond; i < len(w.samples); i++ {
		for _, core := range cores {
			before, after := w.samples[i-samplesASecond][core], w.samples[i][core]
			if stolen := (after.stolen - before.stolen) / ticksASecond; stolen > share && after.at.After(since) {
				share, ended = stolen, after.at
			}
		}
	}
	return share, ended
}
