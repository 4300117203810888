package ledger

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// failingReads is a disk on which the files that match a pattern can't be read from one offset up to another.
func failingReads(pattern string, from, to int64, cause error) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		matches, _ := filepath.Match(pattern, filepath.Base(op.Path))
		reads := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
		if matches && reads && op.Offset >= from && op.Offset < to {
			return cause
		}
		return nil
	}))
}

func TestAFileThatCannotBeReadAtTheStartIsDamage(t *testing.T) {
	for _, pattern := range []string{"*.sst", "MANIFEST-*", "OPTIONS-*"} {
		dir := harmed(t, pattern, func(data []byte) []byte { return data })
		_, err := OpenOn(failingReads(pattern, 0, 1<<30, syscall.EIO), dir, nil)
		require.ErrorIs(t, err, ErrDamaged, pattern)
	}
}

func TestABadSectorThatAReadFindsIsRememberedButALackOfMemoryIsNot(t *testing.T) {
	for cause, damages := range map[error]bool{syscall.EIO: true, syscall.ENOMEM: false} {
		var middle int64
		dir := harmed(t, "*.sst", func(data []byte) []byte {
			middle = int64(len(data) / 2)
			return data
		})
		f := onDisk(t, failingReads("*.sst", middle-8192, middle, cause), dir)
		_, err := f.TitlesByPopularity(nil, 5000)
		require.ErrorIs(t, err, cause)
		require.NoError(t, f.Close())

		reopened, err := Open(dir, nil)
		if damages {
			require.ErrorIs(t, err, ErrDamaged)
			<-f.Damaged()
		} else {
			require.NoError(t, err)
			require.NoError(t, reopened.Close())
		}
	}
}
