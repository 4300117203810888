package videotest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
)

// CacheVariable names the environment variable that gives a folder in which the tests of one run share their clips.
const CacheVariable = "TEST_CLIPS"

// Clip has ffmpeg write a file into a temporary folder, and gives its path. The test may change the file.
func Clip(t testing.TB, name string, args ...string) string {
	t.Helper()
	need.Program(t, "ffmpeg")
	folder, cache := t.TempDir(), os.Getenv(CacheVariable)
	path := filepath.Join(folder, name)
	cached := filepath.Join(cache, fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q", name, args))))
	// A file that another test wrote may have changed under the same arguments.
	readsFiles := slices.ContainsFunc(args, func(arg string) bool { return strings.Contains(arg, os.TempDir()) })
	isCacheable := cache != "" && !readsFiles
	if content, err := os.ReadFile(cached); isCacheable && err == nil {
		require.NoError(t, os.WriteFile(path, content, 0o644))
		return path
	}
	FFmpeg(t, append(slices.Clone(args), path)...)
	if written, err := os.ReadDir(folder); isCacheable && err == nil && len(written) == 1 && written[0].Name() == name {
		require.NoError(t, os.MkdirAll(cache, 0o755))
		require.NoError(t, renameio.WriteFile(cached, read(t, path), 0o644))
	}
	return path
}
