package source

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// leastBatch is how many blocks a digest reads, at least, before it looks at what it has.
const leastBatch = 256

var errUnsteady = passing("the file changed while it was being read")

// found is a file as it is now.
type found struct {
	location string
	within   Prefixes
	store    store
	version  version
	fingerprint
	digest digest   // or nil
	sums   []uint64 // of all its blocks, if it has a digest
	steady bool     // every read of it met the same version
}

// marked reports whether the store will say so when the file is no longer this version.
func (f *found) marked() bool { return f.steady && f.version.mark != "" && f.version.young == 0 }

func (f *found) record(recipe []byte) media.Source {
	record := media.Source{Location: f.location, Fingerprint: f.String(), Recipe: recipe, Within: f.within}
	if f.digest != nil {
		record.Digest = f.digest.encode()
	}
	if f.marked() {
		record.Mark = hashMark(f.version)
	}
	if strings.HasPrefix(f.location, bucket.Scheme) && f.steady {
		record.Version = f.version.id
	}
	return record
}

// find looks at whatever is at a location now.
func (l *Library) find(ctx context.Context, location string) (*found, error) {
	within := confinedTo(ctx)
	at, err := l.storeAt(location, within)
	if err != nil {
		return nil, err
	}
	f, err := findIn(ctx, at, location, within)
	if errors.Is(err, errVacant) { // nothing shows that the file was ever there
		return nil, lasting("%v", err)
	}
	return f, err
}

func findIn(ctx context.Context, at store, location string, within Prefixes) (*found, error) {
	head, err := fetch(ctx, at, 0, 1)
	if err == nil && head.young > 0 && sleep.For(ctx, head.young) {
		head, err = fetch(ctx, at, 0, 1)
	}
	if err != nil {
		return nil, err
	}
	if head.size == 0 {
		return nil, lasting("the file is empty")
	}
	f := &found{location: location, within: within, store: at}
	f.fingerprint, f.version, f.steady, err = takeFingerprint(ctx, at, head.size)
	if f.steady {
		f.version, f.steady = common(f.version, head.version)
	}
	return f, err
}

// takeFingerprint samples a file of a known size. It also gives the version that it met, if it met but one.
func takeFingerprint(ctx context.Context, from store, size int64) (_ fingerprint, _ version, steady bool, _ error) {
	var samples [3]piece
	err := inParallel(ctx, 0, int64(len(samples)), func(ctx context.Context, i int64) (err error) {
		samples[i], err = fetch(ctx, from, sampleOffsets(size)[i], sampleSize)
		return err
	})
	v, steady := common(samples[0].version, samples[1].version, samples[2].version)
	return fingerprint{size: v.size, stamp: v.stamp, sample: hashSamples(samples)}, v, steady, err
}

func unpaced(context.Context) error { return nil }

// digestAll reads the whole file, and calls pace before each block. It stops where the file departs
// from the wanted digest. With none to hold it to, it stops if a steady file's version changes.
func (f *found) digestAll(ctx context.Context, wanted digest, pace func(context.Context) error) error {
	var (
		made     digest
		all      []uint64
		unsteady atomic.Bool
	)
	blocks, stretch := blocksIn(f.size), stretchOf(f.size)
	batch := stretch * max(1, leastBatch/stretch)
	for first := int64(0); first < blocks; first += batch {
		sums := make([]uint64, min(batch, blocks-first))
		err := inParallel(ctx, 0, int64(len(sums)), func(ctx context.Context, n int64) error {
			if err := pace(ctx); err != nil {
				return err
			}
			p, err := fetch(ctx, f.store, (first+n)*blockSize, blockSize)
			if err == nil && !f.version.covers(p.version) {
				if unsteady.Store(true); wanted == nil && f.steady || p.size != f.size {
					return errUnsteady
				}
			}
			sums[n] = xxhash.Sum64(p.data)
			return err
		})
		if err != nil {
			return err
		}
		for part := range slices.Chunk(sums, int(stretch)) {
			sum := hashStretch(part)
			if wanted != nil && wanted[len(made)] != sum {
				return f.differsIn(int64(len(made)))
			}
			made = append(made, sum)
		}
		all = append(all, sums...)
	}
	f.digest, f.sums, f.steady = made, all, f.steady && !unsteady.Load()
	return nil
}

// digestTwice knows a file whose version differs from read to read, as behind mirrors, by its bytes alone.
func (f *found) digestTwice(ctx context.Context) error {
	f.steady = false
	err := f.digestAll(ctx, nil, unpaced)
	if err != nil {
		return err
	}
	again, _, _, err := takeFingerprint(ctx, f.store, f.size)
	if err == nil {
		err = f.sameSamples(again)
	}
	if err == nil {
		err = f.digestAll(ctx, f.digest, unpaced)
	}
	if errors.Is(err, ErrChanged) {
		return errUnsteady
	}
	return err
}
