//go:build linux

package page

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestThePagesPlayerIsThePublishedOne(t *testing.T) {
	rig.NodeJS(t)
	for _, name := range []string{"LICENSE", "dist/hls.min.js"} {
		published, err := os.ReadFile(filepath.Join(rig.Root(), "node_modules/hls.js", name))
		require.NoError(t, err)
		own, err := os.ReadFile(filepath.Join(rig.Root(), "internal/operate/page/hls.js", filepath.Base(name)))
		require.NoError(t, err)
		require.Equal(t, media.Sum(published), media.Sum(own), "copy node_modules/hls.js/%s to internal/operate/page/hls.js", name)
	}
}
