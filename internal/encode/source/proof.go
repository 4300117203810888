package source

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// known is a source as the ledger has it, and what this node has proved about it.
type known struct {
	record media.Source
	store  store
	fingerprint
	digest digest // or nil

	// serial names its blocks in caches. It is replaced to disown them.
	serial atomic.Uint64
	// touched says that the store has had another version than the record's, whose blocks no owner passes on.
	touched     atomic.Bool
	firstSample sync.Once
	lender      atomic.Uint64 // the node that last had the record's version, when this one had another

	mu       sync.Mutex
	sums     map[int64][]uint64  // the hashes of the blocks of each stretch that has matched the digest
	missed   map[int64]time.Time // when no node had a stretch's sums
	sampled  *version            // the last one that was proved, if the record has only a stamp to go by
	refuted  *refutation
	restless time.Time // when it was found to have the right bytes, and no steady version
}

// refutation is a version that was read through, and found to differ.
type refutation struct {
	version
	cause error
	at    time.Time
}

var serials atomic.Uint64

func (l *Library) newKnown(record media.Source) (k *known, err error) {
	record.Recipe = nil
	k = &known{record: record, sums: map[int64][]uint64{}, missed: map[int64]time.Time{}}
	k.serial.Store(serials.Add(1))
	if k.fingerprint, err = parseFingerprint(record.Fingerprint); err != nil {
		return nil, err
	}
	if k.digest, err = parseDigest(record.Digest, k.size); err != nil {
		return nil, err
	}
	k.store, err = l.storeAt(record.Location, record.Within)
	if o, ok := k.store.(object); ok {
		o.version, o.imported = record.Version, k.fingerprint
		k.store = o
	}
	return k, err
}

func changed(format string, args ...any) error {
	return lasting("%w: %s", ErrChanged, fmt.Sprintf(format, args...))
}

func (f fingerprint) sameSize(v version) error {
	if v.size != f.size {
		return changed("it had %d bytes, and has %d", f.size, v.size)
	}
	return nil
}

func (k *known) fetch(ctx context.Context, number int64) (piece, error) {
	return fetch(ctx, proven{k.store}, number*blockSize, blockSize)
}

// byStamp reports whether the record knows its version only by the fingerprint's stamp.
func (k *known) byStamp() bool { return k.digest == nil && k.record.Mark == 0 }

// recorded reports whether the record was made of this very version, as far as the store can say.
func (k *known) recorded(v version) bool {
	if k.byStamp() {
		return v.size == k.size && v.stamp == k.stamp
	}
	return v.size == k.size && k.record.Mark != 0 && (k.record.Mark == hashMark(v) || k.record.Mark == hashOf(v.tag))
}

// describes reports whether a version is the record's, as far as that can be told without a digest.
func (k *known) describes(v version) bool {
	if k.byStamp() {
		return k.hasSampled(v)
	}
	return k.recorded(v)
}

// prove fails unless a block has the bytes that were imported.
func (s *Source) prove(number int64, b *block) error {
	k := s.known
	vouched := b.proved || k.describes(b.version)
	var err error
	if !vouched {
		err = k.sameSize(b.version)
	}
	switch {
	case err != nil:
	case k.digest != nil:
		if !vouched {
			s.touched(b.version)
		}
		err = s.proveByDigest(number, b, vouched)
	case !vouched:
		err = s.proveByFingerprint(b.version)
	}
	if err != nil && s.ctx.Err() == nil {
		k.serial.Store(serials.Add(1)) // the file may be put right
		if errors.Is(err, ErrChanged) {
			k.touched.Store(true) // which a block's owner would not notice
		}
	}
	return err
}

func (s *Source) touched(v version) {
	if s.known.touched.Store(true); v.mark != "" {
		s.askRenewal()
	}
}

func (s *Source) askRenewal() {
	if s.title != "" {
		s.library.config.Renewer.Touched(s.title)
	}
}

func (k *known) hasSampled(v version) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.sampled != nil && k.sampled.covers(v)
}

func (s *Source) proveByFingerprint(v version) error {
	err := s.sample()
	if err == nil && !s.known.describes(v) {
		return errUnsteady
	}
	return err
}

// sample proves the present version of a source that has no digest.
func (s *Source) sample() error {
	k := s.known
	now, v, steady, err := takeFingerprint(s.ctx, proven{k.store}, k.size)
	if err == nil {
		err = k.sameSamples(now)
	}
	if err == nil && !k.recorded(v) {
		s.touched(v)
		err = s.awaitSuccessor()
	}
	if err == nil && steady {
		k.mu.Lock()
		k.sampled = &v
		k.mu.Unlock()
	}
	return err
}

// awaitSuccessor waits for the verdict on a file that was touched before it had a digest. It fails even
// if the file is taken: what has been read under the old record may be of another cut, so the work
// must start over under the new one.
func (s *Source) awaitSuccessor() error {
	if s.title == "" {
		return errUnsteady
	}
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	if err := s.library.config.Renewer.Prove(ctx, s.title); errors.Is(err, encode.ErrSource) {
		return err
	}
	return passing("%w, so it is used only once it has given the title's saved segments again", ErrUnproven)
}

func (f fingerprint) sameSamples(now fingerprint) error {
	if now.size != f.size || now.sample != f.sample {
		return changed("it was %s, and is %s", f, now)
	}
	return nil
}

func (f fingerprint) differsIn(stretch int64) error {
	length := stretchOf(f.size) * blockSize
	return changed("it differs between bytes %d and %d", stretch*length, min((stretch+1)*length, f.size))
}

// proveByDigest holds a block to its sum. Only while no node has the sums of a long stretch, and Renew is
// reading them, does it take the store's word for a version. It never does for a broken title.
func (s *Source) proveByDigest(number int64, b *block, vouched bool) (err error) {
	length := stretchOf(s.known.size)
	stretch := number / length
	sums := s.library.sumsOf(s.ctx, s.known, stretch)
	if sums == nil && length > shortStretch {
		if s.askRenewal(); vouched && !s.library.config.Renewer.Broken(s.title) {
			return s.ctx.Err()
		}
	}
	if sums == nil {
		if sums, err = s.readSums(stretch); err != nil {
			return err
		}
	}
	if b.sum() != sums[number%length] {
		return s.known.differsIn(stretch)
	}
	return nil
}

func (s *Source) readSums(stretch int64) ([]uint64, error) {
	r := s.known.runOf(stretch)
	r.Sums = make([]uint64, r.Count)
	err := inParallel(s.ctx, r.First, r.First+r.Count, func(ctx context.Context, n int64) error {
		b := s.start(n)
		if err := b.await(ctx); err != nil {
			return err
		}
		r.Sums[n-r.First] = b.sum()
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case !s.known.adopt(stretch, r.Sums):
		return nil, s.known.differsIn(stretch)
	}
	s.library.shelf.put(r)
	return r.Sums, nil
}

// inParallel calls read for the numbers from first to just before end, until one fails.
func inParallel(ctx context.Context, first, end int64, read func(context.Context, int64) error) error {
	reads, live := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce / 2)
	for n := first; n < end && live.Err() == nil; n++ {
		reads.Go(func() error { return read(live, n) })
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
