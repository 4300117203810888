//go:build linux

package workers_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/rig"
)

func TestAWorkerOfVersion5WorksOnThroughARotationOfTheSecret(t *testing.T) {
	old := rig.Release(t, member.Version5)
	c := rig.Up(t, rig.Options{})
	worker := c.StartWorkerOf(old, c.WorkerToken("evening"), c.Nodes[0], "--slots", "1")
	c.Nodes[0].AwaitWorkers(1)
	rig.Run(t, rig.Binary(t), "secret", "rotate", "--cluster", filepath.Join(c.Dir, local.ClusterFileName))

	rig.Kill(c.Nodes...) // so that the status counts only a worker that has come back
	for _, n := range c.Nodes {
		n.Start()
	}
	coordinator, _ := c.Coordinator()
	distrusts := func() bool { return strings.Contains(worker.Log(), "unknown authority") }
	rig.Await(t, "the worker meets a member", func() bool { return distrusts() || coordinator.Status().Workers == 1 })
	known.Bug(t, "trusts only the old secret", func(t require.TestingT) { require.False(t, distrusts(), "it trusts only the old secret") })
}
