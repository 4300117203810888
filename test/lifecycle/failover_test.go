//go:build linux

package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestRecoveryGoesOnWithoutASurvivorThatIsCutOff(t *testing.T) {
	if rig.Simulates(t, TestRecoveryGoesOnWithoutASurvivorThatIsCutOff) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 5})
	c.Unbundle(func() {})
	cut := c.Nodes[4]
	c.CutOff(cut)
	c.Coordinator(c.Except(cut)...)
	saved := c.Save(2, c.Nodes[3])
	wipe(t, c.Nodes[:3], "")
	rig.Await(t, "the survivors notice", func() bool { return c.Nodes[3].Unready() && cut.Unready() })

	require.Contains(t, c.Operate("recover", "--accept-loss", "--no-backup"), "The cluster serves again.")
	require.True(t, cut.Unready())
	c.Heal()
	rig.Await(t, "the survivor joins", cut.Ready)
	saved.ServedBy(cut)
}
