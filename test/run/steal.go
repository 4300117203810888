//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// longestTheft is about the longest that a busy host's scheduler keeps a virtual core waiting.
const longestTheft = 40 * time.Millisecond

// imitateTheft takes a share of each core from all other programs, in random slices, until the runner ends.
func imitateTheft(cores []int, share float64) error {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(cores))
	for _, core := range cores {
		started := make(chan error)
		go func() {
			runtime.LockOSThread()
			var set unix.CPUSet
			set.Set(core)
			err := unix.SchedSetaffinity(0, &set)
			if err == nil {
				err = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
			}
			started <- err
			for err == nil {
				spinUntil(time.Now().Add(rand.N(longestTheft)))
				time.Sleep(time.Duration(float64(rand.N(longestTheft)) * (1 - share) / share))
			}
		}()
		if err := <-started; err != nil {
			return fmt.Errorf("-steal needs root: %w", err)
		}
	}
	return nil
}
