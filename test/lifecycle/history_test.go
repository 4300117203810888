//go:build linux

package lifecycle

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

// longEnough is several times what a majority needs to form a cluster, if it is going to.
const longEnough = 5 * time.Second

// initCluster describes a cluster of three machines.
func initCluster(t *testing.T) (path string, file *clusterfile.File) {
	path = filepath.Join(t.TempDir(), local.ClusterFileName)
	wick(t, "init", "127.0.0.2", "127.0.0.3", "127.0.0.4", "--cluster", path, "--port", fmt.Sprint(rig.Ports(t)), "--burn", "0.002", "--bytes-scale", "0.005")
	file, err := clusterfile.Load(path)
	require.NoError(t, err)
	return path, file
}

func readyz(t *testing.T, url string) string { return string(rig.Get(t.Context(), url+"/readyz").Body) }

func startNode(t *testing.T, path, id, data string) {
	node := rig.Command(rig.Binary(t), "node", "--cluster", path, "--id", id, "--data", data, "--slots", "4")
	require.NoError(t, node.Start())
	t.Cleanup(func() {
		assert.NoError(t, node.Process.Signal(syscall.SIGTERM))
		assert.NoError(t, node.Wait())
	})
}

func TestNodesOnEmptyFoldersWaitUntilTheClusterIsFounded(t *testing.T) {
	if rig.Simulates(t, TestNodesOnEmptyFoldersWaitUntilTheClusterIsFounded) {
		return
	}
	rig.Parallel(t)
	path, file := initCluster(t)
	for _, m := range file.Members {
		startNode(t, path, m.ID.String(), t.TempDir())
	}
	time.Sleep(longEnough)
	for _, m := range file.Members {
		require.Contains(t, readyz(t, m.URL), `"wick found"`)
	}
	require.Contains(t, wick(t, "status", "--cluster", path), `A new cluster waits for "wick found"`)

	require.Contains(t, wick(t, "found", "--cluster", path), "founded, with 3 nodes")
	for _, m := range file.Members {
		require.Equal(t, "ready\n", readyz(t, m.URL))
	}
	require.Contains(t, refused(t, "found", "--cluster", path), "founded already")
}

func TestAClusterThatLostItsLedgersIsNotFoundedAgain(t *testing.T) {
	if rig.Simulates(t, TestAClusterThatLostItsLedgersIsNotFoundedAgain) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	c.Save(2)
	wipe(t, c.Nodes, "raft", "ledger")
	require.Contains(t, refused(t, "found", "--cluster", clusterFile(c)), `"wick recover"`)
}

func TestAnOperatorFoundsAClusterThatLacksAMachine(t *testing.T) {
	if rig.Simulates(t, TestAnOperatorFoundsAClusterThatLacksAMachine) {
		return
	}
	rig.Parallel(t)
	path, file := initCluster(t)
	for _, m := range file.Members[1:] {
		startNode(t, path, m.ID.String(), t.TempDir())
		rig.Await(t, "the node answers", func() bool { return readyz(t, m.URL) != "" })
	}
	wick(t, "found", "--cluster", path, "--without", "n1")
	require.NotContains(t, wick(t, "status", "--cluster", path), "serves no media", "a new cluster has no backup to wait for")
	startNode(t, path, "n1", t.TempDir())
	rig.Await(t, "the late node is ready", func() bool { return readyz(t, file.Members[0].URL) == "ready\n" })
}

// Wiping two machines and running "wick up" from the wrong directory on them look the same.
func TestTwoEmptyMachinesFoundNoSecondHistory(t *testing.T) {
	if rig.Simulates(t, TestTwoEmptyMachinesFoundNoSecondHistory) {
		return
	}
	rig.Parallel(t)
	path, file := initCluster(t)
	up := func(m *machine, i int) *machine {
		m.start("up", "--cluster", path, "--host", file.Members[i].Host)
		return m
	}
	machines := []*machine{up(newMachine(t), 0), up(newMachine(t), 1), up(newMachine(t), 2)}
	wick(t, "found", "--cluster", path)
	for _, m := range machines {
		m.await()
	}
	client := api.New(file.Members[2].URL, machines[2].await().Token)
	_, err := client.Import(t.Context(), api.Catalog{CSV: []byte(rig.Titles(7, 12))}, nil)
	require.NoError(t, err)
	for _, m := range machines {
		require.NoError(t, m.stop(syscall.SIGTERM))
	}

	empty := []*machine{up(newMachine(t), 0), up(newMachine(t), 1)}
	time.Sleep(longEnough)
	require.Contains(t, readyz(t, file.Members[0].URL), "knows no cluster")
	up(machines[2], 2)
	time.Sleep(longEnough)
	require.Contains(t, refused(t, "found", "--cluster", path), "founded already")
	require.Contains(t, refused(t, "recover", "--cluster", path), "n3     7 titles")

	// Back in the right directory, nothing is lost.
	require.NoError(t, empty[0].stop(syscall.SIGTERM))
	up(machines[0], 0).await()
	cluster, err := api.New(file.Members[1].URL, empty[1].await().Token).Cluster(t.Context())
	require.NoError(t, err)
	require.Equal(t, 7, cluster.Titles)
}

