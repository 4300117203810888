package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestStatusOfAWipedNodePointsToRecovery(t *testing.T) {
	status := showStatus(t, api.Cluster{
		Node: "n1", Unready: "catching up with the cluster", Partial: "no coordinator", Blank: true, Version: 1, NewestVersion: 4,
		Nodes: []api.Node{{Member: api.Member{ID: "n1"}, Reads: 1}, {Member: api.Member{ID: "n2"}, Reads: 1}},
	})
	require.NotContains(t, status, "upgrade")
	require.Contains(t, status, `"wick recover"`)
}
