//go:build linux

package workers_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/rig"
)

func TestAWorkerWorksOnThroughARotationOfTheSecret(t *testing.T) {
	c := rig.Up(t, rig.Options{BytesScale: 0.005, Flags: []string{"--prewarm", "on"}})
	worker := startWorkers(c, c.Nodes[0], 1)[0]
	rig.Run(t, rig.Binary(t), "secret", "rotate", "--cluster", filepath.Join(c.Dir, local.ClusterFileName))

	// The members no longer trust the old authority, so only a new certificate gets the worker back in.
	rig.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		n.Start()
	}
	coordinator, _ := c.Coordinator()
	rig.Await(t, "the worker encodes", func() bool { return coordinator.SeesWorker(worker).Busy.Prewarm > 0 })
	assert.NotContains(t, worker.Log(), "joining again")
}
