//go:build libav

package engine

import (
	"io"
	"sync"

	"github.com/wick-cluster/wick/internal/encode/wire"
)

// nodeBlock is the unit in which a node reads and checks a source.
const nodeBlock = 1 << 20

// remote is the source of whichever job is being done, as the node reads it.
//
// Each request wakes two processes, which costs more than its bytes do. So a read that follows on from the last
// takes the rest of its block too. The node has that at hand, so it can neither fail nor wait.
type remote struct {
	turn *sync.Mutex // the node answers one request at a time
	conn *wire.Conn
	size int64

	next   int64 // where the last read ended
	kept   []byte
	keptAt int64
}

func (r *remote) Size() int64 { return r.size }

func (r *remote) ReadAt(p []byte, offset int64) (n int, _ error) {
	r.turn.Lock()
	defer r.turn.Unlock()
	for n < len(p) {
		at := offset + int64(n)
		if at < 0 || at >= r.size {
			return n, io.EOF
		}
		got, err := r.readSome(p[n:], at)
		n += got
		r.next = offset + int64(n)
		if err != nil {
			return n, err
		}
	}
	return n, nil
}

func (r *remote) readSome(p []byte, at int64) (int, error) {
	const smallGap = 128 << 10 // a reader of audio steps over the video
	if at >= r.keptAt && at < r.keptAt+int64(len(r.kept)) {
		return copy(p, r.kept[at-r.keptAt:]), nil
	}
	rest := min(nodeBlock-at%nodeBlock, r.size-at)
	followsOn := r.next > 0 && at >= r.next && at <= r.next+smallGap
	if !followsOn || rest <= int64(len(p)) {
		return r.conn.ReadAt(p[:min(int64(len(p)), r.size-at)], at)
	}
	if r.kept == nil {
		r.kept = make([]byte, nodeBlock)
	}
	got, err := r.conn.ReadAt(r.kept[:rest], at)
	r.kept, r.keptAt = r.kept[:got], at
	return copy(p, r.kept), err
}

func (r *remote) Prefetch(offset, length int64) {
	r.turn.Lock()
	defer r.turn.Unlock()
	_ = r.conn.Send(wire.Message{Prefetch: &wire.Range{Offset: offset, Length: length}}) // the next read fails too
}
