//go:build linux

package lifecycle

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

// giveN4Again removes n4, loses every record of it but a backup, and gives its id to another machine. The backup
// then comes back. It gives the new n4's URL, and the arguments of its join.
func giveN4Again(t *testing.T, c *rig.Cluster) (url string, args []string) {
	c.Wick("remove", "n4")
	backup := filepath.Join(t.TempDir(), "ledger.backup")
	c.Operate("ledger", "backup", backup)
	file, err := clusterfile.Load(clusterFile(c))
	require.NoError(t, err)
	file.Members = file.Members[:3]
	require.NoError(t, file.Save(clusterFile(c)))
	wipe(t, c.Nodes[:3], "")
	c.Operate("recover", "--accept-loss", "--no-backup")

	later, args := join(t, c, 1)
	node := later.await().Nodes[0]
	require.Equal(t, "n4", node.ID)
	c.Operate("ledger", "restore", backup)
	return node.URL, args
}

func statusOf(t *testing.T, url string) int { return rig.Get(t.Context(), url).Status }

func TestARemovalEndsTheRemovedMachinesKeyAndSparesTheNextWithItsID(t *testing.T) {
	if rig.Simulates(t, TestARemovalEndsTheRemovedMachinesKeyAndSparesTheNextWithItsID) {
		return
	}
	c := rig.Up(t, rig.Options{BytesScale: rig.PackScale})
	earlier, args := join(t, c, 1)
	earlier.await()
	removed, err := clusterfile.Load(clusterfile.MachinePath(args[2], "newcomer"))
	require.NoError(t, err)
	require.NoError(t, callAsN4(t, removed, 1))

	url, _ := giveN4Again(t, c)
	require.Equal(t, []string{"n1", "n2", "n3", "n4"}, members(t, c.Nodes[0].API))
	require.Equal(t, http.StatusOK, statusOf(t, url+"/titles/t00001/360p/index.m3u8"))
	for _, m := range removed.Members[:3] {
		require.Error(t, callAsN4(t, removed, m.ID))
	}
}

func TestAMemberThatMayHaveBeenRemovedServesNothingUntilItIsKept(t *testing.T) {
	if rig.Simulates(t, TestAMemberThatMayHaveBeenRemovedServesNothingUntilItIsKept) {
		return
	}
	c := rig.Up(t, rig.Options{Nodes: 4, BytesScale: rig.PackScale}) // a founder has no name
	url, args := giveN4Again(t, c)
	playlist := url + "/titles/t00001/360p/index.m3u8"
	rig.Await(t, "n4 is unready", func() bool { return statusOf(t, url+"/readyz") == http.StatusServiceUnavailable })
	require.Equal(t, http.StatusServiceUnavailable, statusOf(t, playlist))
	require.Contains(t, c.Operate("status"), `Run "wick remove n4", or keep it by repeating its "wick join --remote --host newcomer"`)

	require.Contains(t, wick(t, append(args, "--remote")...), "n4 is a member")
	rig.Await(t, "n4 serves", func() bool { return statusOf(t, playlist) == http.StatusOK })
	require.NotContains(t, c.Operate("status"), "wick remove")
}
