package ledger

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestADiskThatGoesOnFailingItsSyncsFailsTheOpeningWithAnError(t *testing.T) {
	mem := vfs.NewCrashableMem()
	f := onDisk(t, mem, "ledger").seeded()
	_, err := f.Flush()
	require.NoError(t, err)
	require.NoError(t, f.Close())

	isManifest := func(path string) bool { return strings.Contains(path, "MANIFEST") }
	isFolder := func(path string) bool { return path == "ledger" }
	for _, fails := range []func(string) bool{isManifest, isFolder} {
		for sound := int32(0); ; sound++ { // the syncs that pass first
			left := mem.CrashClone(vfs.CrashCloneCfg{})
			var syncs atomic.Int32
			l, err := open(errorfs.Wrap(left, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSync && fails(op.Path) && syncs.Add(1) > sound {
					return errorfs.ErrInjected
				}
				return nil
			})), "ledger", nil)
			if err == nil {
				require.Positive(t, sound)
				_ = l.Close()
				break
			}
			require.NotErrorIs(t, err, ErrDamaged)
			require.Equal(t, 1, onDisk(t, left.CrashClone(vfs.CrashCloneCfg{}), "ledger").TitleCount())
		}
	}
}
