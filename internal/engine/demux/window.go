//go:build libav

package demux

// A window lets several demuxers go through a file side by side, while the file is fetched only once, and ahead
// of them. It keeps the chunks that were last used, and holds a demuxer back that would leave another behind.
//
// A demuxer waits only for one that is behind it, so the hindmost always goes on. One that has jumped far away is
// not waited for. That may cost a second fetch, and never changes what anybody reads.

import (
	"io"
	"slices"
	"sync"
)

const (
	chunkSize = 1 << 20
	// A reader fetches chunksAhead beyond its own, and may be up to maxLead ahead of another.
	chunksAhead = 4
	maxLead     = 12
	keptChunks  = 2 * (chunksAhead + maxLead)
)

type window struct {
	source  Source
	fetches sync.WaitGroup

	mu      sync.Mutex
	changed *sync.Cond // a chunk has come, or a reader has moved
	chunks  []*chunk   // the last used comes last
	readers []*windowReader
	closed  bool
}

type chunk struct {
	number int64
	data   []byte
	ready  bool
	err    error
}

// windowReader is one demuxer's view of the file. It implements Source.
type windowReader struct {
	*window
	at int64 // the chunk that it last read
}

func newWindow(source Source) *window {
	w := &window{source: source}
	w.changed = sync.NewCond(&w.mu)
	return w
}

// ReadAhead gives a view of a source for one demuxer that goes through all of it. Its reads end with stop.
func ReadAhead(source Source) (_ Source, stop func()) {
	w := newWindow(source)
	return w.reader(), w.close
}

// reader gives one that neither waits nor is waited for.
func (w *window) reader() *windowReader { return &windowReader{window: w} }

// join has the reader keep pace with the others, from where the first of them is.
func (r *windowReader) join() *windowReader {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.readers) > 0 {
		r.at = r.readers[0].at
	}
	r.readers = append(r.readers, r)
	return r
}

// leave stops the others waiting for the reader. It may still read.
func (r *windowReader) leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.readers = slices.DeleteFunc(r.readers, func(other *windowReader) bool { return other == r })
	r.changed.Broadcast()
}

// close fails all further reads, and returns once the source is no longer in use.
func (w *window) close() {
	w.mu.Lock()
	w.closed = true
	w.changed.Broadcast()
	w.mu.Unlock()
	w.fetches.Wait()
}

func (w *window) Size() int64 { return w.source.Size() }

// Prefetch does nothing, since the window looks ahead by itself.
func (*window) Prefetch(_, _ int64) {}

func (r *windowReader) ReadAt(p []byte, offset int64) (n int, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for n < len(p) {
		at := offset + int64(n)
		if at < 0 || at >= r.Size() {
			return n, io.EOF
		}
		c, err := r.await(at / chunkSize)
		if err != nil {
			return n, err
		}
		n += copy(p[n:], c.data[at%chunkSize:])
	}
	return n, nil
}

// await moves the reader to a chunk, and gives that. It is good until the lock is next released.
func (r *windowReader) await(number int64) (*chunk, error) {
	onward := number == r.at+1
	if number != r.at {
		r.at = number
		r.changed.Broadcast()
	}
	for onward && r.leadsTooFar() && !r.closed {
		r.changed.Wait()
	}
	for !r.closed {
		c := r.fetch(number)
		for next := number + 1; onward && next <= number+chunksAhead && next*chunkSize < r.Size(); next++ {
			r.fetch(next)
		}
		if c.ready {
			return c, c.err
		}
		onward = false
		r.changed.Wait()
	}
	return nil, io.ErrClosedPipe
}

func (r *windowReader) leadsTooFar() bool {
	return slices.Contains(r.readers, r) && slices.ContainsFunc(r.readers, func(other *windowReader) bool {
		lead := r.at - other.at
		return maxLead < lead && lead <= 2*maxLead
	})
}

// fetch gives a chunk, which it begins to read if the window lacks it.
func (w *window) fetch(number int64) *chunk {
	if i := slices.IndexFunc(w.chunks, func(c *chunk) bool { return c.number == number }); i >= 0 {
		c := w.chunks[i]
		w.chunks = append(slices.Delete(w.chunks, i, i+1), c)
		return c
	}
	c := &chunk{number: number, data: w.buffer()[:min(chunkSize, w.Size()-number*chunkSize)]}
	w.chunks = append(w.chunks, c)
	w.fetches.Go(func() {
		_, err := w.source.ReadAt(c.data, number*chunkSize)
		w.mu.Lock()
		defer w.mu.Unlock()
		c.ready, c.err = true, err
		w.changed.Broadcast()
	})
	return c
}

// buffer takes that of the chunk which has been unused for longest, once the window is full.
func (w *window) buffer() []byte {
	oldest := slices.IndexFunc(w.chunks, func(c *chunk) bool { return c.ready })
	if len(w.chunks) < keptChunks || oldest < 0 {
		return make([]byte, chunkSize)
	}
	data := w.chunks[oldest].data
	w.chunks = slices.Delete(w.chunks, oldest, oldest+1)
	return data[:chunkSize]
}
