//go:build linux

package lifecycle

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/test/rig"
)

// The node is no member of the recovered cluster, which therefore knows nothing of its lease.
func TestATakedownHoldsAtANodeThatARecoveryGaveUp(t *testing.T) {
	s := newShelf(t)
	s.Wick("lease", "10m")
	lost, givenUp := s.Nodes[:2], s.Nodes[2]
	s.Wick("catalog", "withdraw", "withdrawn") // which returns once every node has the new length too

	givenUp.Pause()
	wipe(t, lost, "")
	file := clusterFile(s.Cluster)
	wick(t, "recover", "--accept-loss", "--no-backup", "--members", "n1,n2", "--without", givenUp.ID, "--cluster", file)
	require.NoError(t, lost[0].API.Call(t.Context(), http.MethodPut, "/api/v1/titles/kept", map[string]int{"duration": 8}, nil))
	require.NoError(t, lost[0].API.Withdraw(t.Context(), []string{"kept"}))
	rig.Kill(lost...) // so that it hears nothing of them, as behind a cut
	givenUp.Resume()

	known.Bug(t, func(t require.TestingT) {
		require.NotEqual(t, http.StatusOK, givenUp.Get("/titles/kept/360p/index.m3u8").Status)
	})
}
