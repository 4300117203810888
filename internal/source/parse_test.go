package source

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Readers index a digest by extent, so one that is accepted must have a hash for the file's last block.
func FuzzStoredSource(f *testing.F) {
	f.Add(`5000 bytes, ETag "a1", sample e4a900a832acc8a2`, digest{7}.encode())
	f.Add(`5000 bytes, ETag "a1" as successor b2, sample e4`, digest{7, 8}.encode())
	f.Add("-1 bytes, , sample 0", []byte{})
	f.Fuzz(func(t *testing.T, text string, data []byte) {
		file, err := parseFingerprint(text)
		if err != nil {
			return
		}
		require.Equal(t, text, file.String())
		hashes, err := parseDigest(data, file.size)
		if err != nil || len(data) == 0 {
			return
		}
		require.Equal(t, data, hashes.encode())
		lastExtent := (blocksIn(file.size) - 1) / extentOf(file.size)
		require.Len(t, hashes, int(lastExtent)+1)
	})
}
