package child

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// launching guards the process's setting for huge pages, which children inherit.
var launching sync.Mutex

// launch starts a child that dies with its parent. It has its own process group, through which
// all its threads are reniced at once.
//
// It gets no transparent huge pages. x264 asks for them, but an encode is too short to gain, and on
// a virtual machine that hands idle memory back to its host, fresh ones added 0.3 s to a start.
func launch(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	launching.Lock()
	defer launching.Unlock()
	if disabled, err := unix.PrctlRetInt(unix.PR_GET_THP_DISABLE, 0, 0, 0, 0); err == nil && disabled == 0 {
		disable := func(yes uintptr) { _ = unix.Prctl(unix.PR_SET_THP_DISABLE, yes, 0, 0, 0) } // only saves time
		disable(1)
		defer disable(0)
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	// When memory runs out, the kernel should take an encoder, whose work is done again, and not the node.
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", cmd.Process.Pid), []byte("1000"), 0) // it may have ended
	return nil
}

// cpuTime reads the clock that clock_getcpuclockid(3) names.
func cpuTime(pid int) (time.Duration, bool) {
	const schedulerClock = 2
	var t unix.Timespec
	err := unix.ClockGettime(^int32(pid)<<3|schedulerClock, &t)
	return time.Duration(t.Nano()), err == nil
}

// resident is a process's own memory, without the libraries that it shares.
func resident(pid int) int64 {
	var size, pages, shared int64
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)) // the process may have ended
	_, _ = fmt.Sscan(string(statm), &size, &pages, &shared)
	return (pages - shared) * int64(os.Getpagesize())
}

// widen lets a pipe hold a whole picture of a master, so that it passes in one turn.
func widen(pipe *os.File) {
	if raw, err := pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, 1<<20) }) // only saves time
	}
}

func ownPriority() int {
	inverted, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return 0
	}
	return 20 - inverted // as the system call, unlike the C function, reports it
}

// peakMemory is the most bytes that an ended child held, or 0 if that is unknown. A child inherits
// its parent's peak, so only a larger figure is its own.
func peakMemory(ended *os.ProcessState) int64 {
	usage, ok := ended.SysUsage().(*syscall.Rusage)
	var parent syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &parent)
	if !ok || err != nil || usage.Maxrss <= parent.Maxrss {
		return 0
	}
	return usage.Maxrss << 10
}
