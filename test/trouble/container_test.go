//go:build linux && manual

package trouble_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

// limit makes a control group within this process's own, and gives its folder.
func limit(t *testing.T, controller, file string, value int) string {
	own, err := os.ReadFile("/proc/self/cgroup")
	require.NoError(t, err)
	path := regexp.MustCompile(`[:,]` + controller + `(?:,\w+)*:(.*)`).FindSubmatch(own)
	require.NotNil(t, path, "no cgroup v1 controller for %s", controller)
	folder, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup", controller, string(path[1])), "wick-test-") //nolint:usetesting // it is a control group
	require.NoError(t, err)
	t.Cleanup(func() { rig.Await(t, "the group is empty", func() bool { return os.Remove(folder) == nil }) })
	require.NoError(t, os.WriteFile(filepath.Join(folder, file), fmt.Append(nil, value), 0))
	return folder
}

// within gives a program that runs wick in a control group.
func within(t *testing.T, group string) string {
	path := filepath.Join(t.TempDir(), "wick")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\necho $$ > %q/cgroup.procs && exec %q \"$@\"\n", group, cmp.Or(os.Getenv("RIG_WICK"), rig.Binary(t))), 0o700))
	return path
}

// TestNodesFollowTheirContainersLimits needs root and cgroup v1.
func TestNodesFollowTheirContainersLimits(t *testing.T) {
	const cores, memory = 3, 3 << 30
	t.Run("CPU", func(t *testing.T) {
		group := limit(t, "cpu", "cpu.cfs_quota_us", cores*100_000)
		c := rig.Up(t, rig.Options{})
		node := c.Nodes[0]
		node.Kill()
		at := slices.Index(node.Argv, "--slots")
		node.Argv = slices.Concat([]string{within(t, group)}, node.Argv[1:at], node.Argv[at+2:])
		node.Start()
		rig.Await(t, "it has a slot for each core", func() bool { return c.Nodes[1].Sees(node).Slots == cores })
	})
	t.Run("memory", func(t *testing.T) {
		group := limit(t, "memory", "memory.limit_in_bytes", memory)
		clip := rig.Clip(t, "3840x2160", 16)
		c := rig.Up(t, rig.Options{Slots: 8, BytesScale: 0.1, OnDisk: true, Binary: within(t, group)})
		c.Wick("catalog", "import", c.WriteFile("films.csv", fmt.Sprintf("id,source\none,%s\ntwo,%[1]s\nthree,%[1]s\n", clip)))
		audience := c.Watch(append(quarterLoad, "--mix", "1,0,0,0")...)
		for _, title := range []media.TitleID{"one", "two", "three"} {
			for index := range uint32(4) {
				(<-watching(c.Nodes[0], media.Key{Title: title, Rendition: media.R1080, Index: index})).Whole(t)
			}
			c.Nodes[1].Segment(media.Key{Title: title, Rendition: media.R720, Index: 2}).Whole(t)
		}
		control, err := os.ReadFile(filepath.Join(group, "memory.oom_control"))
		require.NoError(t, err)
		assert.Contains(t, string(control), "oom_kill 0\n")
		judge(t, audience)
	})
}
