package child

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// attributes give a child its own process group, through which all its threads are reniced at once.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// cpuTime reads the clock that clock_getcpuclockid(3) names.
func cpuTime(pid int) (time.Duration, bool) {
	const schedulerClock = 2
	var t unix.Timespec
	err := unix.ClockGettime(^int32(pid)<<3|schedulerClock, &t)
	return time.Duration(t.Nano()), err == nil
}

func ownPriority() int {
	inverted, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return 0
	}
	return 20 - inverted // as the system call, unlike the C function, reports it
}
