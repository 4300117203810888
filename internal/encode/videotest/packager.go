package videotest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
)

// findPackager looks for shaka-packager's program in the node_modules of any folder above the test's.
func findPackager(t testing.TB) string {
	t.Helper()
	need.FullRun(t, "it needs shaka-packager")
	name := "packager-linux-" + strings.Replace(runtime.GOARCH, "amd64", "x64", 1)
	folder, err := os.Getwd()
	require.NoError(t, err)
	for ; folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		path, err := exec.LookPath(filepath.Join(folder, "node_modules", "shaka-packager", "bin", name))
		if err == nil {
			return path
		}
	}
	need.Missing(t, "shaka-packager: run npm ci")
	return ""
}

// Repackage has shaka-packager rewrite the "video" or the "audio" of a fragmented MP4.
func Repackage(t testing.TB, mp4 []byte, stream string, options ...string) []byte {
	t.Helper()
	folder := t.TempDir()
	in, out := filepath.Join(folder, "in.mp4"), filepath.Join(folder, "out.mp4")
	require.NoError(t, os.WriteFile(in, mp4, 0o600))
	job := fmt.Sprintf("in=%s,stream=%s,output=%s", in, stream, out)
	complaints, err := exec.Command(findPackager(t), append([]string{job, "--temp_dir", folder}, options...)...).CombinedOutput()
	require.NoError(t, err, "%s", complaints)
	return read(t, out)
}

// Decrypt has shaka-packager, which shares no code with wick, undo Common Encryption. The key is KID:KEY, in hexadecimal.
func Decrypt(t testing.TB, mp4 []byte, stream, key string) []byte {
	t.Helper()
	id, secret, _ := strings.Cut(key, ":")
	return Repackage(t, mp4, stream, "--enable_raw_key_decryption", "--keys", "key_id="+id+":key="+secret)
}
