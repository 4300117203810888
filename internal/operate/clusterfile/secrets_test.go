package clusterfile

import (
	"encoding/base64"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/peer"
)

func saveAndLoad(t *testing.T, f *File) (loaded *File, text string) {
	path := filepath.Join(t.TempDir(), "wick.cluster")
	require.NoError(t, f.Save(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	return loaded, string(saved)
}

func TestAMachinesFileHasOnlyItsOwnKeys(t *testing.T) {
	operators := sample(t)
	alpha, text := saveAndLoad(t, operators.ForMachine("alpha"))
	require.Equal(t, operators.Identity(), alpha.Identity())
	require.Zero(t, alpha.Secrets)
	require.Empty(t, alpha.BackupKeys())
	backupKey := operators.BackupKeys()[0]
	for _, secret := range []string{"secret", operators.FirstToken(), hex.EncodeToString(backupKey[:]), base64.StdEncoding.EncodeToString(backupKey[:])} {
		require.NotContains(t, text, secret)
	}
	for _, m := range operators.Members {
		_, err := alpha.Credential(m.ID)
		require.Equal(t, m.Host == "alpha", err == nil, m.ID)
	}

	for old, cause := range map[string]string{`"token_key"`: "public key", `"folder_mark"`: "mark", `"key"`: "no certificate"} {
		_, err := parse([]byte(strings.Replace(text, old, `"other"`, 1)))
		require.ErrorContains(t, err, cause)
	}
	_, err := parse([]byte(strings.Replace(text, `"n1": {`, `"n3": {`, 1)))
	require.ErrorContains(t, err, "n3 has the certificate of n1")
}

func TestARotationKeepsTheMarksAndTheKeysOfOldBackups(t *testing.T) {
	f := sample(t)
	f.Shared = true
	f, _ = saveAndLoad(t, f)
	require.True(t, f.Shared)
	before, oldKey := f.Identity(), f.BackupKeys()[0]

	f.Secrets = f.Rotated()
	between := f.Secret.Authority()
	f.Secrets = f.Rotated()
	f, _ = saveAndLoad(t, f)
	after := f.Identity()
	require.False(t, f.Shared)
	require.Equal(t, []peer.Authority{before.Authority, between}, f.Outgoing)
	require.NotContains(t, f.Outgoing, after.Authority)
	require.Equal(t, []string{before.FolderMark, before.ArchiveMark, before.BackupMark}, []string{after.FolderMark, after.ArchiveMark, after.BackupMark})
	require.Contains(t, f.BackupKeys(), oldKey)
}