func TestANodeThatWasLeftOutKeepsItsLedgerAndServesNothing(t *testing.T) {
	if rig.Simulates(t, TestANodeThatWasLeftOutKeepsItsLedgerAndServesNothing) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	saved, leftOut := c.Save(2), c.Nodes[2]
	key := c.NewTitle()
	leftOut.Segment(key).Whole(t)
	leftOut.Kill()
	wipe(t, c.Nodes[:2], "")
	wick(t, "recover", "--accept-loss", "--no-backup", "--without", leftOut.ID, "--cluster", clusterFile(c))
	for i := range 30 { // so that the new log is the longer
		_, err := c.Nodes[0].API.Import(t.Context(), api.Catalog{CSV: fmt.Appendf(nil, "id,duration\nnew%d,8\n", i)}, nil)
		require.NoError(t, err)
	}

	for range 2 {
		leftOut.Start()
		rig.Await(t, "the node sees the split", func() bool { return strings.Contains(readyz(t, leftOut.URL), "another history") })
		rig.Await(t, "status names the split", func() bool { return strings.Contains(c.Wick("status"), "these nodes another: n3") })
		require.Contains(t, wick(t, "status", "--server", leftOut.URL, "--cluster", clusterFile(c)), "The cluster is split")
		require.Equal(t, http.StatusServiceUnavailable, leftOut.Get(rig.Path(key)).Status)
		require.Greater(t, leftOut.Metric("wick_cluster_titles"), float64(200+len(saved)-1))
		require.EqualValues(t, 30, c.Nodes[0].Metric("wick_cluster_titles"))
		leftOut.Kill()
	}
	wipe(t, []*rig.Node{leftOut}, "")
	c.Coordinator()
	rig.Await(t, "the split is over", func() bool { return !strings.Contains(c.Wick("status"), "split") })
}

func TestTheDemoNeverJoinsARecoveredCatalogue(t *testing.T) {
	if rig.Simulates(t, TestTheDemoNeverJoinsARecoveredCatalogue) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	c.Save(2)
	c.Stop()
	for _, n := range c.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "raft")))
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "ledger")))
	}
	m := &machine{t: t, data: c.Dir}
	m.start("up")
	for _, n := range c.Nodes {
		rig.Await(t, n.ID+" answers", func() bool { return readyz(t, n.URL) != "" })
	}
	wick(t, "recover", "--accept-loss", "--cluster", clusterFile(c))
	m.await()
	require.Zero(t, c.Nodes[0].Metric("wick_cluster_titles"))
}

// twinOf gives the arguments of a second process for a node, on a copy of its folder and other ports.
func twinOf(t *testing.T, n *rig.Node) []string {
	data, port := filepath.Join(t.TempDir(), n.ID), rig.Ports(t)
	n.Pause()
	rig.Run(t, "cp", "-a", n.Data, data)
	n.Resume()
	return append(slices.Clone(n.Argv[1:]), "--data", data,
		"--listen", fmt.Sprint("127.0.0.1:", port), "--peer-listen", fmt.Sprint("127.0.0.1:", port+1))
}

func TestASecondProcessForANodeIsRefused(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	args := twinOf(t, c.Nodes[2])
	before, err := c.Nodes[2].API.Process(t.Context())
	require.NoError(t, err)
	require.Contains(t, refused(t, args...), "another process runs as this node")
	c.Save(4).ServedBy(c.Nodes...)
	after, err := c.Nodes[2].API.Process(t.Context())
	require.NoError(t, err)
	require.True(t, after.Ready && after.Started.Equal(before.Started), "the real node noticed nothing")
}

func TestANodeTakesItsIDBackFromATwinThatRanWhileItWasFrozen(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	coordinator, _ := c.Coordinator()
	frozen := c.Except(coordinator)[0]
	args := twinOf(t, frozen)
	frozen.Pause()
	var out strings.Builder
	twin := rig.Command(rig.Binary(t), args...)
	twin.Stderr = &out
	require.NoError(t, twin.Start())
	rig.Await(t, "the twin is ready", func() bool { return readyz(t, "http://"+args[len(args)-3]) == "ready\n" })
	saved := rig.Saved{}
	for _, key := range c.NewTitles(8) {
		saved[key] = coordinator.Segment(key).Whole(t)
	}

	frozen.Resume()
	require.Error(t, twin.Wait())
	require.Contains(t, out.String(), "another process runs as this node")
	saved.AwaitRepair(coordinator)
	c.Coordinator()
	saved.ServedBy(frozen)
}

func TestAClusterFileFoundsUnaskedOnlyForADay(t *testing.T) {
	if rig.Simulates(t, TestAClusterFileFoundsUnaskedOnlyForADay) {
		return
	}
	rig.Parallel(t)
	path, file := initCluster(t)
	require.WithinDuration(t, time.Now(), file.Created, time.Minute)
	file.Created = file.Created.Add(-25 * time.Hour)
	require.NoError(t, file.Save(path))
	for _, m := range file.Members {
		startNode(t, path, m.ID.String(), t.TempDir())
	}
	require.Regexp(t, `"wick recover --cluster .*--old-file`, refused(t, "found", "--cluster", path))
	require.Contains(t, readyz(t, file.Members[0].URL), "knows no cluster")
	require.Contains(t, wick(t, "found", "--cluster", path, "--old-file"), "founded, with 3 nodes")
	require.Contains(t, refused(t, "found", "--cluster", path, "--old-file"), "founded already")
}

// All of this happens within a day of the founding.
func TestWipedFoundersOfAGrownClusterAreNotFoundedAgain(t *testing.T) {
	if rig.Simulates(t, TestWipedFoundersOfAGrownClusterAreNotFoundedAgain) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	old := filepath.Join(t.TempDir(), local.ClusterFileName)
	rig.Run(t, "cp", clusterFile(c), old)
	wick(t, "join", "--remote", "--host", "127.0.0.9", "--port", fmt.Sprint(rig.Ports(t)), "--cluster", clusterFile(c))
	rig.Run(t, "cp", old, clusterFile(c))
	wipe(t, c.Nodes, "")
	err := rig.Command(rig.Binary(t), "found", "--cluster", old).Run()
	known.Limit(t, "An error is expected", func(t require.TestingT) { require.Error(t, err) })
}
