//go:build linux

package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestBothHoldersAreLostWhileTheDisksAreTight(t *testing.T) {
	if rig.Simulates(t, TestBothHoldersAreLostWhileTheDisksAreTight) {
		return
	}
	l := newLibrary(t, 5)
	l.Unbundle(func() {
		for _, n := range l.Nodes {
			n.Argv = append(n.Argv, "--prewarm-floor=2000000000")
		}
	})
	lost := l.holders(opening)
	rig.Await(t, "the disks are tight", func() bool { return l.Nodes[0].Sees(l.Except(lost...)[0]).DiskTight })
	rig.Kill(lost...)
	l.awaitRepair(l.Except(lost...)...)
}

// Only the copies' disk hangs, so that the node goes on voting and reporting.
func TestAHungDisksCopiesAreReplaced(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"after the grace", "by a drain"} {
		t.Run(how, func(t *testing.T) {
			l := newLibrary(t, 4)
			hung := l.holders(opening)[0]
			rest := l.Except(hung)
			for _, n := range l.Nodes {
				if how == "by a drain" {
					n.Argv = append(n.Argv, "--repair-grace=1h")
				}
			}
			disk := l.MountDiskOfCopies(hung)
			audience := l.Watch()
			disk.Freeze()
			defer disk.Thaw()
			rig.Await(t, "its copies no longer count", func() bool { return rest[0].Status().UnderReplicated > 0 || rest[0].Sees(hung).Copies == 0 })
			if how == "by a drain" {
				l.Wick("drain", hung.ID)
			}
			l.awaitRepair(rest...)
			state := rest[0].Sees(hung)
			require.True(t, state.Up)
			require.Contains(t, state.Fault, "stalled")
			audience.Judge()
		})
	}
}
