//go:build linux

package lifecycle

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestARestoreNamesTheMemberThatItRemoves(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 4})
	backup := filepath.Join(t.TempDir(), "backup")
	c.Wick("lease", "3s")
	c.Nodes[3].Kill()
	coordinator, _ := c.Coordinator(c.Nodes[:3]...)
	rig.Await(t, "n4 counts as down", func() bool { return coordinator.Status().NodesUp == 3 })
	c.Wick("remove", "n4", "--force")
	c.Wick("ledger", "backup", backup)
	wipe(t, c.Nodes, "")
	recoverAll(t, c)
	require.Contains(t, wick(t, "ledger", "restore", backup, "--cluster", clusterFile(c), "--server", c.Nodes[0].URL), "has removed n4")
}
