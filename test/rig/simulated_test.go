//go:build linux

package rig

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) { Main(m) }

func TestASimulatedClusterOutlivesAPowerCutAndAPartition(t *testing.T) {
	if Simulates(t, TestASimulatedClusterOutlivesAPowerCutAndAPartition) {
		return
	}
	c := Up(t, Options{BytesScale: 0.02})
	saved := c.Save(4)
	c.CutPower(c.Nodes...)
	for _, n := range c.Nodes {
		require.Error(t, n.Get("/readyz").Err)
		n.Start()
	}
	old, epoch := c.Coordinator()
	saved.ServedBy(c.Nodes...)

	viewers := c.Watch()
	c.SetLinks([]*Node{old}, c.Except(old), Link{Dropped: true})
	_, later := c.Coordinator(c.Except(old)...)
	require.Greater(t, later, epoch)
	time.Sleep(5 * time.Second)
	c.Heal()
	c.Coordinator()
	viewers.Judge()
}
