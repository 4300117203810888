package ledger

import (
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

// The panic is on a goroutine of Pebble's, so it needs a process of its own.
func TestAFailedSyncOfTheManifestEndsNoProcess(t *testing.T) {
	const inChild = "WICK_TEST_FAIL_MANIFEST"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		out, _ := child.CombinedOutput()
		known.Bug(t, func(t require.TestingT) { require.NotContains(t, string(out), "panic: ledger: MANIFEST") })
		return
	}
	var fails atomic.Bool
	f := onDisk(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST") && fails.Load() {
			return errorfs.ErrInjected
		}
		return nil
	})), "ledger").seeded()
	fails.Store(true)
	_, err := f.Flush()
	require.Error(t, err)
}
