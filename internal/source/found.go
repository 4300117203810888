package source

import (
	"context"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

var errUnsteady = passing("the file changed while it was being read")

// foundFile is a file as it is now.
type foundFile struct {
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
func (f *foundFile) marked() bool {
	return f.steady && f.version.validator != "" && f.version.young == 0
}

func (f *foundFile) record(recipe []byte) media.Source {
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
func (l *Library) find(ctx context.Context, location string) (*foundFile, error) {
	within := confinedTo(ctx)
	at, err := l.storeAt(location, within)
	if err != nil {
		return nil, err
	}
	return findIn(ctx, at, location, within)
}

func findIn(ctx context.Context, at store, location string, within Prefixes) (*foundFile, error) {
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
	f := &foundFile{location: location, within: within, store: at}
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

// inParallel calls read for the numbers from first to just before end, until one fails.
func inParallel(ctx context.Context, first, end int64, read func(context.Context, int64) error) error {
	reads, live := errgroup.WithContext(ctx)
	reads.SetLimit(rangesAhead)
	for n := first; n < end && live.Err() == nil; n++ {
		reads.Go(func() error { return read(live, n) })
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
