package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestACommandNamesItsPlaceAndRepeatsNoChangeThatWasOvertaken(t *testing.T) {
	var sent atomic.Int32
	mux := http.NewServeMux()
	mux.HandleFunc("POST /api/v1/place", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(api.Place{Place: "1-7"}) })
	mux.HandleFunc("POST /api/v1/catalog/release", func(w http.ResponseWriter, r *http.Request) {
		sent.Add(1)
		assert.Equal(t, "1-7", r.Header.Get(api.PlaceHeader))
		w.WriteHeader(api.ErrOvertaken.Status)
		_ = json.NewEncoder(w).Encode(api.ErrOvertaken)
	})
	node := httptest.NewServer(mux)
	defer node.Close()
	_, err := execute("catalog", "release", "film", "--server", node.URL)
	require.ErrorContains(t, err, "another came first")
	require.EqualValues(t, 1, sent.Load())
}
