//go:build linux

package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/test/rig"
)

func TestADeletionWaitsForNoMemberThatHasNeverRun(t *testing.T) {
	if rig.Simulates(t, TestADeletionWaitsForNoMemberThatHasNeverRun) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	key := c.NewTitle()
	c.Nodes[0].Segment(key).Whole(t)
	join, _ := c.Join()
	c.Operate(join...)
	c.Wick("catalog", "delete", string(key.Title), "--yes")
	for _, n := range c.Nodes {
		rig.Await(t, n.ID+" has erased its copies", func() bool { return len(n.Copies()) == 0 })
	}
	time.Sleep(time.Minute)
	status := c.Wick("status")
	known.Bug(t, "copies may be left on n4", func(t require.TestingT) { require.NotContains(t, status, "copies may be left") })
}
