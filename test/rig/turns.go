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
// So the packages that use the rig take turns, and begin after the others. Their tests begin one by
// one, since a cluster that starts takes several times the CPU of one that runs.

// idleWait bounds a test's wait for idle cores, which other programs may never leave.
const idleWait = 10 * time.Second

// turns is how many packages run at once.
var turns = max(1, runtime.NumCPU()/12)

// takeTurns waits until this package has so many of the turns.
func takeTurns(count int) (end func()) {
	raisePriority()
	badge, err := net.Listen("unix", badgeOf(os.Getpid()))
	if err != nil {
		panic(err)
	}
	for othersRun() {
		time.Sleep(time.Second)
	}
	unlock := lock("turn", count, turns)
	return func() {
		unlock()
		badge.Close()
	}
}

// lock waits for some of the locks of a name, which the packages of this "go test" share.
// An abstract socket is a lock that ends with its process.
func lock(name string, count, of int) (unlock func()) {
	var held []net.Listener
	unlock = func() {
		for _, l := range held {
			l.Close()
		}
		held = nil
	}
	for ; ; time.Sleep(50 * time.Millisecond) {
		for i := range of {
			if l, err := net.Listen("unix", fmt.Sprintf("@wick-rig-%d-%s-%d", os.Getppid(), name, i)); err == nil {
				if held = append(held, l); len(held) == count {
					return unlock
				}
			}
		}
		unlock()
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
func raisePriority() {
	const nice = -10
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0); err == nil && 20-priority <= nice {
		return
	}
	if self, err := os.Executable(); err == nil && syscall.Setpriority(syscall.PRIO_PROCESS, 0, nice) == nil {
		_ = syscall.Exec(self, os.Args, os.Environ()) // it returns only if it fails
	}
}

// awaitIdleCores waits until half the machine has been idle for half a second.
func awaitIdleCores() {
	sample := func() (idle, busy int) {
		var user, nice, system int
		stat, _ := os.ReadFile("/proc/stat")
		_, _ = fmt.Sscanf(string(stat), "cpu %d %d %d %d", &user, &nice, &system, &idle)
		return idle, user + nice + system
	}
	for giveUp := time.Now().Add(idleWait); time.Now().Before(giveUp); {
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
	defer lock("door", 1, 1)()
	awaitIdleCores()
}
