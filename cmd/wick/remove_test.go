package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestARefusedRemovalGivesItsOwnReasonThoughItsRepeatIsOvertaken(t *testing.T) {
	var removals atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		var reply any = api.Cluster{Node: "n1", Nodes: []api.Node{{Member: api.Member{ID: "n2"}, Draining: true}}}
		if r.Method == http.MethodDelete {
			refusal := api.ErrOvertaken
			if removals.Add(1) == 1 {
				refusal = &api.Error{Status: http.StatusConflict, Message: "no majority would be left"}
			}
			w.WriteHeader(refusal.Status)
			reply = refusal
		}
		_ = json.NewEncoder(w).Encode(reply)
	}))
	defer server.Close()

	_, err := execute("remove", "n2", "--server", server.URL)
	require.ErrorContains(t, err, "no majority would be left")
}
