//go:build linux

package workers

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestNodesAndWorkersRunOnAfterSIGHUP(t *testing.T) {
	c := rig.Up(t, rig.Options{})
	first := c.Nodes[0]
	w := c.StartWorker(c.WorkerToken("evening"), first)
	first.AwaitWorkers(1)

	w.Send(syscall.SIGHUP)
	for _, n := range c.Nodes {
		require.NoError(t, syscall.Kill(n.ProcessID(), syscall.SIGHUP))
	}
	c.Save(4).ServedBy(c.Nodes...)
	c.StartWorker(c.WorkerToken("night"), first)
	first.AwaitWorkers(2)
}
