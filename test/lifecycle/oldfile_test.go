//go:build linux

package lifecycle

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/test/rig"
)

func TestRecoverFindsTheSuccessorThatItsFileLacks(t *testing.T) {
	if rig.Simulates(t, TestRecoverFindsTheSuccessorThatItsFileLacks) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	saved := c.Save(2)
	m, _ := join(t, c, 1)
	successor := m.await().Nodes[0]
	c.Wick("remove", "n3")
	rig.Await(t, "the removed node stops", func() bool { return !c.Nodes[2].Running() })
	c.Wick("catalog", "withdraw", "t00200")
	rig.Await(t, "the successor knows", func() bool {
		return slices.Contains([]int{http.StatusNotFound, http.StatusGone}, rig.Get(t.Context(), successor.URL+"/titles/t00200/master.m3u8").Status)
	})
	wipe(t, c.Nodes[:2], "")

	require.Regexp(t, `n4 +\d+ titles`, wick(t, "recover", "--accept-loss", "--no-backup", "--cluster", clusterFile(c)))
	saved.ServedBy(c.Nodes[:2]...)
	require.Contains(t, []int{http.StatusNotFound, http.StatusGone}, c.Nodes[0].Get("/titles/t00200/master.m3u8").Status)
}

func TestNodesThatWereRemovedHoldUpNoRecoveryFromTheLossOfEveryLedger(t *testing.T) {
	if rig.Simulates(t, TestNodesThatWereRemovedHoldUpNoRecoveryFromTheLossOfEveryLedger) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 4})
	left := c.Nodes[:2]
	c.Wick("remove", "n3", "n4")
	rig.Kill(c.Nodes[2:]...)
	wipe(t, left, "")
	require.Contains(t, refused(t, "recover", "--accept-loss", "--without", "n3,n4", "--cluster", clusterFile(c)), "name the members in --members")
	wick(t, "recover", "--accept-loss", "--no-backup", "--members", "n1,n2", "--cluster", clusterFile(c))
	require.Equal(t, []string{"n1", "n2"}, members(t, left[0].API))

	wipe(t, left)
	rig.Await(t, "they start again, though their file still lists the others", func() bool { return left[0].Ready() && left[1].Ready() })
}

func TestARemovedMachineJoinsAgainAndOlderFilesReachIt(t *testing.T) {
	if rig.Simulates(t, TestARemovedMachineJoinsAgainAndOlderFilesReachIt) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	m, args := join(t, c, 1)
	first := m.await().Nodes[0]
	older, err := os.ReadFile(args[2])
	require.NoError(t, err)
	require.Contains(t, c.Wick("remove", "n4"), "Removed n4")
	require.NoError(t, m.stop(syscall.SIGTERM))
	require.NoError(t, os.RemoveAll(first.Data))

	m.start(args...)
	require.Equal(t, "n5", m.await().Nodes[0].ID)
	require.Contains(t, wick(t, "status", "--json", "--cluster", c.WriteFile("older.cluster", string(older)), "--server", first.URL), `"node": "n5"`)
}

func TestBenchAndCheckSignTheirURLs(t *testing.T) {
	if rig.Simulates(t, TestBenchAndCheckSignTheirURLs) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Flags: []string{"--signed"}, BytesScale: 0.005})
	path := filepath.Join(t.TempDir(), "run.rec")
	wick(t, "bench", "--seed", "1", "--premiere", "3", "--premiere-at", "0s", "--premiere-over", "0s", "--ramp", "0s", "--duration", "5s", "--record", path, "--cluster", clusterFile(c))
	rec, err := record.Load(path)
	require.NoError(t, err)
	require.Empty(t, rec.Faults)
	require.NotEmpty(t, rec.Segments)
	// Whether starts were in time is for other tests, on a quiet machine.
	said, _ := rig.Command(rig.Binary(t), "check", path, "--cluster", clusterFile(c)).CombinedOutput()
	require.Contains(t, string(said), "audit of 3 of 3 nodes")
	require.NotContains(t, string(said), "Forbidden")
}
