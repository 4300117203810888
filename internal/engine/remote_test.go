//go:build libav

package engine

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/wire"
)

// remoteOf has a node answer for a random file, and counts the requests.
func remoteOf(t *testing.T, size int) (_ *remote, file []byte, requests *atomic.Int64) {
	file, requests = make([]byte, size), new(atomic.Int64)
	_, _ = rand.NewChaCha8([32]byte{}).Read(file) // it never fails
	near, far := net.Pipe()
	var node sync.WaitGroup
	node.Go(func() {
		conn := wire.NewConn(far, far)
		for m := (wire.Message{}); conn.Receive(&m) == nil; {
			requests.Add(1)
			_, _ = conn.Answer(bytes.NewReader(file), *m.Read, nil) // the reader would fail
		}
	})
	t.Cleanup(func() {
		near.Close()
		node.Wait()
	})
	return &remote{turn: new(sync.Mutex), conn: wire.NewConn(near, near), size: int64(size)}, file, requests
}

func TestARemoteSourceReadsLikeItsFile(t *testing.T) {
	source, file, _ := remoteOf(t, 3*nodeBlock+1000)
	random, offset := rand.New(rand.NewPCG(1, 2)), 0
	for range 300 {
		got := make([]byte, 1+random.IntN(200_000))
		want := make([]byte, len(got))
		wantCount, wantErr := bytes.NewReader(file).ReadAt(want, int64(offset))
		count, err := source.ReadAt(got, int64(offset))
		require.Equal(t, wantErr, err)
		require.True(t, bytes.Equal(want[:wantCount], got[:count]), "%d bytes at %d", len(got), offset)
		offset = []int{offset + count, offset + count + 50_000, offset + count/2, random.IntN(len(file))}[random.IntN(4)]
	}
}

func TestReadingOnTakesOneRequestABlock(t *testing.T) {
	source, file, requests := remoteOf(t, 3*nodeBlock)
	all, err := io.ReadAll(io.NewSectionReader(source, 0, source.Size()))
	require.NoError(t, err)
	require.True(t, bytes.Equal(file, all))
	require.EqualValues(t, 1+3, requests.Load())
}
