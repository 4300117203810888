//go:build linux

package lifecycle

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

// wipe kills nodes, deletes the given part of their folders ("" for all), and starts them again.
func wipe(t *testing.T, nodes []*rig.Node, parts ...string) {
	rig.Kill(nodes...)
	for _, n := range nodes {
		for _, part := range parts {
			require.NoError(t, os.RemoveAll(filepath.Join(n.Data, part)))
		}
		n.Start()
	}
	awaitAnswer(t, nodes...)
}

func TestRecoverFromAWipedMajority(t *testing.T) {
	if rig.Simulates(t, TestRecoverFromAWipedMajority) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5})
	saved := c.Save(10)
	recoverArgs := []string{"recover", "--cluster", clusterFile(c)}
	require.Contains(t, refused(t, append(recoverArgs, "--accept-loss")...), "needs no recovery")
	_, epoch := c.Coordinator()

	lost, survivors := c.Nodes[:3], c.Nodes[3:]
	wipe(t, lost, "")
	rig.Await(t, "the survivors notice", func() bool { return survivors[0].Unready() && survivors[1].Unready() })
	require.Contains(t, wick(t, "status", "--cluster", clusterFile(c)), "No coordinator")
	require.Contains(t, refused(t, recoverArgs...), "nothing was changed")
	err := lost[0].API.AcceptLoss(t.Context(), nil, false)
	require.True(t, api.HasStatus(err, http.StatusForbidden), "the admin token is not enough: %v", err)
	survivors[1].Kill()
	require.Contains(t, refused(t, append(recoverArgs, "--accept-loss")...), "n5 may have the best ledger")
	survivors[1].Start()
	rig.Await(t, "n5 answers", func() bool { return survivors[1].Get("/readyz").Err == nil })

	t.Log(wick(t, append(recoverArgs, "--accept-loss", "--no-backup")...))
	_, later := c.Coordinator()
	require.Greater(t, later, epoch)
	viewers := c.Watch()
	saved.ServedBy(c.Nodes...)
	saved.AwaitRepair(lost[0])
	requireNoFailedPlayback(t, viewers.Judge())
}

func TestRecoverKnowsTheMembersBetterThanTheClusterFile(t *testing.T) {
	if rig.Simulates(t, TestRecoverKnowsTheMembersBetterThanTheClusterFile) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 4})
	c.ShortenLease()
	saved, removed := c.Save(4), c.Nodes[3]
	c.Wick("remove", removed.ID)
	rig.Await(t, "the removed node stops", func() bool { return !removed.Running() })
	wipe(t, c.Nodes[:2], "")
	rig.Await(t, "the survivor notices", c.Nodes[2].Unready)
	require.Contains(t, refused(t, "recover", "--cluster", clusterFile(c)), "go on from the ledger of n3")

	removed.Wipe()
	removed.Start()
	rig.Await(t, "the removed node answers, or has learnt of its removal again and stopped", func() bool {
		return removed.Get("/readyz").Err == nil || strings.Count(removed.Log(), "the node's folder can be deleted") > 1
	})
	require.NotContains(t, wick(t, "recover", "--accept-loss", "--no-backup", "--cluster", clusterFile(c)), removed.ID)
	saved.ServedBy(c.Nodes[:3]...)
}

// It needs real processes: on simulated time, a backup that holds up the ledger by computing would delay no viewer.
func TestBackUpAndRestoreUnderLoad(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	earlier := c.Save(6)
	viewers := c.Watch()
	file := filepath.Join(t.TempDir(), "ledger.backup")
	c.Wick("ledger", "backup", file)
	later := c.Save(6)
	require.Contains(t, c.Wick("ledger", "restore", file), "Restored 0 titles and 0 segments")
	earlier.ServedBy(c.Nodes...)
	for key, digest := range later {
		require.Equal(t, digest, c.Nodes[0].Record(key).SHA256, "a restore forgets nothing")
	}

	whole, err := os.ReadFile(file)
	require.NoError(t, err)
	cut := c.WriteFile("cut.backup", string(whole[:len(whole)-9]))
	require.Contains(t, refused(t, "ledger", "restore", cut, "--cluster", clusterFile(c)), "not a whole backup")
	requireNoFailedPlayback(t, viewers.Judge())

	other := rig.Up(t, rig.Options{Catalog: rig.Titles(1, 33)})
	require.Contains(t, refused(t, "ledger", "restore", file, "--cluster", clusterFile(other)), "t00001 has other media")
	require.EqualValues(t, 1, other.Nodes[0].Metric("wick_cluster_titles"))
}

func TestRestoreAfterEveryLedgerIsLost(t *testing.T) {
	for name, parts := range map[string][]string{"with the segments": {""}, "but not the segments": {"raft", "ledger"}} {
		t.Run(name, rig.Simulated(func(t *testing.T) {
			rig.Parallel(t)
			c := rig.Up(t, rig.Options{})
			saved := c.Save(8)
			file := filepath.Join(t.TempDir(), "ledger.backup")
			c.Wick("ledger", "backup", file)

			wipe(t, c.Nodes, parts...)
			require.Contains(t, refused(t, "ledger", "restore", file, "--cluster", clusterFile(c)), `run "wick recover --cluster FILE" first`)
			wick(t, "recover", "--accept-loss", "--cluster", clusterFile(c))
			require.Contains(t, c.Restore(file), "Restored 208 titles and ")
			for key, digest := range saved {
				require.Equal(t, digest, c.Nodes[1].Record(key).SHA256)
			}
			saved.AwaitRepair(c.Nodes[0]) // with no viewer to ask for them
			saved.ServedBy(c.Nodes...)
			require.Equal(t, parts[0] == "", c.Metric("wick_segments_rebuilt_total") > 0, "only lost segments are encoded again")
		}))
	}
}
