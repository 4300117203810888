package local

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func newStarter(t *testing.T) *machine {
	return &machine{Config: Config{Dir: t.TempDir(), Catalog: &api.Catalog{CSV: []byte("id\na\n")}, Notes: io.Discard}}
}

// keepsValues reports whether the machine asks a cluster that has titles to keep their values.
func (m *machine) keepsValues(t *testing.T, history string) bool {
	kept := make(chan bool, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply any = api.Cluster{History: history, Titles: 1, Version: int(member.Newest)}
		if r.Method == http.MethodPost {
			assert.Equal(t, media.Sum(m.Catalog.CSV).String(), r.URL.Query().Get("start"), "a machine that has no note relies on the cluster's")
			kept <- r.URL.Query().Has("keep_values")
			reply = api.ImportEvent{Result: &api.ImportResult{Unchanged: 1}}
		}
		assert.NoError(t, json.NewEncoder(w).Encode(reply))
	}))
	defer server.Close()
	require.NoError(t, m.importCatalog(t.Context(), api.New(server.URL, "token")))
	require.Len(t, kept, 1)
	return <-kept
}

func TestAnUnchangedCatalogueKeepsRestoredValues(t *testing.T) {
	m := newStarter(t)
	require.False(t, m.keepsValues(t, "first"))
	require.True(t, m.keepsValues(t, "first"))
	require.True(t, m.keepsValues(t, "recovered"))
	m.Catalog.CSV = []byte("id\nb\n")
	require.False(t, m.keepsValues(t, "recovered"))
}
