//go:build linux

package lifecycle

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

// recoverWithout recovers a cluster from no ledger and without its third node, which is paused, and imports a
// title that this node serves too.
func recoverWithout(t *testing.T, lease string, lostParts ...string) (c *rig.Cluster, said string) {
	s := newShelf(t)
	s.Wick("lease", lease)
	s.Wick("catalog", "withdraw", "withdrawn") // which returns once every node has the new length too

	s.Nodes[2].Pause()
	wipe(t, s.Nodes[:2], lostParts...)
	said = wick(t, "recover", "--accept-loss", "--no-backup", "--members", "n1,n2", "--without", "n3", "--cluster", clusterFile(s.Cluster))
	require.NoError(t, s.Nodes[0].API.Call(t.Context(), http.MethodPut, "/api/v1/titles/kept", map[string]int{"duration": 8}, nil))
	return s.Cluster, said
}

// takeDownWithout withdraws that title, and returns the status with which the third node then answers for it.
func takeDownWithout(t *testing.T, lease string, lostParts ...string) int {
	c, _ := recoverWithout(t, lease, lostParts...)
	require.NoError(t, c.Nodes[0].API.Withdraw(t.Context(), []string{"kept"}))
	rig.Kill(c.Nodes[:2]...) // so that it hears nothing of them, as behind a cut
	c.Nodes[2].Resume()
	return c.Nodes[2].Get("/titles/kept/360p/index.m3u8").Status
}

func TestATakedownHoldsAtANodeThatARecoveryGaveUp(t *testing.T) {
	require.Equal(t, http.StatusServiceUnavailable, takeDownWithout(t, "30s", "raft", "ledger"))
}

func TestATakedownOutwaitsALongLeaseThatWasLostWithEveryFolder(t *testing.T) {
	c, said := recoverWithout(t, "10m", "")
	require.Contains(t, said, "--off n3")
	client := api.New(c.Nodes[0].URL, c.Token)
	err := client.Withdraw(t.Context(), []string{"kept"})
	require.True(t, api.HasStatus(err, http.StatusServiceUnavailable), "n3 may still serve the title: %v", err)
	require.ErrorContains(t, err, "--off n3")
	require.Equal(t, http.StatusNotFound, c.Nodes[0].Get("/titles/kept/master.m3u8").Status, "it acts all the same")

	c.Nodes[2].Kill()
	require.NotContains(t, wick(t, "recover", "--off", "n3", "--cluster", clusterFile(c)), "--off")
	require.NoError(t, client.Withdraw(t.Context(), []string{"kept"}))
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
	wick(t, "recover", "--serve", "--cluster", clusterFile(c)) // by an operator who does not recall the withdrawal
	plays = func() bool { return c.Nodes[0].Get("/titles/"+id+"/master.m3u8").Status != http.StatusNotFound }
	require.True(t, plays())
	return c, plays
}

func TestAGivenUpNodeThatReturnsHandsOverItsTakedowns(t *testing.T) {
	if rig.Simulates(t, TestAGivenUpNodeThatReturnsHandsOverItsTakedowns) {
		return
	}
	rig.Parallel(t)
	c, plays := playsAfterGivingUp(t, "--without", "n3")
	givenUp := c.Nodes[2]
	givenUp.Start()
	rig.Await(t, "the title is withdrawn again", func() bool { return !plays() })
}

func TestATakedownOutlivesAGivenUpNodeThatIsEmptiedBeforeItReturns(t *testing.T) {
	if rig.Simulates(t, TestATakedownOutlivesAGivenUpNodeThatIsEmptiedBeforeItReturns) {
		return
	}
	rig.Parallel(t)
	c, plays := playsAfterGivingUp(t, "--without", "n3")
	givenUp := c.Nodes[2]
	wipe(t, []*rig.Node{givenUp}, "")
	rig.Await(t, "it has caught up", givenUp.Ready)
	known.Limit(t, "Should be false", func(t require.TestingT) { require.False(t, plays()) })
}

