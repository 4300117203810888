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
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

// A node closes its encoder after it has stopped answering. How long a starved child takes to exit is up to the kernel.
func TestClosingDoesNotWaitForAStarvedChild(t *testing.T) {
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
	require.NoError(t, e.Close())
	known.Excess(t, time.Since(began), 200*time.Millisecond, time.Minute)
}
