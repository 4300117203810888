package peer_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
)

func TestAPutOutlivesAPooledConnectionThatHasDied(t *testing.T) {
	c := peertest.New(t, 2)
	var requests atomic.Int64
	c.Net(2).Mux().HandleFunc("PUT /thing", func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if requests.Add(1) == 2 {
			panic(http.ErrAbortHandler) // which closes the connection without a word
		}
	})
	for range 2 {
		reply, err := c.Net(1).Do(t.Context(), 2, http.MethodPut, "/thing", []byte("bytes"))
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
	}
}
