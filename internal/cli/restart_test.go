package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestRestartPassesOverNoNodeThatOnlySeemedDown(t *testing.T) {
	var restarts [4]atomic.Int64
	var nodes []api.Node
	view := func() api.Cluster {
		c := api.Cluster{Coordinator: "n1", Version: int(member.Newest)}
		for i, n := range nodes {
			heardLate := i == 2 && restarts[1].Load() > 0
			n.Up = i < 2 || heardLate // n3 is heard from late, and n4 is dead
			c.Nodes = append(c.Nodes, n)
		}
		return c
	}
	var servers []*httptest.Server
	for i := range restarts {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var reply any = api.Process{Ready: true, Started: time.Unix(restarts[i].Load(), 0)}
			switch r.URL.Path {
			case "/api/v1/cluster":
				reply = view()
			case "/api/v1/node/restart":
				restarts[i].Add(1)
			}
			if i == 3 {
				panic(http.ErrAbortHandler)
			}
			_ = json.NewEncoder(w).Encode(reply)
		}))
		servers = append(servers, server)
		nodes = append(nodes, api.Node{Member: api.Member{ID: fmt.Sprint("n", i+1), URL: "http://" + server.Listener.Addr().String()}})
	}
	for _, server := range servers {
		server.Start()
		defer server.Close()
	}

	out, err := execute("restart", "--server", nodes[0].URL)
	require.NoError(t, err)
	require.Equal(t, []int64{1, 1, 1, 0}, []int64{restarts[0].Load(), restarts[1].Load(), restarts[2].Load(), restarts[3].Load()})
	require.Contains(t, out, "n4 does not answer, and was not restarted.")
}

func TestANodeWhoseDiskWasFullAlreadyCountsAsRestarted(t *testing.T) {
	var restarts atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply any = api.Process{Ready: true, Started: time.Unix(restarts.Load(), 0)}
		switch r.URL.Path {
		case "/api/v1/cluster":
			full := api.Node{Member: api.Member{ID: "n1"}}
			full.Up, full.Fault = true, "disk full"
			reply = api.Cluster{Nodes: []api.Node{full}, Version: int(member.Newest)}
		case "/api/v1/node/restart":
			restarts.Add(1)
		}
		_ = json.NewEncoder(w).Encode(reply)
	}))
	defer server.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := restartNode(ctx, api.New(server.URL, ""), "n1")
	require.NoError(t, err)
}
