package signed_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench/signed"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestATokenThatSignsNoMoreIsNotTheViewersAnswer(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			http.Error(w, `{"error":"wrong token"}`, http.StatusUnauthorized)
		} else {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer node.Close()
	var rejected error
	client := http.Client{Transport: &signed.Transport{
		Next: node.Client().Transport, Sign: signed.By(api.New(node.URL, "old")), Rejected: func(err error) { rejected = err },
	}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/titles/film/master.m3u8", nil)
	require.NoError(t, err)
	reply, err := client.Do(request)
	if err == nil {
		reply.Body.Close()
	}
	require.ErrorIs(t, err, signed.ErrToken)
	require.ErrorIs(t, rejected, signed.ErrToken)
}
