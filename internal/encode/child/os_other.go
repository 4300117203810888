//go:build !linux

package child

import (
	"os"
	"os/exec"
	"syscall"
	"time"
)

// launch can't tie a child to its node here. An orphan ends all the same: a running one at
// its next write to the pipe, and a stopped one by the SIGHUP that an orphaned group is sent.
func launch(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd.Start()
}

// cpuTime is unknown here, so a task that is not suspended runs unbraked.
func cpuTime(int) (time.Duration, bool) { return 0, false }

func resident(int) int64 { return 0 }

func widen(*os.File) {}

func ownPriority() int {
	priority, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0) // 0 on failure
	return priority
}

func peakMemory(*os.ProcessState) int64 { return 0 }
