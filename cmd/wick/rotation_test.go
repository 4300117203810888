package main

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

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

func TestARotationSpendsNotAllItsTimeOnANodeThatHasJustFrozen(t *testing.T) {
	t.Parallel()
	frozen := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer frozen.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	node := api.Node{Up: true}
	node.URL = frozen.URL
	_, err := (&rotation{client: api.New(frozen.URL, "token")}).ask(ctx, node)
	require.Error(t, err)
	known.Bug(t, "deadline exceeded", func(t require.TestingT) { require.NoError(t, ctx.Err()) })
}
