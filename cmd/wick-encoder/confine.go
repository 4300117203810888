//go:build libav

package main

import (
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/encode/sandbox"
	"github.com/wick-cluster/wick/internal/engine"
)

// confine bounds the process's memory, forbids a core dump, and enters the sandbox.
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
	return sandbox.Enter()
}