func TestANodeThatIsNoMemberAnyMoreHandsOverItsTakedowns(t *testing.T) {
	if rig.Simulates(t, TestANodeThatIsNoMemberAnyMoreHandsOverItsTakedowns) {
		return
	}
	rig.Parallel(t)
	c, plays := playsAfterGivingUp(t, "--members", "n1,n2")
	isNamed := func() bool {
		cluster, err := c.Nodes[0].API.Cluster(t.Context())
		require.NoError(t, err)
		return slices.Contains(cluster.Unread, "n3")
	}
	require.True(t, isNamed())
	c.Nodes[2].Start()
	rig.Await(t, "its disk is read", func() bool { return !isNamed() })
	require.False(t, plays())
}

// Such a node follows the recovery, learns that it is no member, and stops.
func TestALeftOutNodeWithOnlyItsSegmentsHandsOverItsTakedownsAndRevocations(t *testing.T) {
	if rig.Simulates(t, TestALeftOutNodeWithOnlyItsSegmentsHandsOverItsTakedownsAndRevocations) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	id, leftOut := string(c.NewTitle().Title), c.Nodes[2]
	token := strings.TrimSpace(c.Wick("token", "create", "cms"))
	c.Nodes[0].Kill()
	c.Coordinator(c.Nodes[1:]...)
	c.Wick("catalog", "withdraw", id)
	c.Wick("token", "revoke", "cms")
	leftOut.Kill()
	wipe(t, c.Nodes[1:2], "")
	c.Nodes[0].Start()
	awaitAnswer(t, c.Nodes[0])
	wick(t, "recover", "--accept-loss", "--no-backup", "--members", "n1,n2", "--cluster", clusterFile(c))
	isDown := func() bool {
		_, err := api.New(c.Nodes[0].URL, token).Titles(t.Context(), "", 1)
		return api.HasStatus(err, http.StatusUnauthorized) && c.Nodes[0].Get("/titles/"+id+"/master.m3u8").Status == http.StatusNotFound
	}
	require.False(t, isDown())

	for _, part := range []string{"raft", "ledger"} {
		require.NoError(t, os.RemoveAll(filepath.Join(leftOut.Data, part)))
	}
	leftOut.Start()
	rig.Await(t, "it stops", func() bool { return !leftOut.Running() })
	require.True(t, isDown())
}

func TestAnIgnoredNodeHandsInItsFolderOnlyThroughANewMember(t *testing.T) {
	rig.Parallel(t)
	c, plays := playsAfterGivingUp(t, "--members", "n1,n2", "--ignore", "n3")
	leftOut := c.Nodes[2]
	leftOut.Start()
	rig.Await(t, "it hears of the recovery", func() bool { return strings.Contains(readyz(t, leftOut.URL), "another history") })
	known.Bug(t, "Condition never satisfied", func(t require.TestingT) {
		require.Eventually(t, func() bool { return !plays() }, 3*time.Second, time.Second)
	})

	leftOut.Kill()
	wick(t, "join", "--remote", "--host", "127.0.0.9", "--port", strconv.Itoa(rig.Ports(t)), "--cluster", clusterFile(c))
	folder := t.TempDir()
	rig.Run(t, "cp", "-a", filepath.Join(leftOut.Data, "segments"), folder)
	startNode(t, clusterFile(c), "n4", folder)
	rig.Await(t, "the title is withdrawn again", func() bool { return !plays() })
}

func TestARecoveryNamesTheNodesWhoseTakedownsItLeavesOut(t *testing.T) {
	if rig.Simulates(t, TestARecoveryNamesTheNodesWhoseTakedownsItLeavesOut) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	c.Nodes[2].Kill()
	wipe(t, c.Nodes[:2], "")
	out := wick(t, "recover", "--accept-loss", "--members", "n1,n2", "--cluster", clusterFile(c))
	require.Contains(t, out, "no longer trusted: n3.")
	require.Contains(t, out, "left out n3, whose disk may have takedowns that the cluster lacks")
}
