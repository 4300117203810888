//go:build linux

package upgrade

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/test/rig"
)

func TestAnUpgradeOutlastsWipedFoldersAndADeadMember(t *testing.T) {
	rig.Parallel(t)
	l := newLibrary(t, member.Previous, rig.Options{Nodes: 4, BytesScale: 0.05, Catalog: rig.Titles(1, 4)})
	left, upgraded := l.upgradeAllButOne(true)
	programs := map[*rig.Node]string{left: rig.Release(t, member.Previous), upgraded: rig.Binary(t)}
	for _, n := range []*rig.Node{left, upgraded} {
		l.Note("%s starts on an empty folder", n)
		rig.Install(t, programs[n], l.program)
		n.Kill()
		n.Wipe()
		n.Start()
		rig.Await(t, n.ID+" is ready", n.Ready)
		l.isWholeOn(n)
	}
	require.Equal(t, member.Previous, version(t, upgraded))

	left.Kill()
	rig.Await(t, "the coordinator sees that only the old node is down", func() bool {
		coordinator, _ := l.Coordinator(l.Except(left)...)
		misjudged := func(n *rig.Node) bool { return coordinator.Sees(n).Up == (n == left) }
		return !slices.ContainsFunc(l.Nodes, misjudged) && coordinator.Status().NodesUp == 3 // which a removal goes by, and which trails
	})
	out, err := today(t, upgraded, "remove", "--force", left.ID)
	require.NoError(t, err, out)
	awaitNewest(t, upgraded)
	l.isWholeOn(l.Except(left)...)
}

func TestTheLastReleasesDisksKeepItsTakedownsWhenEveryLedgerIsLost(t *testing.T) {
	disksKeepTakedownsOf(t, member.Previous)
}

func TestTheDisksOfVersion4KeepItsTakedownsWhenEveryLedgerIsLost(t *testing.T) {
	disksKeepTakedownsOf(t, member.Version4)
}

// The takedowns that follow the backup are known only to the notes that the release left on the disks.
func disksKeepTakedownsOf(t *testing.T, release member.Version) {
	rig.Parallel(t)
	l := newLibrary(t, release, rig.Options{BytesScale: 0.05, Catalog: rig.Titles(2, 4)})
	backup := l.backUp()
	l.Wick("catalog", "withdraw", "t00001")
	l.Wick("catalog", "delete", "t00002", "--yes", "--wait")
	l.takenDown = append(l.takenDown, "t00001", "t00002")
	l.Stop()
	l.installToday()
	for _, n := range l.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "ledger")))
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "raft")))
		n.Start()
	}
	recoverAll := []string{"recover", "--accept-loss", "--cluster", filepath.Join(l.Dir, local.ClusterFileName)}
	rig.Await(t, "the nodes answer, and go on", func() bool { return rig.Command(rig.Binary(t), recoverAll...).Run() == nil })
	l.Restore(backup)
	l.foundEverySavedSegment()
	l.isWholeOn(l.Nodes...)
}
