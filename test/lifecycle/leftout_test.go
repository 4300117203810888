//go:build linux

package lifecycle

import (
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/test/rig"
)

// takeDownWithout recovers a cluster from nothing and without its third node, and withdraws a title.
// It returns the status with which that node then answers for the title.
func takeDownWithout(t *testing.T, lease string, lostParts ...string) int {
	s := newShelf(t)
	s.Wick("lease", lease)
	lost, givenUp := s.Nodes[:2], s.Nodes[2]
	s.Wick("catalog", "withdraw", "withdrawn") // which returns once every node has the new length too

	givenUp.Pause()
	wipe(t, lost, lostParts...)
	file := clusterFile(s.Cluster)
	wick(t, "recover", "--accept-loss", "--no-backup", "--members", "n1,n2", "--without", givenUp.ID, "--cluster", file)
	require.NoError(t, lost[0].API.Call(t.Context(), http.MethodPut, "/api/v1/titles/kept", map[string]int{"duration": 8}, nil))
	require.NoError(t, lost[0].API.Withdraw(t.Context(), []string{"kept"}))
	rig.Kill(lost...) // so that it hears nothing of them, as behind a cut
	givenUp.Resume()
	return givenUp.Get("/titles/kept/360p/index.m3u8").Status
}

func TestATakedownHoldsAtANodeThatARecoveryGaveUp(t *testing.T) {
	require.Equal(t, http.StatusServiceUnavailable, takeDownWithout(t, "30s", ""))
}

func TestATakedownOutwaitsALongLeaseThatWasLostWithEveryFolder(t *testing.T) {
	status := takeDownWithout(t, "10m", "")
	known.Bug(t, "Should not be: 200", func(t require.TestingT) { require.NotEqual(t, http.StatusOK, status) })
}

func TestATakedownOutwaitsALongLeaseThatWasLostWithEveryLedger(t *testing.T) {
	require.Equal(t, http.StatusServiceUnavailable, takeDownWithout(t, "50s", "raft", "ledger"))
}

// playsAfterGivingUp recovers a cluster without n3, which alone knows of a withdrawal, and restores an older
// backup. That node stays down, and plays says whether the title plays.
func playsAfterGivingUp(t *testing.T, how ...string) (c *rig.Cluster, plays func() bool) {
	c = rig.Up(t, rig.Options{})
	id, backup := string(c.NewTitle().Title), filepath.Join(t.TempDir(), "backup")
	c.Wick("ledger", "backup", backup)
	c.Wick("catalog", "withdraw", id)
	c.Nodes[2].Kill()
	wipe(t, c.Nodes[:2], "")
	wick(t, append([]string{"recover", "--accept-loss", "--cluster", clusterFile(c)}, how...)...)
	wick(t, "ledger", "restore", backup, "--cluster", clusterFile(c))
	plays = func() bool { return c.Nodes[0].Get("/titles/"+id+"/master.m3u8").Status != http.StatusNotFound }
	require.True(t, plays())
	return c, plays
}

func TestAGivenUpNodeThatReturnsHandsOverItsTakedowns(t *testing.T) {
	rig.Parallel(t)
	c, plays := playsAfterGivingUp(t, "--without", "n3")
	givenUp := c.Nodes[2]
	givenUp.Start()
	rig.Await(t, "the title is withdrawn again", func() bool { return !plays() })
}

func TestATakedownOutlivesAGivenUpNodeThatIsEmptiedBeforeItReturns(t *testing.T) {
	rig.Parallel(t)
	c, plays := playsAfterGivingUp(t, "--without", "n3")
	givenUp := c.Nodes[2]
	wipe(t, []*rig.Node{givenUp}, "")
	rig.Await(t, "it has caught up", givenUp.Ready)
	known.Bug(t, "Should be false", func(t require.TestingT) { require.False(t, plays()) })
}

func TestANodeThatIsNoMemberAnyMoreHandsOverItsTakedowns(t *testing.T) {
	rig.Parallel(t)
	c, plays := playsAfterGivingUp(t, "--members", "n1,n2")
	leftOut := c.Nodes[2]
	leftOut.Start()
	rig.Await(t, "it hears of the recovery", func() bool { return strings.Contains(readyz(t, leftOut.URL), "another history") })
	known.Bug(t, "never satisfied", func(t require.TestingT) {
		require.Eventually(t, func() bool { return !plays() }, longEnough, time.Second)
	})

	// What the manual says to do.
	leftOut.Kill()
	wick(t, "join", "--remote", "--host", "127.0.0.9", "--port", strconv.Itoa(rig.Ports(t)), "--cluster", clusterFile(c))
	folder := t.TempDir()
	rig.Run(t, "cp", "-a", filepath.Join(leftOut.Data, "segments"), folder)
	startNode(t, clusterFile(c), "n4", folder)
	rig.Await(t, "the title is withdrawn again", func() bool { return !plays() })
}

func TestARecoveryNamesTheNodesWhoseTakedownsItLeavesOut(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	c.Nodes[2].Kill()
	wipe(t, c.Nodes[:2], "")
	out := wick(t, "recover", "--accept-loss", "--members", "n1,n2", "--cluster", clusterFile(c))
	require.Contains(t, out, "no longer trusted: n3. Takedowns that only they know of are lost")
}
