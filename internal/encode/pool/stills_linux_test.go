package pool_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
)

func niceness(t *testing.T, pid int) int64 {
	inverted, err := syscall.Getpriority(syscall.PRIO_PROCESS, pid)
	assert.NoError(t, err)
	return int64(20 - inverted)
}

func TestAStillRanksBetweenPlaybackAndBackgroundWork(t *testing.T) {
	t.Parallel()
	const background = 19
	playback := niceness(t, 0)
	if playback >= background/2 {
		t.Skip("the test runs at too low a priority to leave room for three")
	}
	script := filepath.Join(t.TempDir(), "encoder")
	require.NoError(t, os.WriteFile(script+".sh", fmt.Appendf(nil, "#!/bin/sh\necho $$ >$0.pid\nexec %s \"$@\"\n", program(t)), 0o600))
	// A file that this process wrote may be open in another test's child for a moment, and can't be run meanwhile.
	require.NoError(t, exec.Command("install", script+".sh", script).Run())

	// The encoder is in the middle of its job whenever the source is read for it.
	var still atomic.Int64
	still.Store(playback)
	film := videotest.Make(t, "film.mp4", "-c:v libx264 -preset ultrafast", videotest.Video("640:360", "25", 25))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		text, _ := os.ReadFile(script + ".pid")
		if pid, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
			still.Store(niceness(t, pid))
		}
		http.ServeFile(w, r, film)
	}))
	t.Cleanup(server.Close)

	plan := probe(t, newEncoder(t), server.URL+"/film.mp4")
	_, err := newEncoder(t, script).IFrames(t.Context(), stillsOf(plan, 0), 1<<20)
	require.NoError(t, err)
	assert.Greater(t, still.Load(), playback)
	assert.Less(t, still.Load(), int64(background))
}
