package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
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

// drainingNode answers as a node of a cluster in which n2 is being drained. Every other answer is an empty object.
func drainingNode(t *testing.T, cluster func(r *http.Request) api.Cluster) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply any = struct{}{}
		status := cluster(r)
		if strings.HasSuffix(r.URL.Path, "/cluster") {
			reply = status
		}
		_ = json.NewEncoder(w).Encode(reply)
	}))
	t.Cleanup(server.Close)
	return server
}

func TestOnlyANodeThatHasCaughtUpCanSayThatADrainWasCancelled(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		var replaying atomic.Bool
		server := drainingNode(t, func(r *http.Request) api.Cluster {
			switch path.Base(r.URL.Path) {
			case "drain": // it crashes just afterwards
				replaying.Store(true)
			case "place":
				replaying.Store(false)
			}
			return api.Cluster{Nodes: []api.Node{{Member: api.Member{ID: "n2"}, Draining: !replaying.Load() && !cancelled}}}
		})
		_, err := execute("drain", "n2", "--server", server.URL)
		if cancelled {
			require.ErrorContains(t, err, "the drain of n2 was cancelled")
		} else {
			require.NoError(t, err)
		}
	}
}

func TestARemovalThatBeganAtItsOwnNodeStillFailsOver(t *testing.T) {
	var nodes atomic.Pointer[[]api.Node]
	answerAs := func(id string) func(*http.Request) api.Cluster {
		return func(*http.Request) api.Cluster { return api.Cluster{Node: id, Nodes: *nodes.Load()} }
	}
	dead := drainingNode(t, func(*http.Request) api.Cluster { panic(http.ErrAbortHandler) })
	leaving := drainingNode(t, answerAs("n2"))
	sound := drainingNode(t, answerAs("n3"))
	nodes.Store(&[]api.Node{
		{Member: api.Member{ID: "n1", URL: dead.URL}, Up: true},
		{Member: api.Member{ID: "n2", URL: leaving.URL}, Up: true, Draining: true},
		{Member: api.Member{ID: "n3", URL: sound.URL}, Up: true},
	})
	out, err := execute("remove", "n2", "--server", leaving.URL)
	require.NoError(t, err)
	require.Contains(t, out, "Removed n2.")
}
