//go:build linux

package rig

// RotateSecret takes a cluster through a whole rotation, and gives what its last step printed. The nodes must run
// on the files that the command writes, as those of "wick up" do.
func (c *Cluster) RotateSecret(finishFlags ...string) string {
	c.t.Helper()
	c.Operate("secret", "rotate")
	c.Operate("restart")
	return c.Operate(append([]string{"secret", "rotate", "--finish"}, finishFlags...)...)
}
