package peer

import (
	"bufio"
	"net"
	"sync"
)

const (
	tlsRecord = 16 << 10
	batchSize = 16*tlsRecord + 1<<10 // with the records' own bytes
)

var batches = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, batchSize) }}

// batcher lies under TLS, which makes a system call for each record. A segment is a hundred of
// them, and each may wake its reader.
type batcher struct {
	net.Conn
	mu    sync.Mutex // TLS may send an alert at any time
	batch *bufio.Writer
}

func (b *batcher) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.batch != nil {
		return b.batch.Write(p)
	}
	return b.Conn.Write(p)
}

// gather sends in batches all that is written during write. Only one may be under way.
func (b *batcher) gather(write func() (int, error)) (int, error) {
	batch := batches.Get().(*bufio.Writer)
	batch.Reset(b.Conn)
	b.mu.Lock()
	b.batch = batch
	b.mu.Unlock()

	n, err := write()

	b.mu.Lock()
	defer b.mu.Unlock()
	b.batch = nil
	if err == nil {
		err = batch.Flush()
	}
	batch.Reset(nil)
	batches.Put(batch)
	return n, err
}
