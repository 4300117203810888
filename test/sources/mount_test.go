//go:build linux

package sources_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

// hang mounts, over a folder, a filesystem whose server never answers.
func hang(t *testing.T, folder string) (end func()) {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil || unix.Mount("hung", folder, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device.Fd())) != nil {
		need.Missing(t, "root and FUSE")
	}
	end = func() { // it may be called twice
		_ = unix.Unmount(folder, unix.MNT_DETACH)
		_ = device.Close()
	}
	t.Cleanup(end)
	return end
}

// Eight starts would take all 24 slots several times over.
func TestHungMountHoldsNoSlot(t *testing.T) {
	rig.Parallel(t)
	content, err := os.ReadFile(rig.TinyClip(t, 32))
	require.NoError(t, err)
	folder, locations := t.TempDir(), map[string]string{}
	var ids []string
	for i := range 8 {
		id := fmt.Sprint("film", i)
		ids, locations[id] = append(ids, id), put(t, filepath.Join(folder, id+".mp4"), content)
	}
	c := rig.Up(t, rig.Options{Slots: 8})
	audience := c.Watch("--viewers", "16", "--session", "8s", "--seeks", "0")
	c.Wick("catalog", "import", catalogue(c, locations))
	end := hang(t, folder)
	for range 4 { // viewers ask, wait a while, and leave
		patience, leave := context.WithTimeout(t.Context(), rig.ColdLimit)
		var viewers sync.WaitGroup
		for i, id := range ids {
			viewers.Go(func() {
				if reply := rig.Get(patience, c.Nodes[i%len(c.Nodes)].URL+rig.Path(segment(id, 0))); reply.Err == nil {
					assert.Equal(t, http.StatusServiceUnavailable, reply.Status)
				}
			})
		}
		viewers.Wait()
		leave()
	}
	status, _ := c.Try("status")
	assert.Regexp(t, `film\d.*source`, status)
	end()
	for _, id := range ids {
		play(t, c.Nodes[0], segment(id, 0)).Whole(t)
	}
	for _, viewing := range audience.Judge().Viewing {
		assert.Zero(t, viewing.Stalls, "viewers stalled, for %s in all", viewing.Stalled)
	}
	requireNoBlame(t, c)
}
