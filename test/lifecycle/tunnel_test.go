//go:build linux

package lifecycle

import (
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

// The command's cluster file has peer addresses at which nothing listens, as on a machine that reaches only a tunnel.
func TestNodesAreRestartedAndRemovedThroughOneNodesPorts(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 4})
	file, err := clusterfile.LoadOperators(clusterFile(c))
	require.NoError(t, err)
	for i, m := range file.Members {
		_, port, _ := net.SplitHostPort(m.PeerAddr)
		file.Members[i].PeerAddr = net.JoinHostPort("127.0.0.99", port)
	}
	path := filepath.Join(t.TempDir(), "wick.cluster")
	require.NoError(t, file.Save(path))
	tunnel := strings.Replace(c.Nodes[0].URL, "127.0.0.1", "localhost", 1)

	out := wick(t, "restart", "n1", "n2", "--cluster", path, "--server", tunnel)
	require.Equal(t, 2, strings.Count(out, "is back"))
	require.Contains(t, wick(t, "remove", "n1", "--cluster", path, "--server", tunnel), "Removed n1")
}
