package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACallOutlivesTheClosingOfAnIdleConnection(t *testing.T) {
	var calls atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 2 { // to the client, this is a close that crossed its request
			panic(http.ErrAbortHandler)
		}
		_, _ = io.Copy(w, r.Body)
	}))
	defer node.Close()
	client := New(node.URL, "")
	for _, word := range []string{"first", "second"} {
		var echo string
		require.NoError(t, client.Call(t.Context(), http.MethodPost, "/", word, &echo))
		require.Equal(t, word, echo)
	}
}

func TestARefusalInPlainTextKeepsItsReason(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "use https", http.StatusForbidden)
	}))
	defer node.Close()
	_, err := New(node.URL, "").Cluster(t.Context())
	require.ErrorContains(t, err, `403 Forbidden: "use https"`)
}
