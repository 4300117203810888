package origin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

// The request is what "ssh -L 9000:127.0.0.1:8400" passes on from another machine.
func TestARequestThroughAPlainTunnelNeedsASignature(t *testing.T) {
	w := newWorld(t, func(cfg *Config) { cfg.Access = Access{Local: true}.always() })
	r := request(http.MethodGet, master)
	r.Host, r.RemoteAddr = "localhost:9000", "127.0.0.1:50000"
	status := w.do(r).Code
	known.Limit(t, `actual\s*: 200`, func(t require.TestingT) { require.Equal(t, http.StatusForbidden, status) })
}
