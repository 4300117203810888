package main

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin/backup"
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
