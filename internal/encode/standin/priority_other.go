//go:build !linux

package standin

import "golang.org/x/sys/unix"

// lowerPriority moves this process to nice 19.
func lowerPriority() error { return unix.Setpriority(unix.PRIO_PROCESS, 0, 19) }
