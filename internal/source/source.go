package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// Source is an open media file. Its methods may be called concurrently.
type Source struct {
	library *Library
	known   *knownSource
	pass    *pass // through which an import reads
	cache   *cache
	ahead   int64         // the most blocks that are read ahead unasked
	title   media.TitleID // or empty, in an import

	copies copies // empty if the file has one location

	ctx   context.Context
	close context.CancelFunc

	// unchecked lets it be read without a digest. See Remake.
	unchecked bool

	waits waits
	queue queue

	// digested gives what is known of the source once that has a digest.
	digested func() (*knownSource, error)

	mu     sync.Mutex
	failed error
}

func (l *Library) newSource(ctx context.Context, k *knownSource, c *cache) *Source {
	s := &Source{library: l, known: k, cache: c}
	s.ctx, s.close = context.WithCancel(ctx)
	s.digested = sync.OnceValues(s.awaitDigest)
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
	if s.pass != nil {
		return s.pass.block(number)
	}
	if s.copies.each != nil {
		return s.blockOfAnyCopy(number)
	}
	k, err := s.digested()
	if err != nil {
		return nil, err
	}
	b := s.start(k, number)
	s.readAhead(k, number)
	if err := b.await(s.ctx); err != nil {
		return nil, err
	}
	if s.unchecked {
		return b.data, nil
	}
	want, err := s.library.sumOf(s.ctx, k, number)
	if err != nil {
		return nil, err
	}
	if b.sum() == want {
		return b.data, nil
	}
	// The block may have lain in a cache, here or on its owner, since before the file was put right.
	k.serial.Store(serials.Add(1))
	fresh, err := s.library.fetchBlock(s.ctx, k, number)
	if err != nil {
		return nil, err
	}
	if xxhash.Sum64(fresh.data) != want {
		return nil, k.differsIn(number / extentOf(k.size))
	}
	return fresh.data, nil
}

func (s *Source) start(k *knownSource, number int64) *block {
	return s.library.readBlock(s.ctx, s.cache, k, number)
}

// ErrUndigested says that a source can't be used yet.
var ErrUndigested = errors.New("an earlier release imported it without a digest, so it is being read whole first")

// Remake spares a lost segment the wait for its source's digest, since its own hash shows whether the bytes were right.
// Call it before any read, and only for work that keeps nothing of what it reads for another segment.
func (s *Source) Remake(key media.Key) {
	digester := s.library.config.Digester
	s.unchecked = s.known.state() == Undigested && digester != nil && digester.Recorded(key)
}

// awaitDigest waits for an Undigested source's digest for as long as a read waits for a slow store.
func (s *Source) awaitDigest() (*knownSource, error) {
	if s.known.state() != Undigested || s.unchecked {
		return s.known, nil
	}
	digester := s.library.config.Digester
	if digester == nil {
		return nil, passing("%w", ErrUndigested)
	}
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	record, err := digester.Digest(ctx, s.title)
	switch {
	case errors.Is(err, encode.ErrSource), errors.Is(err, encode.ErrSourceUnavailable):
		return nil, err
	case err != nil, record.Digest == nil:
		return nil, cmp.Or(s.ctx.Err(), passing("%w", ErrUndigested))
	}
	return s.library.recall(&record)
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
