//go:build manual

package standin

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/media"
)

// A node that restarts closes its encoder after it has stopped answering. How long a starved child takes to exit is up to the kernel.
func TestClosingDoesNotWaitForAStarvedChild(t *testing.T) {
	const alone = "IN_A_PROCESS_OF_ITS_OWN" // since Abandon is for good
	if os.Getenv(alone) == "" {
		t.Setenv(alone, "1")
		out, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$").CombinedOutput()
		require.NoError(t, err, string(out))
		return
	}
	e := newEncoder(t)
	start(e, half(media.R1080, 1, 0), encode.Pace{Width: 1, Priority: media.Prewarm}).awaitProgress(t)
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", onlyChild(t, os.Getpid())))
	require.NoError(t, err)

	var allowed, one unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	for range 4 {
		busy := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
		require.NoError(t, busy.Start())
		t.Cleanup(func() { _ = busy.Wait() }) // the context has killed it
		require.NoError(t, unix.SchedSetaffinity(busy.Process.Pid, &one))
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		require.NoError(t, unix.SchedSetaffinity(id, &one))
	}
	time.Sleep(time.Second)

	began := time.Now()
	child.Abandon()
	require.NoError(t, e.Close())
	require.Less(t, time.Since(began), 200*time.Millisecond)
}
