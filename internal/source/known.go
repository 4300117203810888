package source

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/wick-cluster/wick/internal/media"
)

// knownSource is a source as the ledger has it, with the hashes of its blocks that this node has so far.
type knownSource struct {
	record media.Source
	store  store
	fingerprint
	digest digest // nil if it is Undigested

	// serial names its blocks in caches. It is replaced to disown them.
	serial atomic.Uint64

	finding singleflight.Group // of sums, by extent
	mu      sync.Mutex
	sums    map[int64][]uint64 // the hashes of the blocks of each extent that has matched the digest
}

var serials atomic.Uint64

func (l *Library) newKnown(record media.Source) (k *knownSource, err error) {
	record.Recipe = nil
	k = &knownSource{record: record, sums: map[int64][]uint64{}}
	k.serial.Store(serials.Add(1))
	k.fingerprint, err = parseFingerprint(record.Fingerprint)
	if err != nil {
		return nil, err
	}
	k.digest, err = parseDigest(record.Digest, k.size)
	if err != nil {
		return nil, err
	}
	k.store, err = l.storeAt(record.Location, record.Within)
	if at, isObject := k.store.(object); isObject {
		at.version, at.imported = record.Version, k.fingerprint
		k.store = at
	}
	return k, err
}

func (k *knownSource) state() State {
	switch {
	case k.digest == nil:
		return Undigested
	case k.adoption != "":
		return Adopted
	}
	return Digested
}

// fetch reads some blocks in a row from the store. They have yet to be checked against their hashes.
func (k *knownSource) fetch(ctx context.Context, first, count int64) (piece, error) {
	p, err := fetch(ctx, proven{k.store, k.size}, first*blockSize, count*blockSize)
	if err != nil {
		return piece{}, err
	}
	return p, k.sameSize(p.version)
}

// recorded reports whether the record was made of this very version, as far as the store can say.
func (k *knownSource) recorded(v version) bool {
	switch {
	case v.size != k.size:
		return false
	case k.record.Mark != 0:
		return k.record.Mark == hashMark(v) || k.record.Mark == hashOf(v.tag)
	}
	return k.state() == Undigested && v.stamp == k.stamp // releases up to 0.2 noted no mark
}
