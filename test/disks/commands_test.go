//go:build linux

package disks_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

func TestANodeWithAHungDiskPassesOnARestoreAndRefusesARestart(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3})
	disks := c.MountDisks()
	coordinator, _ := c.Coordinator()
	hung := c.Except(coordinator)[0]
	path := filepath.Join(t.TempDir(), "backup")
	c.Wick("ledger", "backup", path)
	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := clusterfile.LoadOperators(filepath.Join(c.Dir, local.ClusterFileName))
	require.NoError(t, err)
	client := file.Client(hung.URL, hung.API.Token())
	client.Patience = time.Minute
	client.FailOver(func(context.Context, string) string { return coordinator.URL })

	// The restore begins before the node can know that its disk hangs.
	disks[hung].Freeze()
	defer disks[hung].Thaw()
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	_, err = client.Restore(ctx, bytes.NewReader(backup))
	assert.NoError(t, err)

	rig.Await(t, "the disk is known to hang", func() bool { return strings.Contains(coordinator.Sees(hung).Fault, "stalled") })
	assert.Error(t, hung.API.TakesCommands(t.Context()))
	_, err = hung.API.Restart(t.Context())
	assert.ErrorContains(t, err, "its disk is stalled")
}

func TestANodeWhoseDiskHasOnlyJustHungRefusesARestart(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3})
	disks := c.MountDisks()
	coordinator, _ := c.Coordinator()
	hung := c.Except(coordinator)[0]
	disks[hung].Freeze()
	defer disks[hung].Thaw()
	_, err := hung.API.Restart(t.Context())
	require.ErrorContains(t, err, "its disk is stalled")
}

func TestAHungLedgerDiskIsNoticedThoughTheSegmentsAreOnAnother(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 3})
	disks := c.MountDisks()
	elsewhere := c.Nodes[0].Data + ".segments"
	c.Restart(func() {
		for _, n := range c.Nodes {
			segments := filepath.Join(n.Data, "segments")
			rig.Run(t, "mv", segments, elsewhere+n.ID)
			require.NoError(t, os.Symlink(elsewhere+n.ID, segments))
		}
	})
	coordinator, _ := c.Coordinator()
	hung := c.Except(coordinator)[0]

	func() {
		disks[hung].Freeze()
		defer disks[hung].Thaw()
		_, err := hung.API.Restart(t.Context())
		require.ErrorContains(t, err, "its disk is stalled")
		rig.Await(t, "the disk is known to hang", func() bool { return strings.Contains(coordinator.Sees(hung).Fault, "stalled") })
		assert.Error(t, hung.API.TakesCommands(t.Context()))
	}()
	rig.Await(t, "the fault clears", func() bool { return coordinator.Sees(hung).Fault == "" })
}
