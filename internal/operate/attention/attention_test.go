package attention

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAnUnfinishedUpgradeShowsWhicheverNodeAnswers(t *testing.T) {
	for _, answererReads := range []int{4, 5} {
		c := api.Cluster{Version: 4, NewestVersion: answererReads, Nodes: []api.Node{{Reads: 5}, {Reads: 4}}}
		c.Coordinator, c.Nodes[0].ID, c.Nodes[1].ID = "n1", "n1", "n2"
		require.Contains(t, List(c, false), "An upgrade is unfinished. The cluster stays at version 4 until these nodes run the new program: n2.")
	}
}

func TestANodeWithoutAReadLeaseClaimsToServeNothing(t *testing.T) {
	require.Equal(t, []string{"No coordinator: n1 refuses every viewer."}, List(api.Cluster{Node: "n1"}, false))
	require.Contains(t, List(api.Cluster{Node: "n1", ReadLeaseLeft: 20}, false)[0], "serves saved ones until its read lease runs out in 20s")
}

func TestAFewMinutesOfViewingWarnOnlyOfDisksThatAreAboutToFill(t *testing.T) {
	for room, warns := range map[api.Room]bool{{Lasts: 5 * 3600, Burst: true}: false, {Lasts: 5 * 3600}: true, {Lasts: 1800, Burst: true}: true} {
		require.Equal(t, warns, len(List(api.Cluster{Coordinator: "n1", Room: room}, false)) > 0, room)
	}
}

func TestPresentTroubleComesBeforeThatOfTheLastMinute(t *testing.T) {
	c := api.Cluster{Coordinator: "n1", PrewarmPaused: true, Setbacks: []api.Setback{{Cause: "there is no majority", Count: 2}}}
	require.Equal(t, []string{
		"Prewarm is paused.",
		"2 viewer requests in the last minute went wrong. The cause at that time: there is no majority.",
	}, List(c, false))
}

func TestAHostWhoseLossWouldEndTheMajorityIsNamed(t *testing.T) {
	for hosts, want := range map[string][]string{"aaa": nil, "abc": nil, "aabbc": nil, "abcddd": {"d"}, "aab": {"a"}, "ab": {"a", "b"}} {
		c := api.Cluster{Coordinator: "n1", Nodes: make([]api.Node, len(hosts))}
		for i, host := range hosts {
			c.Nodes[i].Host, c.Nodes[i].Up = string(host), true
		}
		var named []string
		for _, line := range List(c, false) {
			require.Contains(t, line, "its loss would end the majority")
			named = append(named, strings.Fields(line)[1])
		}
		require.Equal(t, want, named, hosts)
	}
}

// withJoiningNodes has a node on each of hosts. The first three have votes.
func withJoiningNodes(hosts string) api.Cluster {
	c := api.Cluster{Node: "n1"}
	for i, host := range hosts {
		c.Nodes = append(c.Nodes, api.Node{Member: api.Member{ID: fmt.Sprint("n", i+1), Host: string(host)}, Up: true, Joining: i >= 3})
	}
	return c
}

func TestAJoiningNodeAddsNoVoteToItsHost(t *testing.T) {
	told := func(hosts string) string { return strings.Join(List(withJoiningNodes(hosts), false), "\n") }
	require.Contains(t, told("aabcd"), "Host a has 2 of the 3 votes")
	require.Contains(t, told("aaab"), "Host a has 3 of the 3 votes")
	require.NotContains(t, told("abccc"), "votes")
	require.NotContains(t, told("aaaa"), "votes")
}

func TestOnlyVotersDecideWhetherTheMajorityIsLost(t *testing.T) {
	c := withJoiningNodes("abcde")
	c.Partial, c.Unreached = "no answer", []string{"n2", "n3"}
	require.Contains(t, List(c, false), "The majority is lost: n1 can't reach n2, n3.")
	c.Unreached = []string{"n3", "n4", "n5"}
	require.Contains(t, List(c, false), "n1 can't reach n3, n4, n5.")
}

func TestTheEmptyFoldersOfJoiningNodesCallForNoRecovery(t *testing.T) {
	c := withJoiningNodes("abcde")
	c.Partial, c.Empty, c.Unreached = "no answer", []string{"n2", "n4", "n5"}, []string{"n3"}
	require.Contains(t, List(c, false), `These nodes have empty folders, and no vote until they catch up: n2. Start n3, which may have later changes, or run "wick recover".`)
}

func TestADrainIsSaidToWaitUnlessTwoOtherNodesHaveRoom(t *testing.T) {
	node := func(id string, full bool) api.Node {
		return api.Node{Member: api.Member{ID: id}, Up: true, NoRepair: full, Copies: 10, Draining: id == "n3"}
	}
	c := api.Cluster{Coordinator: "n1", Nodes: []api.Node{node("n1", true), node("n2", false), node("n3", true)}}
	require.Contains(t, strings.Join(List(c, false), "\n"), "A drain waits: there is no room on n1 for the copies of n3.")
	c.Nodes = append(c.Nodes, node("n4", false))
	require.Empty(t, DrainTrouble(c))
}
