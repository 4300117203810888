package origin

import (
	"sync"

	"github.com/wick-cluster/wick/internal/storage/buffer"
)

// A viewer's playlist of a long film is as large as a small segment, and no two viewers share one. Clients that read
// nothing would each keep theirs in memory. But a playlist or a still can be made again, to the same bytes and
// quickly. So it needs neither a turn nor the spool: when room is short the oldest are dropped, and a reply whose
// client reads on makes its own again.

// remadeFrom is the size from which a body counts. A socket takes a smaller one at once.
const remadeFrom = 16 << 10

// remade holds the bodies that can be made again, in a fixed amount of memory.
type remade struct {
	limit int64

	mu   sync.Mutex
	held queue // oldest first
}

// add never waits. The newest parcel stays, whatever its size.
func (r *remade) add(bytes *buffer.Buffer) *parcel {
	p := &parcel{size: int64(len(bytes.Bytes())), content: heap{bytes}}
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.held.Len() > 0 && r.held.bytes+p.size > r.limit {
		r.drop(r.held.first())
	}
	p.moveTo(&r.held)
	return p
}

func (r *remade) close(p *parcel) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drop(p)
}

func (*remade) drop(p *parcel) {
	p.moveTo(nil)
	p.replace(nil)
}

// sendRemade answers with some bytes, and releases them. remake gives the same again, and must not keep them itself.
func (x *exchange) sendRemade(contentType []string, c caching, bytes *buffer.Buffer, remake func() (*buffer.Buffer, error)) {
	f := newFile(contentType, c, bytes.Bytes())
	if f.body.size() < remadeFrom {
		x.send(f)
		bytes.Release()
		return
	}
	first := x.remade.add(bytes)
	f.body = body{payload: &payload{size: first.size, release: x.remade.close, parcel: first, again: func(int64) (*parcel, error) {
		bytes, err := remake()
		if err != nil {
			return nil, err
		}
		return x.remade.add(bytes), nil
	}}}
	defer f.body.payload.close()
	x.send(f)
}
