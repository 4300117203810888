//go:build linux && manual

package lifecycle

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/test/rig"
)

// holdExits keeps the end of each process from its parent until release is called, as a starved child's is late.
// It does so by tracing them, which not every machine allows.
func holdExits(t *testing.T, pids []int) (release func()) {
	traced := make(chan error)
	released := make(chan struct{})
	go func() {
		runtime.LockOSThread() // the thread ends with this goroutine, and so lets go of the processes
		for _, pid := range pids {
			traced <- unix.PtraceSeize(pid)
		}
		<-released
	}()
	for range pids {
		require.NoError(t, <-traced)
	}
	return func() { close(released) }
}

func TestARestartWaitsForNoEncoderToExitAndLeavesNoZombie(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Prewarm: true})
	n := c.Nodes[0]
	rig.Await(t, "it has a child for prewarm too", func() bool { return len(n.Children()) >= 2 })
	old := n.Children()
	release := holdExits(t, old)
	isOld := func(pid int) bool { return slices.Contains(old, pid) }

	c.Wick("restart")
	require.True(t, slices.ContainsFunc(n.Children(), isOld))
	release()
	rig.Await(t, "they are collected", func() bool { return !slices.ContainsFunc(n.Children(), isOld) })
}
