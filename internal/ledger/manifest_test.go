package ledger

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestAFailedSyncOfTheManifestEndsNoProcess(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileWrite} {
		var failsOnce atomic.Bool
		mem := vfs.NewCrashableMem()
		disk := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && strings.Contains(op.Path, "MANIFEST") && failsOnce.CompareAndSwap(true, false) {
				return errorfs.ErrInjected
			}
			return nil
		}))
		f := onDisk(t, disk, "ledger").seeded()
		flushed, err := f.Flush()
		require.NoError(t, err)
		f.run(Command{Settings: []Setting{Switch(PrewarmPaused, true)}})

		failsOnce.Store(true)
		_, err = f.Flush()
		require.ErrorIs(t, err, errSealed)
		<-f.Damaged()
		require.ErrorIs(t, f.db.(*pebbleStore).options.FS.RemoveAll("ledger"), errSealed)
		require.Equal(t, 1, f.TitleCount())
		require.NoError(t, f.Close())

		// The failed edit may have reached the disk, or not.
		for _, left := range []vfs.FS{mem.CrashClone(vfs.CrashCloneCfg{}), mem} {
			again := onDisk(t, left, "ledger")
			_, paused := again.Setting(PrewarmPaused)
			require.GreaterOrEqual(t, again.Applied(), flushed)
			require.Equal(t, again.Applied() > flushed, paused)
			_, known, err := again.Title("film")
			require.NoError(t, err)
			require.True(t, known)
		}
	}
}
