package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestANodeThatHasNoVoteYetLeavesThreeVotersOneToSpare(t *testing.T) {
	t.Parallel()
	nodes := []api.Node{{Up: true}, {Up: true}, {Up: true}, {Joining: true}}
	answers := map[string]any{
		"/api/v1/status":  api.Status{Coordinator: "n1", Nodes: 4, NodesUp: 3},
		"/api/v1/cluster": api.Cluster{Nodes: nodes},
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		assert.NoError(t, json.NewEncoder(w).Encode(answers[r.URL.Path]))
	}))
	defer server.Close()
	err := awaitSpare(t.Context(), api.New(server.URL, "token"))
	known.Bug(t, "3 of 4 nodes up", func(t require.TestingT) { require.NoError(t, err) })
}
