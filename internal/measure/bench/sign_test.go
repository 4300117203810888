package bench

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench/benchtest"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAViewersOwnNodeSignsItsURL(t *testing.T) {
	cluster, nodes := benchtest.New(t), record.Run{}
	cluster.Break(func(node int, w http.ResponseWriter, _ *http.Request) bool {
		_, _ = fmt.Fprintf(w, `{"path": "/by/%d"}`, node)
		return true
	})
	for _, server := range cluster.Servers {
		nodes.Nodes = append(nodes.Nodes, record.Node{URL: server.URL})
	}
	r := &run{balancer: newBalancer(nodes, cluster.Client(), nil)}
	for try := range 30 {
		node := try % len(cluster.Servers)
		refused := httptest.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Servers[node].URL+"/titles/film/master.m3u8", nil)
		grant, err := r.sign(refused, api.SignRequest{ID: "film"})
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint("/by/", node), grant.Path)
	}
}
