//go:build linux

package rig

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Tests of whole clusters hold real deadlines, and "go test ./..." runs a package on every core.
// So the packages that use the rig take turns, and begin after the others.

// othersEnd is about how long the other packages take on 32 cores.
const othersEnd = 4 * time.Minute

// turns is how many packages run at once.
var turns = max(1, runtime.NumCPU()/12)

// takeTurn waits for this package's turn.
func takeTurn() (end func()) {
	favoured := raisePriority()
	badge, err := net.Listen("unix", badgeOf(os.Getpid()))
	if err != nil {
		panic(err)
	}
	for giveUp := time.Now().Add(othersEnd); othersRun() && time.Now().Before(giveUp); {
		time.Sleep(time.Second)
	}
	for {
		for turn := range turns {
			// An abstract socket is a lock that ends with its process. The parent is this "go test".
			if lock, err := net.Listen("unix", fmt.Sprintf("@wick-rig-%d-%d", os.Getppid(), turn)); err == nil {
				if !favoured {
					awaitIdleCores()
				}
				return func() {
					lock.Close()
					badge.Close()
				}
			}
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// badgeOf names the socket that marks a process as one that takes turns.
func badgeOf(pid int) string { return fmt.Sprint("@wick-rig-", pid) }

// othersRun reports whether this "go test" is running a package that takes no turns. It starts
// packages in order, so those of internal/ have all begun by now.
func othersRun() bool {
	sockets, _ := os.ReadFile("/proc/net/unix")
	stats, _ := filepath.Glob("/proc/[0-9]*/stat")
	return slices.ContainsFunc(stats, func(path string) bool {
		stat, _ := os.ReadFile(path)
		var pid, parent int
		var name, state string
		if _, err := fmt.Sscan(string(stat), &pid, &name, &state, &parent); err != nil || parent != os.Getppid() {
			return false
		}
		program, _ := os.Readlink(filepath.Join(filepath.Dir(path), "exe"))
		return pid != os.Getpid() && strings.HasSuffix(program, ".test") && !strings.Contains(string(sockets), badgeOf(pid)+"\n")
	})
}

// raisePriority favours this process and all that it starts, if it may. A priority belongs to a
// thread, so the process starts afresh from the one that has it.
func raisePriority() (raised bool) {
	const nice = -10
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0); err == nil && 20-priority <= nice {
		return true
	}
	if self, err := os.Executable(); err == nil && syscall.Setpriority(syscall.PRIO_PROCESS, 0, nice) == nil {
		_ = syscall.Exec(self, os.Args, os.Environ()) // it returns only if it fails
	}
	return false
}

// awaitIdleCores waits, for a minute at most, until half the machine is idle.
func awaitIdleCores() {
	sample := func() (idle, busy int) {
		var user, nice, system int
		stat, _ := os.ReadFile("/proc/stat")
		_, _ = fmt.Sscanf(string(stat), "cpu %d %d %d %d", &user, &nice, &system, &idle)
		return idle, user + nice + system
	}
	for giveUp := time.Now().Add(Patience); time.Now().Before(giveUp); {
		idleBefore, busyBefore := sample()
		time.Sleep(500 * time.Millisecond)
		if idle, busy := sample(); idle-idleBefore >= busy-busyBefore {
			return
		}
	}
}

// seats bounds the clusters of one package. One that moves real bytes needs two cores, of the package's share.
var seats = make(chan struct{}, min(12, max(1, runtime.NumCPU()/turns/2)))

// Parallel runs the test beside others of its package, as far as the cores allow.
func Parallel(t *testing.T) {
	t.Parallel()
	seats <- struct{}{}
	t.Cleanup(func() { <-seats })
}
