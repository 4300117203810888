//go:build linux

package lifecycle

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/node/dirlock"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/harness"
	"github.com/wick-cluster/wick/test/rig"
)

// join adds a machine of so many nodes, with its own copy of the cluster file.
func join(t *testing.T, c *rig.Cluster, nodes int, flags ...string) (*machine, []string) {
	text, err := os.ReadFile(clusterFile(c))
	require.NoError(t, err)
	args := append([]string{
		"join", "--cluster", c.WriteFile("copy.cluster", string(text)), "--host", "newcomer", "--address", "127.0.0.1",
		"--nodes", fmt.Sprint(nodes), "--port", fmt.Sprint(rig.Ports(t)),
	}, flags...)
	m := newMachine(t)
	m.start(args...)
	return m, args
}

func TestJoinMoreNodesThanThereWere(t *testing.T) {
	if rig.Simulates(t, TestJoinMoreNodesThanThereWere) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	saved := c.Save(4)
	viewers := c.Watch()

	m, args := join(t, c, 4)
	newcomers := m.await().Nodes
	everyone := []string{"n1", "n2", "n3", "n4", "n5", "n6", "n7"}
	require.Equal(t, everyone, members(t, c.Nodes[0].API))
	for key, digest := range saved {
		require.Equal(t, digest, rig.Get(t.Context(), newcomers[3].URL+rig.Path(key)).Whole(t))
	}
	rig.Await(t, "a newcomer holds copies", func() bool {
		return c.Nodes[0].Sees(&rig.Node{Node: &harness.Node{Node: newcomers[0]}}).Copies > 0
	})
	requireNoFailedPlayback(t, viewers.Judge())

	require.NoError(t, m.stop(syscall.SIGTERM))
	m.start(args...)
	require.Equal(t, "n4", m.await().Nodes[0].ID, "joining again starts the same nodes")
	require.Equal(t, everyone, members(t, c.Nodes[0].API))
}

func TestJoinEndsOnceItsNodesAreRemoved(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	m, _ := join(t, c, 1)
	c.Wick("remove", m.await().Nodes[0].ID)
	rig.Await(t, "the command has ended", func() bool { return dirlock.Holder(m.data) == 0 })
	require.NoError(t, m.stop(0))
}

func TestJoinAddsNoMemberThatItsFileCanNotList(t *testing.T) {
	if rig.Simulates(t, TestJoinAddsNoMemberThatItsFileCanNotList) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	file, err := os.Open(clusterFile(c))
	require.NoError(t, err)
	defer file.Close()
	// Not even root can replace a file there.
	readOnly := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())
	out := refused(t, "join", "--cluster", readOnly, "--host", "127.0.0.1", "--port", fmt.Sprint(rig.Ports(t)), "--data", t.TempDir())
	require.Equal(t, []string{"n1", "n2", "n3"}, members(t, c.Nodes[0].API))
	require.Contains(t, out, "nothing was changed")
}

func TestRemoveTheCoordinator(t *testing.T) {
	need.FullRun(t, "it takes over five seconds of a core")
	if rig.Simulates(t, TestRemoveTheCoordinator) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 4})
	saved := c.Save(16)
	viewers := c.Watch()
	leaving, _ := c.Coordinator()
	rest := c.Except(leaving)

	c.Wick("drain", leaving.ID)
	require.Zero(t, rest[0].Sees(leaving).Copies)
	require.Contains(t, c.Wick("status"), leaving.ID+": draining")
	c.Wick("drain", "--cancel", leaving.ID)
	rig.Await(t, "the node holds copies again", func() bool { return rest[0].Sees(leaving).Copies > 0 })

	remove := rig.Command(rig.Binary(t), "remove", leaving.ID, "--server", leaving.URL, "--token", c.Token)
	remove.Stderr = t.Output()
	require.NoError(t, remove.Start())
	rig.Await(t, "the node warns its viewers", func() bool {
		return strings.Contains(string(leaving.Get("/readyz").Body), "being removed")
	})
	require.NoError(t, remove.Wait())
	rig.Await(t, "the removed node stops", func() bool { return !leaving.Running() })
	require.NoError(t, os.RemoveAll(leaving.Data))
	for key := range saved {
		require.Equal(t, 2, rest[0].GoodCopies(key), "%s", key)
	}
	requireNoFailedPlayback(t, viewers.Judge())
	require.Zero(t, c.Metric("wick_segments_rebuilt_total", rest...), "copies moved; none was encoded again")

	c.Stop()
	c.Start()
	require.Len(t, c.Nodes, 3, "wick up leaves the removed node down")
	saved.ServedBy(c.Nodes...)
	c.Wick("remove", c.Nodes[2].ID)
	require.Contains(t, refused(t, "remove", c.Nodes[1].ID, "--cluster", clusterFile(c)), "join another first")
}

