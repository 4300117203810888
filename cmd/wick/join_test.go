package main

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

func TestAJoinGoesOnAtAnotherNodeIfTheFirstLeaves(t *testing.T) {
	newcomer := member.Member{ID: 4, Host: "delta", PeerAddr: "127.0.0.1:8401", URL: "http://127.0.0.1:8400"}
	described := clusterfile.DescribeAll([]member.Member{newcomer})[0]
	serve := func(answer http.HandlerFunc) string {
		mux := http.NewServeMux()
		mux.Handle("/api/", answer)
		mux.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		return server.URL
	}
	answering := func(status int) string {
		return serve(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
	}
	leaving, refusing := answering(http.StatusServiceUnavailable), answering(http.StatusConflict)
	gone := serve(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	sound := serve(func(w http.ResponseWriter, r *http.Request) {
		var reply any = api.Cluster{Version: int(member.Newest), Nodes: []api.Node{{Member: described}}}
		if r.Method == http.MethodPost {
			reply = described
		}
		assert.NoError(t, json.NewEncoder(w).Encode(reply))
	})
	joinAt := func(found ...string) ([]member.Member, error) {
		cmd := new(cobra.Command)
		cmd.SetContext(t.Context())
		cmd.SetOut(io.Discard)
		return enrolAnywhere(cmd, func(context.Context) (client *api.Client, _ error) {
			client, found = api.New(found[0], "token"), found[1:]
			return client, nil
		}, []member.Member{newcomer}, nil)
	}

	members, err := joinAt(leaving, gone, sound)
	require.NoError(t, err)
	require.Equal(t, []member.Member{newcomer}, members)
	_, err = joinAt(leaving, leaving, sound)
	require.True(t, api.HasStatus(err, http.StatusServiceUnavailable), "no other node was found: %v", err)
	_, err = joinAt(refusing, sound)
	require.True(t, api.HasStatus(err, http.StatusConflict), "a refusal is final: %v", err)
}
