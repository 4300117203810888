//go:build linux

package cdn

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestTheEdgeGivesNoViewerItsRulesUnderAnotherSpelling(t *testing.T) {
	d := startCDN(t, func(c *rig.Cluster) string { return c.Nodes[0].URL })
	function := rig.Edge(t, d.cache.URL, d.token, 300)
	require.Equal(t, http.StatusNotFound, rig.Get(t.Context(), function.URL+"/s/edge.x/rules").Status)
	for _, path := range []string{"/s/%65dge.x/rules", "/s/edge%2Ex/rules", "/s/edge%2ex%2Frules", "/s/%65%64%67%65%2e/rule%73"} {
		reply := rig.Get(t.Context(), function.URL+path)
		require.NoError(t, reply.Err)
		require.NotContains(t, string(reply.Body), `"secret"`, path)
		require.Equal(t, http.StatusForbidden, reply.Status, path)
	}
}
