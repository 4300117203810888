//go:build linux

package cdn

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/test/rig"
)

func TestTheEdgeGivesNoViewerItsRulesUnderAnotherSpelling(t *testing.T) {
	d := startCDN(t, func(c *rig.Cluster) string { return c.Nodes[0].URL })
	function := rig.Edge(t, d.cache.URL, d.token, 300)
	require.Equal(t, http.StatusNotFound, rig.Get(t.Context(), function.URL+"/s/edge.x/rules").Status)
	reply := rig.Get(t.Context(), function.URL+"/s/%65dge.x/rules")
	require.NoError(t, reply.Err)
	known.Bug(t, "should not contain", func(t require.TestingT) { require.NotContains(t, string(reply.Body), `"secret"`) })
}
