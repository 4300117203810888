//go:build linux

package rig

import (
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/node/local"
)

// Operate runs a command with the cluster file, which must succeed, and gives its output. Such a command
// calls the peer ports, so the network of Unbundle is told to let it through. Calls must not overlap.
func (c *Cluster) Operate(args ...string) string {
	c.t.Helper()
	var out strings.Builder
	cmd := Command(c.up.Binary, append(args, "--cluster", filepath.Join(c.Dir, local.ClusterFileName))...)
	cmd.Stdout, cmd.Stderr = &out, &out
	require.NoError(c.t, cmd.Start())
	if c.network != nil {
		c.network.operator.Store(int64(cmd.Process.Pid))
	}
	require.NoError(c.t, cmd.Wait(), "wick %q:\n%s", args, &out)
	return out.String()
}
