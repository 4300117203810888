//go:build linux

package workers_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/test/rig"
)

// Workers are upgraded last, and nothing makes an operator do that before a rotation.
func TestAWorkerOfTheLastReleaseWorksOnThroughARotationOfTheSecret(t *testing.T) {
	old := rig.Release(t, member.Previous)
	c := rig.Up(t, rig.Options{BytesScale: 0.005, Flags: []string{"--prewarm", "on"}})
	worker := c.StartWorkerOf(old, c.WorkerToken("evening"), c.Nodes[0], "--slots", "16")
	c.Nodes[0].AwaitWorkers(1)
	c.RotateSecret()

	rig.Kill(c.Nodes...) // so that only a new certificate gets the worker back in
	for _, n := range c.Nodes {
		n.Start()
	}
	coordinator, _ := c.Coordinator()
	rig.Await(t, "the worker encodes", func() bool { return coordinator.SeesWorker(worker).Busy.Prewarm > 0 })
	assert.NotContains(t, worker.Log(), "unknown authority")
}
