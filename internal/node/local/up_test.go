package local

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

func TestALateManifestIsWrittenDuringTheWaitForABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manifest := Manifest{Nodes: []Node{{ID: "n1"}}} // with no URL, it never reports a restore
		waitIn := func(wait func(context.Context, *machine)) (written bool) {
			// The disk was full at the start, and has room now.
			m := &machine{Config: Config{Dir: t.TempDir(), Notes: io.Discard}, cluster: &clusterfile.File{}, unwritten: &manifest}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			wait(ctx, m)
			return exists(m.path(ManifestName))
		}
		require.True(t, waitIn(func(ctx context.Context, m *machine) { m.awaitRemoval(ctx) }))

		written := waitIn(func(ctx context.Context, m *machine) { require.NoError(t, m.importAfterRestore(ctx, manifest.Nodes)) })
		known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, written) })
	})
}