func TestRemoveADeadNodeMovesItsCopiesFirst(t *testing.T) {
	if rig.Simulates(t, TestRemoveADeadNodeMovesItsCopiesFirst) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Flags: []string{"--repair-grace", "1h"}})
	saved := c.Save(12)
	viewers := c.Watch()
	c.Nodes[2].Kill()
	c.Wick("remove", "n3")
	require.Equal(t, []string{"n1", "n2"}, members(t, c.Nodes[0].API))
	for key := range saved {
		require.ElementsMatch(t, []string{"n1", "n2"}, c.Nodes[0].Record(key).Holders)
	}
	requireNoFailedPlayback(t, viewers.Judge())
}

func TestReplaceADeadNode(t *testing.T) {
	if rig.Simulates(t, TestReplaceADeadNode) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	saved := c.Save(12)
	viewers := c.Watch()
	dead, witness := c.Nodes[2], c.Nodes[0]
	require.Contains(t, refused(t, "remove", "--force", dead.ID, "--cluster", clusterFile(c)), "is up")
	dead.Kill()
	require.NoError(t, os.RemoveAll(dead.Data))
	rig.Await(t, "the node is seen to be down", func() bool { return witness.Status().NodesUp == 2 })

	m, _ := join(t, c, 1, "--replace", dead.ID)
	m.await()
	require.Equal(t, []string{"n1", "n2", "n4"}, members(t, witness.API))
	awaitHolders(t, saved, witness, dead.ID)
	requireNoFailedPlayback(t, viewers.Judge())

	// The newcomer votes: with it, the cluster survives the loss of another node.
	c.Nodes[1].Kill()
	witness.Segment(c.NewTitle()).Whole(t)
	saved.ServedBy(witness)
}

func TestFormAcrossMachinesAndReplaceOne(t *testing.T) {
	rig.Parallel(t)
	file := filepath.Join(t.TempDir(), local.ClusterFileName)
	hosts := []string{"127.0.0.2", "127.0.0.3", "127.0.0.4"}
	initArgs := append([]string{
		"init", "--cluster", file, "--nodes-per-host", "2", "--port", fmt.Sprint(rig.Ports(t)), "--burn", "0.002", "--bytes-scale", "0.005",
	}, hosts...)
	wick(t, initArgs...)
	require.Contains(t, refused(t, initArgs...), "exists")
	var machines []*machine
	for _, host := range hosts {
		machines = append(machines, newMachine(t))
		machines[len(machines)-1].start("up", "--cluster", file, "--host", host)
	}
	wick(t, "found", "--cluster", file)
	first, last := machines[0].await(), machines[2].await()
	client := api.New(first.Nodes[0].URL, first.Token)
	_, err := client.Import(t.Context(), api.Catalog{CSV: []byte(rig.Titles(1, 12))}, nil)
	require.NoError(t, err)
	wick(t, "warm", "t00001", "--wait", "--cluster", file)

	wick(t, "restart", "n6", "--cluster", file) // it must stay tied to its parent
	require.Error(t, machines[2].stop(syscall.SIGKILL))
	rig.Await(t, "the machine's nodes die with it", func() bool {
		status, err := client.Status(t.Context())
		return err == nil && status.NodesUp == 4
	})
	replacement := newMachine(t)
	replacement.start("up", "--cluster", file, "--host", hosts[2])
	require.Equal(t, last.Nodes[1].URL, replacement.await().Nodes[1].URL)
	for _, rendition := range media.Ladder {
		record, err := client.Segment(t.Context(), "t00001", rendition.String(), 2)
		require.NoError(t, err)
		reply := rig.Get(t.Context(), last.Nodes[1].URL+rig.Path(media.Key{Title: "t00001", Rendition: rendition, Index: 2}))
		require.Equal(t, record.SHA256, reply.Whole(t))
	}
}

func TestANodeThatSawItsRemovalMakesNoMajorityWithAnOldFolder(t *testing.T) {
	if rig.Simulates(t, TestANodeThatSawItsRemovalMakesNoMajorityWithAnOldFolder) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	c.Unbundle(nil)
	old, removed := c.Nodes[0], c.Nodes[2]
	rollBack := old.Backup()
	c.Wick("remove", removed.ID)
	rig.Await(t, "it has stopped", func() bool { return !removed.Running() })
	c.Wick("catalog", "withdraw", "t00001")
	rig.Kill(c.Except(removed)...)
	rollBack()
	old.Start()
	removed.Start()
	time.Sleep(longEnough)
	require.False(t, removed.Running())
	require.Equal(t, http.StatusServiceUnavailable, old.Get("/titles/t00001/master.m3u8").Status)
}

func TestANodeThatWasRemovedBehindACutStopsAtOnce(t *testing.T) {
	if rig.Simulates(t, TestANodeThatWasRemovedBehindACutStopsAtOnce) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 4})
	c.Unbundle(nil)
	out := c.Nodes[3]
	c.CutOff(out)
	c.Coordinator(c.Except(out)...)
	time.Sleep(rig.ColdLimit) // by when the coordinator sends it no entries that the cut could hold up
	rig.Await(t, "it is removed", func() bool { return c.Nodes[0].API.RemoveNode(t.Context(), out.ID, true) == nil })
	c.Heal()
	rig.Await(t, "it has stopped", func() bool {
		require.NotContains(t, string(out.Get("/readyz").Body), "stopping", "it serves on from its old ledger")
		return !out.Running()
	})
}
