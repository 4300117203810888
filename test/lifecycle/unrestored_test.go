//go:build linux

package lifecycle

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestANodeThatAwaitsItsBackupAsksForNoViewers(t *testing.T) {
	if rig.Simulates(t, TestANodeThatAwaitsItsBackupAsksForNoViewers) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	wipe(t, c.Nodes[:2], "")
	require.Contains(t, recoverAll(t, c), "serves no media")
	reply := c.Nodes[2].Get("/readyz")
	require.NoError(t, reply.Err)
	require.Equal(t, http.StatusServiceUnavailable, reply.Status)
	require.Contains(t, string(reply.Body), "restore")
	require.Contains(t, string(c.Nodes[2].Get("/metrics").Body), "wick_ready 0")

	wick(t, "recover", "--no-backup", "--cluster", clusterFile(c))
	rig.Await(t, "it asks for viewers", func() bool { return c.Nodes[2].Get("/readyz").Status == http.StatusOK })
}
