package local

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

func TestALateManifestIsWrittenDuringTheWaitForABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manifest := Manifest{Nodes: []Node{{ID: "n1"}}} // with no URL, it never reports a restore
		m := &machine{Config: Config{Dir: filepath.Join(t.TempDir(), "data"), Notes: io.Discard}, cluster: &clusterfile.File{}}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		m.writeManifestLater(ctx, manifest)
		go func() { assert.NoError(t, m.importAfterRestore(ctx, manifest.Nodes)) }()

		time.Sleep(time.Minute + roomPoll/2) // with no folder, each write fails as on a full disk
		require.NoError(t, os.Mkdir(m.Dir, 0o700))
		time.Sleep(roomPoll)
		require.FileExists(t, m.path(ManifestName))
	})
}
