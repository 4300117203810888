//go:build libav

package demux

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type countedSource struct {
	*bytes.Reader
	read atomic.Int64
}

func (s *countedSource) ReadAt(p []byte, offset int64) (int, error) {
	s.read.Add(int64(len(p)))
	return s.Reader.ReadAt(p, offset)
}

func (*countedSource) Prefetch(_, _ int64) {}

func noisySource() (*countedSource, []byte) {
	content := make([]byte, 4*keptChunks*chunkSize+123)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return &countedSource{Reader: bytes.NewReader(content)}, content
}

func TestReadersOfAnySpeedShareOneFetch(t *testing.T) {
	source, content := noisySource()
	synctest.Test(t, func(t *testing.T) {
		w := newWindow(source)
		var reading sync.WaitGroup
		for pause, r := range []*windowReader{w.reader().join(), w.reader().join(), w.reader().join()} {
			reading.Go(func() {
				defer r.leave()
				piece := make([]byte, 300_000)
				for at := 0; at < len(content); at += len(piece) {
					time.Sleep(time.Duration(pause) * time.Second)
					n, _ := r.ReadAt(piece, int64(at))
					assert.True(t, bytes.Equal(content[at:min(len(content), at+len(piece))], piece[:n]))
				}
			})
		}
		reading.Wait()
		w.close()
	})
	require.EqualValues(t, len(content), source.read.Load())
}

func TestReadersThatJumpGetTheRightBytesAndAllFinish(t *testing.T) {
	source, content := noisySource()
	w := newWindow(source)
	var reading sync.WaitGroup
	for seed := range uint64(4) {
		r, random := w.reader().join(), rand.New(rand.NewPCG(seed, 0))
		reading.Go(func() {
			defer r.leave()
			piece, at := make([]byte, 700_000), 0
			for range 500 {
				if random.IntN(20) == 0 || at >= len(content) {
					at = random.IntN(len(content))
				}
				n, _ := r.ReadAt(piece, int64(at))
				assert.True(t, bytes.Equal(content[at:min(len(content), at+len(piece))], piece[:n]))
				at += n
			}
		})
	}
	reading.Wait()
	w.close()
	_, err := w.reader().join().ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, io.ErrClosedPipe)
}
