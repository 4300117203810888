package cli

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/backup"
)

func TestABackupReplacesNoFileButAnOlderBackupOfItsCluster(t *testing.T) {
	backUp := func(cluster string) []byte {
		stream, err := ledger.OpenMemory().Backup(ledger.Origin{Cluster: cluster}, nil, nil)
		require.NoError(t, err)
		defer stream.Close()
		data, err := io.ReadAll(stream)
		require.NoError(t, err)
		return data
	}
	own, folder := backUp("own"), t.TempDir()
	next, err := backup.Read(bytes.NewReader(own), filepath.Join(folder, "next"))
	require.NoError(t, err)
	defer next.Close()
	replaces := func(content []byte) error {
		path := filepath.Join(folder, "file")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return checkNothingIsLost(path, next, filepath.Join(folder, "earlier"))
	}
	require.NoError(t, replaces(nil))
	require.NoError(t, replaces(own))
	for _, content := range [][]byte{[]byte(`{"secret": "of the cluster"}`), own[:len(own)-1], backUp("another")} {
		require.ErrorContains(t, replaces(content), "was kept")
	}
}

func TestABackupGoesWhereItsLinksLead(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		stream, _ := ledger.OpenMemory().Backup(ledger.Origin{Cluster: "own"}, nil, nil) // of an empty ledger in memory
		defer stream.Close()
		_, _ = io.Copy(w, stream) // the command checks what it gets
	}))
	defer server.Close()
	folder := t.TempDir()
	link, target := filepath.Join(folder, "latest"), filepath.Join(t.TempDir(), "ledger.backup")
	require.NoError(t, os.Symlink("offsite", link))
	require.NoError(t, os.Symlink(target, filepath.Join(folder, "offsite")))
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	cmd.SetOut(io.Discard)
	for range 2 { // the first makes the file
		require.NoError(t, runBackup(cmd, []string{link}, api.New(server.URL, "token")))
		require.FileExists(t, target)
		_, err := os.Readlink(link)
		require.NoError(t, err)
	}
}
