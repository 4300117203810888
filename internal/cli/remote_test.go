package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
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
	require.ErrorContains(t, err, api.ErrOvertaken.Message)
	require.EqualValues(t, 1, sent.Load())
}

// The drain is cancelled just after the command has seen it end.
func TestARemovalIsOrderedBeforeACancellationOfItsDrain(t *testing.T) {
	var places, looks, cancelledAt atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc("POST /api/v1/place", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(api.Place{Place: fmt.Sprint(places.Add(1))})
	})
	mux.HandleFunc("GET /api/v1/cluster", func(w http.ResponseWriter, _ *http.Request) {
		if looks.Add(1) == 2 {
			cancelledAt.Store(places.Add(1))
		}
		_ = json.NewEncoder(w).Encode(api.Cluster{Node: "n1", Nodes: []api.Node{{Member: api.Member{ID: "n4"}, Draining: true}}})
	})
	mux.HandleFunc("PUT /api/v1/nodes/n4/drain", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("DELETE /api/v1/nodes/n4", func(_ http.ResponseWriter, r *http.Request) {
		place, err := strconv.ParseInt(r.Header.Get(api.PlaceHeader), 10, 64)
		assert.NoError(t, err)
		assert.Less(t, place, cancelledAt.Load())
	})
	node := httptest.NewServer(mux)
	defer node.Close()
	_, err := execute("remove", "n4", "--server", node.URL)
	require.NoError(t, err)
}

// Back in service, the node takes a copy, for which its removal is refused.
func TestARemovalDrainsNoNodeAgainThatWasPutBackInService(t *testing.T) {
	for name, cancelAtLook := range map[string]int64{"as it deletes its spare copies": 1, "after the last look": 2} {
		t.Run(name, func(t *testing.T) {
			var places, looks, cancelledAt atomic.Int64
			var draining atomic.Bool
			mux := http.NewServeMux()
			mux.HandleFunc("POST /api/v1/place", func(w http.ResponseWriter, _ *http.Request) {
				_ = json.NewEncoder(w).Encode(api.Place{Place: fmt.Sprint(places.Add(1))})
			})
			mux.HandleFunc("GET /api/v1/cluster", func(w http.ResponseWriter, _ *http.Request) {
				n4 := api.Node{Member: api.Member{ID: "n4"}, Draining: draining.Load()}
				if n4.Draining && looks.Add(1) == cancelAtLook {
					cancelledAt.Store(places.Add(1))
					draining.Store(false)
				}
				_ = json.NewEncoder(w).Encode(api.Cluster{Node: "n1", Nodes: []api.Node{n4}})
			})
			mux.HandleFunc("PUT /api/v1/nodes/n4/drain", func(w http.ResponseWriter, r *http.Request) {
				place, err := strconv.ParseInt(r.Header.Get(api.PlaceHeader), 10, 64)
				assert.NoError(t, err)
				if place < cancelledAt.Load() {
					w.WriteHeader(api.ErrOvertaken.Status)
					_ = json.NewEncoder(w).Encode(api.ErrOvertaken)
					return
				}
				draining.Store(true)
			})
			mux.HandleFunc("DELETE /api/v1/nodes/n4", func(w http.ResponseWriter, _ *http.Request) {
				if !draining.Load() {
					w.WriteHeader(http.StatusConflict)
				}
			})
			node := httptest.NewServer(mux)
			defer node.Close()
			_, err := execute("remove", "n4", "--server", node.URL)
			require.ErrorContains(t, err, map[int64]string{1: "the drain of n4 was cancelled", 2: api.ErrOvertaken.Message}[cancelAtLook])
			require.False(t, draining.Load())
		})
	}
}
