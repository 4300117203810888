//go:build linux

package lifecycle

import (
	"strings"
	"testing"

	"github.com/wick-cluster/wick/test/rig"
)

func TestEveryNodeSaysWhyAMajorityWithAnEmptyFolderWaits(t *testing.T) {
	if rig.Simulates(t, TestEveryNodeSaysWhyAMajorityWithAnEmptyFolderWaits) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	kept, wiped := c.Nodes[0], c.Nodes[1]
	for _, n := range c.Nodes {
		n.Kill()
	}
	wiped.Wipe()
	kept.Start()
	wiped.Start()
	for _, n := range []*rig.Node{kept, wiped} {
		rig.Await(t, n.ID+" names the empty node and both ways on", func() bool {
			status, _ := rig.Command(rig.Binary(t), "status", "--cluster", clusterFile(c), "--server", n.URL).CombinedOutput()
			return strings.Contains(string(status), `catch up: n2. Start n3, which may have later changes, or run "wick recover"`)
		})
	}
	c.Nodes[2].Start()
	c.Coordinator()
}
