package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestARestoreFailsIfItLeavesAnotherClustersArchiveBehind(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(api.RestoreResult{Foreign: true, Unsearched: "no such bucket"})
	}))
	t.Cleanup(server.Close)
	backup := filepath.Join(t.TempDir(), "ledger.backup")
	require.NoError(t, os.WriteFile(backup, []byte("any"), 0o600))
	out, err := execute("ledger", "restore", backup, "--server", server.URL, "--token", "any")
	require.ErrorContains(t, err, "not all copied")
	require.Contains(t, out, "no such bucket")
}
