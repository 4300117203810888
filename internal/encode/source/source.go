package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Source is an open media file. Its methods may be called concurrently.
type Source struct {
	library *Library
	known   *known
	cache   *cache
	ahead   int64         // the most blocks that are read ahead unasked
	title   media.TitleID // or empty, in an import

	ctx   context.Context
	close context.CancelFunc

	waits waits
	queue queue

	mu     sync.Mutex
	failed error
}

func (l *Library) newSource(ctx context.Context, k *known, c *cache) *Source {
	s := &Source{library: l, known: k, cache: c}
	s.ctx, s.close = context.WithCancel(ctx)
	return s
}

// Size is the file's length in bytes.
func (s *Source) Size() int64 { return s.known.size }

// Record says where the file is and how to know it. It has no recipe.
func (s *Source) Record() media.Source { return s.known.record }

// ReadAt implements io.ReaderAt. It gives only bytes that the file had when it was imported.
func (s *Source) ReadAt(p []byte, offset int64) (n int, _ error) {
	if offset < 0 {
		return 0, errors.New("a read before the start of the source")
	}
	defer s.waits.begin()()
	for n < len(p) {
		at := offset + int64(n)
		if at >= s.Size() {
			return n, io.EOF
		}
		data, err := s.block(at / blockSize)
		if err != nil {
			return n, s.fail(fmt.Errorf("read at byte %d: %w", at, err))
		}
		n += copy(p[n:], data[at%blockSize:])
	}
	return n, nil
}

func (s *Source) block(number int64) ([]byte, error) {
	// A decoder tries again after a failed read, and would wait out the same fault many times.
	if err := errors.Join(s.Err(), s.ctx.Err()); err != nil {
		return nil, err
	}
	b := s.start(number)
	s.readAhead(number)
	if err := b.await(s.ctx); err != nil {
		return nil, err
	}
	if k := s.known; s.title != "" && k.digest == nil && !b.proved && !k.recorded(b.version) {
		if lent := s.library.lent(k, number); lent.await(s.ctx) == nil {
			s.touched(b.version)
			b = lent
		}
	}
	if err := s.prove(number, b); err != nil {
		return nil, err
	}
	if s.title != "" && s.known.digest == nil {
		s.library.seen.add(s.title, number, b.sum())
	}
	return b.data, nil
}

func (s *Source) start(number int64) *block {
	if s.cache == s.library.cache {
		return s.library.shared(s.known, number)
	}
	return s.cache.start(blockKey{file: s.known.serial.Load(), number: number}, func() (piece, error) { return s.known.fetch(s.ctx, number) })
}

func (s *Source) fail(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failed == nil {
		s.failed = err
	}
	return s.failed
}

// Err is the first failure of a read. Nothing made from the source may be used before this is checked.
func (s *Source) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failed
}

// Waiting reports whether a read is held up, and has been for long enough to matter.
func (s *Source) Waiting() bool { return s.waits.long() }

// Waited is for how long, in all, some read has been held up.
func (s *Source) Waited() time.Duration { return s.waits.sum() }

// Close ends the source's reads.
func (s *Source) Close() error {
	s.close()
	return nil
}
