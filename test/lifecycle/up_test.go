//go:build linux

package lifecycle

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/rig"
)

func TestUpRefusesBadFlagsAndLeavesNothing(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data")
	badRow := filepath.Join(t.TempDir(), "bad.csv")
	require.NoError(t, os.WriteFile(badRow, []byte("id,duration\na,10\nb,soon\n"), 0o600))
	for flag, cause := range map[string]string{
		"--nodes=1":            "at least 2 nodes",
		"--nodes=99999":        "at most",
		"--hosts=4":            "from 1 to 3 hosts",
		"--slots=0":            "--slots",
		"--port=65535":         "first port",
		"--prewarm=maybe":      "on or off",
		"--burn=-1":            "from 0 to 1",
		"--bytes-scale=NaN":    "bytes-scale",
		"--log-level=loud":     "--log-level",
		"--bind=nowhere":       "not an IP address",
		"--catalog=" + badRow:  "line 3",
		"--catalog=absent.csv": "absent.csv",
	} {
		require.Contains(t, refused(t, "up", "--data", data, flag), cause)
		require.NoDirExists(t, data)
	}
}

func TestUpNamesATakenPort(t *testing.T) {
	port := rig.Ports(t)
	taken, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port+3))
	require.NoError(t, err)
	defer taken.Close()
	m := newMachine(t)
	require.Contains(t, refused(t, "up", "--data", m.data, "--port", fmt.Sprint(port)), "address already in use")

	// The cluster never ran, so another port is no change to it.
	m.start("up", "--port", fmt.Sprint(port+10))
	require.Len(t, m.await().Nodes, 3)
}

func TestUpGuardsItsFolder(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	require.Contains(t, refused(t, "up", "--data", c.Dir), "is in use by process")
	require.FileExists(t, c.Manifest())
	saved := c.Save(2)
	c.Stop()
	for _, flag := range []string{"--burn=0.5", "--bytes-scale=0.5", "--nodes=5", "--hosts=2", "--port=1024"} {
		name, value, _ := strings.Cut(flag, "=")
		require.Regexp(t, "this cluster has "+name+" [0-9.]+, not "+value, refused(t, "up", "--data", c.Dir, flag))
	}

	require.NoError(t, os.Rename(clusterFile(c), clusterFile(c)+".away"))
	require.Contains(t, refused(t, "up", "--data", c.Dir), "wick.cluster is gone")
	require.NoError(t, os.Rename(clusterFile(c)+".away", clusterFile(c)))

	m := &machine{t: t, data: c.Dir}
	m.start("up")
	m.await()
	saved.ServedBy(c.Nodes...)
	require.EqualValues(t, 202, c.Nodes[0].Metric("wick_cluster_titles"), "no demo titles join a catalogue")
}

func TestUpStartsEmptyFromACatalogueWithOnlyAHeader(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,source\n"})
	page, err := c.Nodes[0].API.Titles(t.Context(), "", 1)
	require.NoError(t, err)
	require.Empty(t, page.Titles)
}

// Two young clusters have logs with the same indexes and terms, so Raft alone would mix them.
func TestNodeRefusesAnotherClustersFolder(t *testing.T) {
	if rig.Simulates(t, TestNodeRefusesAnotherClustersFolder) {
		return
	}
	rig.Parallel(t)
	var nodes []local.Node
	for range 2 {
		m := newMachine(t)
		m.start("up", "--port", fmt.Sprint(rig.Ports(t)))
		nodes = append(nodes, m.await().Nodes[0])
		require.NoError(t, m.stop(syscall.SIGINT))
	}
	require.Contains(t, refused(t, append(nodes[1].Argv[1:], "--data", nodes[0].Data)...), "belongs to another cluster")

	// Its segments alone would bring its deletions along.
	segments := filepath.Join(nodes[1].Data, "segments")
	require.NoError(t, os.RemoveAll(segments))
	require.NoError(t, os.Rename(filepath.Join(nodes[0].Data, "segments"), segments))
	require.Contains(t, refused(t, nodes[1].Argv[1:]...), "segments belongs to another cluster")
}

func TestUpStopsPausedAndRestartedNodes(t *testing.T) {
	rig.Parallel(t)
	m := newMachine(t)
	m.start("up", "--port", fmt.Sprint(rig.Ports(t)))
	nodes := m.await().Nodes
	gone := func(pid int) bool { return syscall.Kill(pid, 0) != nil }
	require.NoError(t, syscall.Kill(nodes[0].PID, syscall.SIGKILL))
	rig.Await(t, "n1 is dead", func() bool { return gone(nodes[0].PID) })
	require.NoError(t, os.RemoveAll(nodes[0].Data))
	again := rig.Command(nodes[0].Argv[0], nodes[0].Argv[1:]...)
	require.NoError(t, again.Start())
	rig.Await(t, "n1 is ready on an empty folder", func() bool {
		return string(rig.Get(t.Context(), nodes[0].URL+"/readyz").Body) == "ready\n"
	})
	require.NoError(t, syscall.Kill(nodes[1].PID, syscall.SIGSTOP))

	require.NoError(t, m.stop(syscall.SIGINT))
	require.NoError(t, again.Wait())
	require.True(t, gone(nodes[1].PID) && gone(nodes[2].PID))
}

func TestUpBoundsItsLogs(t *testing.T) {
	rig.Parallel(t)
	m := newMachine(t)
	m.start("up", "--port", fmt.Sprint(rig.Ports(t)))
	m.await()
	path := filepath.Join(m.data, "logs", "n1.log")
	size := func(path string) int64 {
		info, err := os.Stat(path)
		require.NoError(t, err)
		return info.Size()
	}
	for _, megabytes := range []int64{9, 100} {
		require.NoError(t, os.Truncate(path, megabytes<<20))
		rig.Await(t, "the log is rotated", func() bool { return size(path) < 1<<20 })
		require.InDelta(t, min(megabytes, 16)<<20, size(path+".1"), 1<<20)
	}
	require.NoError(t, m.stop(syscall.SIGTERM))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(text), "stopping")
	require.Less(t, len(text), 1<<20)
}

func TestLogsAreJSONAndHoldNoSecret(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Flags: []string{"--log-level", "debug"}})
	c.Save(2)
	c.Stop()
	text, err := os.ReadFile(clusterFile(c))
	require.NoError(t, err)
	var file struct{ Secret string }
	require.NoError(t, json.Unmarshal(text, &file))
	for _, n := range c.Nodes {
		for _, secret := range []string{c.Token, file.Secret[len(file.Secret)-32:]} {
			require.NotContains(t, n.Log()+strings.Join(n.Argv, " "), secret)
		}
		for line := range strings.Lines(n.Log()) {
			var entry struct{ Time, Level, Msg, Node string }
			require.NoError(t, json.Unmarshal([]byte(line), &entry), line)
			require.Equal(t, n.ID, entry.Node, line)
		}
	}
	for _, private := range []string{clusterFile(c), c.Manifest()} {
		info, err := os.Stat(private)
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, private)
	}
}
