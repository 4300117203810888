//go:build libav

package main

import (
	"github.com/landlock-lsm/go-landlock/landlock"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/engine"
)

// confine bounds the process's memory, and takes away its power to write to files or to leave a core dump.
// Its source comes through a pipe that is already open, so Landlock is given no exception: every thread
// loses all files, sockets and other processes, as far as the kernel can enforce that.
func confine() error {
	for resource, most := range map[int]uint64{unix.RLIMIT_DATA: engine.MaxMemory, unix.RLIMIT_FSIZE: 0, unix.RLIMIT_CORE: 0} {
		var limit unix.Rlimit
		if err := unix.Getrlimit(resource, &limit); err != nil {
			return err
		}
		if err := unix.Setrlimit(resource, &unix.Rlimit{Cur: min(limit.Cur, most), Max: min(limit.Max, most)}); err != nil {
			return err
		}
	}
	if child.Landlock() == 0 {
		filterCalls()
		return nil
	}
	return landlock.V11.BestEffort().Restrict()
}
