package attention

import (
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
