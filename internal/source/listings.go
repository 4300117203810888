package source

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/wick-cluster/wick/internal/encode"
)

// A bucket can be asked only for the names with some prefix, and a folder such as "Ger Subs" has none that is known. So
// a film's companions take a listing of its whole folder. The films of a large folder share one, or their import would
// take the square of their number. It must have begun after the import did, so that it has all that was delivered.

// listingLife bounds the time for which a listing takes memory.
const listingLife = 10 * time.Minute

type importKey struct{}

// ImportBegan marks a context as that of an import which began at some time.
func ImportBegan(ctx context.Context, at time.Time) context.Context {
	return context.WithValue(ctx, importKey{}, at)
}

// ImportAge is the time since then, or zero for any other context.
func ImportAge(ctx context.Context) time.Duration {
	if at, isImport := ctx.Value(importKey{}).(time.Time); isImport {
		return time.Since(at)
	}
	return 0
}

// listings has the latest listing of each large folder of a bucket.
type listings struct {
	mu       sync.Mutex
	byFolder map[bucketFolder]*listing
}

type bucketFolder struct{ bucket, prefix string }

type listing struct {
	began time.Time
	done  chan struct{}
	names []string
	err   error
}

// allNeighbours is object.neighbours with every name of a folder, however large. One that no listing can hold gives
// the names with the prefix, and an error.
func (l *Library) allNeighbours(o object) folder {
	return func(ctx context.Context, sub, prefix string) (names []string, whole bool, err error) {
		at, since := bucketFolder{o.bucket, o.folderKey(sub)}, time.Now().Add(-ImportAge(ctx))
		shared := l.listings.since(at, since, nil)
		if shared == nil {
			names, whole, err = o.neighbours(ctx, sub, prefix)
			if whole || err != nil {
				return names, whole, err
			}
			shared = l.listings.since(at, since, func() ([]string, error) { return o.listWhole(l.ctx, at.prefix) })
		}
		select {
		case <-ctx.Done():
			return nil, true, ctx.Err()
		case <-shared.done:
		}
		if errors.Is(shared.err, encode.ErrSource) {
			names, _, err = o.neighbours(ctx, sub, prefix)
			return names, false, errors.Join(shared.err, err)
		}
		return slices.Clone(shared.names), true, shared.err
	}
}

// since gives a listing that began no earlier than some time. If there is none, it begins one, unless list is nil.
func (all *listings) since(at bucketFolder, earliest time.Time, list func() ([]string, error)) *listing {
	all.mu.Lock()
	defer all.mu.Unlock()
	if known := all.byFolder[at]; known != nil && !known.began.Before(earliest) {
		return known
	}
	if list == nil {
		return nil
	}
	if all.byFolder == nil {
		all.byFolder = map[bucketFolder]*listing{}
	}
	fresh := &listing{began: time.Now(), done: make(chan struct{})}
	all.byFolder[at] = fresh
	began := fresh.began // the timer must not hold the names of a listing that a later one has replaced
	go func() {
		defer close(fresh.done)
		fresh.names, fresh.err = list()
		if fresh.err == nil || errors.Is(fresh.err, encode.ErrSource) {
			time.AfterFunc(listingLife, func() { all.forget(at, began) })
		} else {
			all.forget(at, began)
		}
	}()
	return fresh
}

func (all *listings) forget(at bucketFolder, began time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if known := all.byFolder[at]; known != nil && known.began.Equal(began) {
		delete(all.byFolder, at)
	}
}

func (o object) listWhole(ctx context.Context, prefix string) (names []string, _ error) {
	err := o.each(ctx, minio.ListObjectsOptions{Prefix: prefix}, func(key string) bool {
		names = append(names, path.Base(key))
		return true
	})
	slices.Sort(names)
	return names, err
}

// folderKey is the prefix of the keys in a folder, which is given by its path from the object's.
func (o object) folderKey(folder string) string {
	parent, _ := path.Split(o.key)
	if folder != "." {
		parent += folder + "/"
	}
	return parent
}
