package ledger

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// harmed makes a ledger on disk, and changes the bytes of its one file that matches a pattern.
// A nil result deletes the file.
func harmed(t *testing.T, pattern string, harm func([]byte) []byte) (dir string) {
	dir = t.TempDir()
	f := onDisk(t, vfs.Default, dir)
	f.run(Command{Titles: catalogue(5000)})
	_, err := f.Flush()
	require.NoError(t, err)
	require.NoError(t, f.Close())

	paths, _ := filepath.Glob(filepath.Join(dir, pattern))
	require.Len(t, paths, 1)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	data = harm(data)
	if data == nil {
		require.NoError(t, os.Remove(paths[0]))
	} else {
		require.NoError(t, os.WriteFile(paths[0], data, 0o600))
	}
	return dir
}

func TestOpenRecognizesDamage(t *testing.T) {
	for _, pattern := range []string{"*.sst", "MANIFEST-*"} {
		for name, harm := range map[string]func([]byte) []byte{
			"deleted":   func([]byte) []byte { return nil },
			"cut short": func(data []byte) []byte { return data[:10] },
			"zeroed":    func(data []byte) []byte { return make([]byte, len(data)) },
		} {
			t.Run(pattern+" "+name, func(t *testing.T) {
				_, err := Open(harmed(t, pattern, harm), nil)
				require.ErrorIs(t, err, ErrDamaged)
			})
		}
	}
}

func TestOpenRecognizesRottenOptions(t *testing.T) {
	_, err := Open(harmed(t, "OPTIONS-*", func(data []byte) []byte {
		return bytes.Replace(data, []byte("Bytewise"), []byte("Bytewose"), 1)
	}), nil)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestRotThatAReadFindsIsRemembered(t *testing.T) {
	dir := harmed(t, "*.sst", func(data []byte) []byte {
		data[len(data)/2] ^= 1
		return data
	})
	f := onDisk(t, vfs.Default, dir)
	_, err := f.TitlesByPopularity(nil, 5000)
	require.Error(t, err)
	<-f.Damaged()
	require.NoError(t, f.Close())

	_, err = Open(dir, nil)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestALedgerInUseIsNotDamaged(t *testing.T) {
	dir := t.TempDir()
	onDisk(t, vfs.Default, dir)
	_, err := Open(dir, nil)
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrDamaged)
}
