package disk_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/storage/disk"
)

func TestAStoreTellsAFolderThatIsAwayFromOneThatWasDeleted(t *testing.T) {
	dir, away := filepath.Join(t.TempDir(), "segments"), filepath.Join(t.TempDir(), "away")
	s, err := disk.Open(disk.Config{Dir: dir})
	require.NoError(t, err)
	leave := func() {
		require.NoError(t, s.Rediscover())
		require.NoError(t, os.Rename(dir, away))
		require.ErrorIs(t, s.Rediscover(), disk.ErrAway)
		require.NoError(t, s.WriteNote("note", nil)) // which makes a new folder
		require.ErrorIs(t, s.Rediscover(), disk.ErrAway)
	}

	leave()
	require.NoError(t, os.RemoveAll(dir))
	require.NoError(t, os.Rename(away, dir))
	leave()
	require.NoError(t, os.RemoveAll(away))
	leave() // the new folder has taken its place
}
