//go:build linux

package lifecycle

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

// Each case removes n4, and then loses the ledgers that know of it. The operator's file still lists n4.
func TestARemovedMachineStaysOutThroughAnyRecovery(t *testing.T) {
	removeN4 := func(c *rig.Cluster) {
		c.Wick("remove", "n4")
		c.Nodes[3].Kill()
	}
	for name, loseTheRecord := range map[string]func(*testing.T, *rig.Cluster){
		"only the disks remember": func(t *testing.T, c *rig.Cluster) {
			left := c.Nodes[:3]
			goBack := snapshotLedgers(t, left)
			rig.Await(t, "every node is up", func() bool { return left[0].Status().NodesUp == len(c.Nodes) })
			removeN4(c)
			goBack()
		},
		"only the backup remembers": func(t *testing.T, c *rig.Cluster) {
			removeN4(c)
			backup := filepath.Join(t.TempDir(), "ledger.backup")
			wick(t, "ledger", "backup", backup, "--cluster", clusterFile(c))
			wipe(t, c.Nodes[:3], "")
			wick(t, "recover", "--accept-loss", "--without", "n4", "--cluster", clusterFile(c))
			wick(t, "ledger", "restore", backup, "--cluster", clusterFile(c))
		},
		"only the operator remembers": func(t *testing.T, c *rig.Cluster) {
			removeN4(c)
			wipe(t, c.Nodes[:3], "")
			wick(t, "recover", "--accept-loss", "--members", "n1,n2,n3", "--cluster", clusterFile(c))
		},
	} {
		t.Run(name, rig.Simulated(func(t *testing.T) {
			rig.Parallel(t)
			c := rig.Up(t, rig.Options{Nodes: 4})
			file, err := clusterfile.Load(clusterFile(c))
			require.NoError(t, err)
			kept := file.ForMachine(file.Members[3].Host)

			loseTheRecord(t, c)

			for _, m := range file.Members[:3] {
				rig.Await(t, m.ID.String()+" refuses the removed node's key", func() bool {
					refusal, answered := errors.AsType[*peer.RemoteError](callAsN4(t, kept, m.ID))
					return answered && refusal.Status == http.StatusForbidden
				})
			}
			rig.Await(t, "the others are ready", func() bool {
				return !slices.ContainsFunc(c.Nodes[:3], func(n *rig.Node) bool { return !n.Ready() })
			})
			joined := wick(t, "join", "--remote", "--host", "127.0.0.9", "--port", fmt.Sprint(rig.Ports(t)), "--cluster", clusterFile(c))
			require.Contains(t, joined, "n5 is a member", "the removed node's id is not given out again")
		}))
	}
}

// snapshotLedgers copies all but the segments' disk of each node. The function that it gives takes the nodes back to that.
func snapshotLedgers(t *testing.T, nodes []*rig.Node) (goBack func()) {
	snapshots := t.TempDir()
	rig.Kill(nodes...)
	for _, n := range nodes {
		require.NoError(t, os.CopyFS(filepath.Join(snapshots, n.ID), os.DirFS(n.Data)))
		n.Start()
	}
	return func() {
		rig.Kill(nodes...)
		for _, n := range nodes {
			old := filepath.Join(snapshots, n.ID)
			require.NoError(t, os.RemoveAll(filepath.Join(old, "segments")))
			require.NoError(t, os.CopyFS(filepath.Join(old, "segments"), os.DirFS(filepath.Join(n.Data, "segments"))))
			require.NoError(t, os.RemoveAll(n.Data))
			require.NoError(t, os.CopyFS(n.Data, os.DirFS(old)))
			n.Start()
		}
	}
}
