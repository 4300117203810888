//go:build libav

package probe

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadCodestream(f *testing.F) {
	sample, err := os.ReadFile("../../encode/pool/testdata/high-throughput.j2c")
	require.NoError(f, err)
	require.Equal(f, codestream{highThroughput: true, depth: 8}, readCodestream(sample))
	f.Add(sample)
	f.Fuzz(func(t *testing.T, packet []byte) { require.LessOrEqual(t, readCodestream(packet).depth, 128) })
}
