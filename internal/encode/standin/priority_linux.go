package standin

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// lowerPriority moves this process to SCHED_IDLE, or to nice 19 where that is not allowed.
// Linux keeps a priority for each thread and new threads inherit it, so this goes over the
// threads until it meets none that is new.
func lowerPriority() error {
	lowered := map[string]bool{}
	for {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		before := len(lowered)
		for _, thread := range threads {
			if lowered[thread.Name()] {
				continue
			}
			if err := lowerThread(thread.Name()); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			lowered[thread.Name()] = true
		}
		if len(lowered) == before {
			return nil
		}
	}
}

func lowerThread(name string) error {
	id, err := strconv.Atoi(name)
	if err != nil {
		return err
	}
	if unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0) == nil {
		return nil
	}
	return unix.Setpriority(unix.PRIO_PROCESS, id, 19)
}
