//go:build linux

package lifecycle

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

// unitIn is the shipped unit, with its paths moved to a folder of the test.
func unitIn(t *testing.T, dir string) string {
	unit, err := os.ReadFile(filepath.Join(rig.Root(), "deploy", "wick@.service"))
	require.NoError(t, err)
	return strings.NewReplacer("/usr/local/bin/wick", rig.Binary(t), "/etc/wick", dir, "/var/lib/wick", dir).Replace(string(unit))
}

func TestSystemdAcceptsTheUnit(t *testing.T) {
	analyze := need.Program(t, "systemd-analyze")
	dir := t.TempDir()
	path := filepath.Join(dir, "wick@.service")
	require.NoError(t, os.WriteFile(path, []byte(unitIn(t, dir)), 0o600))
	_, warnings := rig.Run(t, analyze, "verify", path)
	require.NotRegexp(t, `wick@.*\.service:`, warnings)
}

func TestNodesOfAMachineShareOneGroupOfTheCPUController(t *testing.T) {
	slice := regexp.MustCompile(`(?m)^Slice=(.*)$`).FindStringSubmatch(unitIn(t, t.TempDir()))
	require.NotNil(t, slice)
	path := filepath.Join(rig.Root(), "deploy", slice[1])
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Regexp(t, `(?m)^CPUWeight=\d+$`, string(text))
	require.Regexp(t, `(?m)^DisableControllers=cpu$`, string(text))
	_, warnings := rig.Run(t, need.Program(t, "systemd-analyze"), "verify", path)
	require.NotContains(t, warnings, slice[1]+":")
}

func TestTheUnitsCommandRunsAPreparedNode(t *testing.T) {
	rig.Parallel(t)
	dir := t.TempDir()
	file := filepath.Join(dir, "wick.cluster")
	wick(t, "init", "127.0.0.1", "--nodes-per-host", "3", "--cluster", file, "--port", fmt.Sprint(rig.Ports(t)))
	wick(t, "up", "--cluster", file, "--host", "127.0.0.1", "--data", dir, "--no-start")

	command := regexp.MustCompile(`(?m)^ExecStart=(.*)$`).FindStringSubmatch(unitIn(t, dir))[1]
	for _, id := range []string{"n1", "n2", "n3"} {
		argv := strings.Fields(strings.ReplaceAll(command, "%i", id))
		node := rig.Command(argv[0], argv[1:]...)
		node.Env = append(node.Env, "WICK_SLOTS=7")
		require.NoError(t, node.Start())
		t.Cleanup(func() {
			assert.NoError(t, node.Process.Signal(syscall.SIGTERM))
			assert.NoError(t, node.Wait())
		})
	}
	wick(t, "found", "--cluster", file)
	rig.Await(t, "three nodes of 7 slots are up", func() bool {
		out, _ := rig.Command(rig.Binary(t), "status", "--cluster", file).Output()
		return regexp.MustCompile(`Slots +21,`).Match(out)
	})
	require.Contains(t, refused(t, "up", "--cluster", file, "--host", "127.0.0.1", "--data", dir), "n1 is running already")
	require.Contains(t, wick(t, "status", "--cluster", file), "3 of 3 up")
}
