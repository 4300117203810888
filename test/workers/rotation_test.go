//go:build linux

package workers_test

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/rig"
)

func TestAWorkerWorksOnThroughARotationOfTheSecret(t *testing.T) {
	need.FullRun(t, "it takes over five seconds of a core")
	if rig.Simulates(t, TestAWorkerWorksOnThroughARotationOfTheSecret) {
		return
	}
	c := rig.Up(t, rig.Options{BytesScale: 0.005, Flags: []string{"--prewarm", "on"}})
	worker := startWorkers(c, c.Nodes[0], 1)[0]
	c.RotateSecret()

	// The members no longer trust the old authority, so only a new certificate gets the worker back in.
	rig.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		n.Start()
	}
	coordinator, _ := c.Coordinator()
	rig.Await(t, "the worker encodes", func() bool { return coordinator.SeesWorker(worker).Busy.Prewarm > 0 })
	assert.NotContains(t, worker.Log(), "joining again")
}

const (
	isBack = "following a new coordinator"
	isLost = "wick: " // begins the error with which it exits
)

// sleepThroughARotation has a worker miss a rotation and whatever follows it. Said searches its log from then on.
func sleepThroughARotation(t *testing.T, c *rig.Cluster, then func()) (said func(string) bool) {
	worker := startWorkers(c, c.Nodes[0], 1)[0]
	worker.Send(syscall.SIGSTOP)
	rig.Kill(c.Nodes...) // so that no news waits in its sockets
	for _, n := range c.Nodes {
		n.Start()
	}
	for _, n := range c.Nodes {
		rig.Await(t, "every node is up", func() bool { return n.Ready() && n.Status().NodesUp == len(c.Nodes) })
	}
	c.RotateSecret()
	then()

	before := len(worker.Log())
	worker.Send(syscall.SIGCONT)
	return func(text string) bool { return strings.Contains(worker.Log()[before:], text) }
}

func TestAWorkerThatSleptThroughARotationWorksOn(t *testing.T) {
	said := sleepThroughARotation(t, rig.Up(t, rig.Options{}), func() {})
	rig.Await(t, "the worker meets a member", func() bool { return said(isBack) || said(isLost) })
	require.False(t, said(isLost))
}

func TestAWorkerThatSleptThroughARotationWaitsForARecovery(t *testing.T) {
	c := rig.Up(t, rig.Options{})
	said := sleepThroughARotation(t, c, func() {
		rig.Kill(c.Nodes...)
		for _, n := range c.Nodes {
			rig.Run(t, "rm", "-r", filepath.Join(n.Data, "raft"), filepath.Join(n.Data, "ledger"))
			n.Start()
		}
	})
	const pastItsPatience = 25 * time.Second
	require.Never(t, func() bool { return said(isLost) }, pastItsPatience, time.Second)
	rig.Run(t, rig.Binary(t), "recover", "--accept-loss", "--no-backup", "--cluster", filepath.Join(c.Dir, local.ClusterFileName))
	rig.Await(t, "the worker meets a member", func() bool { return said(`"joined"`) || said(isBack) || said(isLost) })
	require.False(t, said(isLost))
}
