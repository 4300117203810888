package bench

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestARequestThatWasSentAsItsNodeLeftTheRotationIsMoved(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer server.Close()
	b := newBalancer(record.Run{Nodes: []record.Node{{URL: server.URL}, {URL: server.URL}}}, api.New(server.URL, ""), nil)
	n := b.backends[0]
	n.out.Store(true)
	flying, landed := n.track(t.Context())
	defer landed()

	b.backends[1].out.Store(true)
	b.check(t.Context(), n)
	require.NoError(t, flying.Err(), "it has nowhere to go")
	b.backends[1].out.Store(false)
	b.check(t.Context(), n)
	require.Error(t, flying.Err())
}
