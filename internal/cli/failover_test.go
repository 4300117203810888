package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// fakeNode is ready until the first change comes. From then on, it answers everything with a function.
func fakeNode(t *testing.T, answer http.HandlerFunc) string {
	var changed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(api.IdempotencyHeader) != "" {
			changed.Store(true)
		}
		if changed.Load() {
			_, _ = io.Copy(io.Discard, r.Body)
			answer(w, r)
		} else {
			fmt.Fprint(w, `{"place": "here"}`)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestACommandGoesOnAtAnotherNodeIfItsOwnFails(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]http.HandlerFunc{
		"it loses its majority": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"it dies":               func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"it freezes":            func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"it dies in mid-answer": func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintln(w, `{"sources": 2}`)
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var firstKey atomic.Value
			failing := fakeNode(t, func(w http.ResponseWriter, r *http.Request) {
				firstKey.CompareAndSwap(nil, r.Header.Get(api.IdempotencyHeader))
				fail(w, r)
			})
			healthy := fakeNode(t, func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPost {
					assert.Equal(t, []any{firstKey.Load(), "here"}, []any{r.Header.Get(api.IdempotencyHeader), r.Header.Get(api.PlaceHeader)})
				}
				fmt.Fprint(w, `{"result": {"added": 2}}`)
			})
			client := api.New(failing, "token")
			client.FailOver((&fallbacks{given: []string{failing, healthy}}).find)
			result, err := client.Import(t.Context(), api.Catalog{CSV: []byte("rows")}, nil)
			require.NoError(t, err)
			require.Equal(t, 2, result.Added)
			require.Equal(t, healthy, client.Server())
		})
	}
}

func TestARefusalIsFinalAndSoIsThe503OfTheOneNamedNode(t *testing.T) {
	other := fakeNode(t, func(http.ResponseWriter, *http.Request) { t.Error("the change was sent on") })
	for status, others := range map[int]*fallbacks{
		http.StatusConflict:           {given: []string{other}},
		http.StatusServiceUnavailable: {members: []string{other}},
	} {
		client := api.New(fakeNode(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }), "token")
		client.FailOver(others.find)
		require.True(t, api.HasStatus(client.Withdraw(t.Context(), []string{"film"}), status))
	}
}

func TestACommandLearnsNoMembersThroughATunnel(t *testing.T) {
	t.Parallel()
	elsewhere := fakeNode(t, nil)
	tunnel := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, json.NewEncoder(w).Encode(api.Cluster{Nodes: []api.Node{{Member: api.Member{URL: elsewhere}}}}))
	}))
	defer tunnel.Close()
	var others fallbacks
	others.learn(t.Context(), api.New(tunnel.URL, "token"))
	require.Empty(t, others.members)
}

func TestABackupThatIsCutShortIsNotAppendedTo(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "10")
		fmt.Fprint(w, "half")
	}))
	defer node.Close()
	client := api.New(node.URL, "token")
	client.Patience = patience
	client.FailOver((&fallbacks{given: []string{fakeNode(t, nil)}}).find)
	var written bytes.Buffer
	require.ErrorContains(t, client.Backup(t.Context(), func(body io.Reader) error {
		_, err := io.Copy(&written, body)
		return err
	}), "cut short")
	require.Equal(t, "half", written.String())
}

func TestAJoinGoesOnAtAnotherNodeIfTheFirstLeaves(t *testing.T) {
	t.Parallel()
	newcomers := []member.Member{{ID: 4, Host: "delta", PeerAddr: "127.0.0.1:8401", URL: "http://127.0.0.1:8400"}}
	described := clusterfile.DescribeAll(newcomers)[0]
	leaving := fakeNode(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	gone := fakeNode(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	healthy := fakeNode(t, func(w http.ResponseWriter, r *http.Request) {
		var reply any = api.Cluster{Version: int(member.Newest), Nodes: []api.Node{{Member: described}}}
		if r.Method == http.MethodPost {
			reply = described
		}
		assert.NoError(t, json.NewEncoder(w).Encode(reply))
	})
	client, cmd := api.New(leaving, "token"), joinCommand()
	client.FailOver((&fallbacks{given: []string{leaving, gone, healthy}}).find)
	cmd.SetContext(t.Context())
	cmd.SetOut(io.Discard)
	var file clusterfile.File
	require.NoError(t, enrol(cmd, client, &file, newcomers, nil))
	require.Equal(t, newcomers, file.Members)
}
