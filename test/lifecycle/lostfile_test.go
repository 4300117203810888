//go:build linux

package lifecycle

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

func TestALostClusterFileIsReplacedWhateverTheMembersIDs(t *testing.T) {
	if rig.Simulates(t, TestALostClusterFileIsReplacedWhateverTheMembersIDs) {
		return
	}
	rig.Parallel(t)
	hosts, port := []string{"127.0.0.2", "127.0.0.3", "127.0.0.4"}, fmt.Sprint(rig.Ports(t))
	writeFiles := func(flags ...string) string {
		path := filepath.Join(t.TempDir(), "wick.cluster")
		wick(t, append([]string{"init", hosts[0], hosts[1], hosts[2], "--port", port, "--cluster", path}, flags...)...)
		return path
	}
	machines := []*machine{newMachine(t), newMachine(t), newMachine(t)}
	up := func(path string, i int) []string {
		return []string{"up", "--cluster", clusterfile.MachinePath(path, hosts[i]), "--host", hosts[i]}
	}
	lost := writeFiles("--ids", "n5,n3,n4")
	for i, m := range machines {
		m.start(up(lost, i)...)
	}
	wick(t, "found", "--cluster", lost)
	wick(t, "token", "create", "kept", "--role", "worker", "--cluster", lost)
	for _, m := range machines {
		require.NoError(t, m.stop(syscall.SIGTERM))
		marks, err := filepath.Glob(filepath.Join(m.data, "n*", "cluster-*"))
		require.NoError(t, err)
		require.NoError(t, os.Remove(marks[0]))
	}

	require.Contains(t, refused(t, append(up(writeFiles(), 0), "--data", machines[0].data)...), "wick init --ids")
	path := writeFiles("--ids", "n5,n3,n4")
	for i, m := range machines {
		m.start(up(path, i)...)
	}
	for _, m := range machines {
		m.await()
	}
	wick(t, "token", "rotate", "--cluster", path)
	require.Contains(t, wick(t, "token", "list", "--cluster", path), "kept")
}
