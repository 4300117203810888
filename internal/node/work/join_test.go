package work

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// urlsOf lists a server so many times.
func urlsOf(t *testing.T, count int, handler http.HandlerFunc) []string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return slices.Repeat([]string{server.URL}, count)
}

func TestOneURLThatWorksIsEnoughToJoin(t *testing.T) {
	silent := urlsOf(t, 10, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	sound := urlsOf(t, 1, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(clusterfile.PeerHeader, "n2 127.0.0.1:1") })
	found, err := Config{Join: slices.Concat(silent, urlsOf(t, 10, http.NotFound), sound)}.locate(t.Context())
	require.NoError(t, err)
	require.Equal(t, member.Member{ID: 2, PeerAddr: "127.0.0.1:1"}, found)
}

func TestAWorkerGivesUpAtOnceOnlyIfNoURLCanBeAMembers(t *testing.T) {
	foreign := urlsOf(t, 10, http.NotFound)
	_, err := Config{Join: foreign}.locate(t.Context())
	require.True(t, isHopeless(err))

	starting := urlsOf(t, 1, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	_, err = Config{Join: slices.Concat(foreign, starting)}.locate(t.Context())
	require.Error(t, err)
	require.False(t, isHopeless(err))
}
