package main

// Every origin lives in this one process, so a pause of it looks to all of them like the loss of the majority.
// Go's collector caused such pauses, of up to 2 s, when it shrank the stacks of 125,000 viewers' goroutines.
// So this process keeps its stacks, and reports the pauses that are left. The voters run as a real node does.

import (
	"os"
	"strings"
	"syscall"
	"time"
)

const noShrinking = ",gcshrinkstackoff=1"

// keepStacks starts this program again if it lacks the setting, since the runtime reads that only at its start.
func keepStacks() error {
	settings := os.Getenv("GODEBUG")
	if strings.HasSuffix(settings, noShrinking) {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.Setenv("GODEBUG", settings+noShrinking); err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}

// usualRuntime is the variable of the environment that undoes keepStacks for a child.
func usualRuntime() string {
	return "GODEBUG=" + strings.TrimSuffix(os.Getenv("GODEBUG"), noShrinking)
}

// watchPauses lets some time pass. It gives the longest that this process took to wake and look at every origin,
// and the longest that an origin went without a confirmed majority.
func (f *fleet) watchPauses(length time.Duration) (paused, unconfirmed time.Duration) {
	const step = 50 * time.Millisecond
	for end := time.Now().Add(length); time.Now().Before(end); {
		began := time.Now()
		time.Sleep(step)
		for _, origin := range f.origins {
			unconfirmed = max(unconfirmed, origin.UnconfirmedFor())
		}
		paused = max(paused, time.Since(began)-step)
	}
	return paused.Round(time.Millisecond), unconfirmed.Round(time.Millisecond)
}
