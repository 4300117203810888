package source

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

const sampleSize = 64 << 10

func sampleOffsets(size int64) [3]int64 {
	last := max(0, size-sampleSize)
	return [3]int64{0, last / 2, last}
}

func hashSamples(samples [3]piece) string {
	hash := sha256.New()
	for _, s := range samples {
		hash.Write(s.data)
	}
	return fmt.Sprintf("%x", hash.Sum(nil)[:8])
}

const (
	digestVersion = 1
	maxExtents    = 64
	minExtent     = 4 // blocks
)

// digest vouches for every byte of a file. It has a hash for each extent, so that a read need not
// wait for the whole file to be checked. The hashes guard against accidents, not forgery: whoever
// can write a source can also have it imported.
type digest []uint64 // each a hash of an extent's blocks' hashes

// extentOf is the number of blocks in each extent of a file.
func extentOf(size int64) int64 {
	return max(minExtent, (blocksIn(size)+maxExtents-1)/maxExtents)
}

// noVersion is the mark of an Undigested source that has moved. No version of the file matches it.
const noVersion = 1

func hashMark(v version) uint64 { return hashOf(v.validator) }

func hashOf(mark string) uint64 {
	if mark == "" {
		return 0
	}
	return xxhash.Sum64String(mark)
}

func appendSums(data []byte, sums ...uint64) []byte {
	for _, sum := range sums {
		data = binary.BigEndian.AppendUint64(data, sum)
	}
	return data
}

func hashExtent(blocks []uint64) uint64 { return xxhash.Sum64(appendSums(nil, blocks...)) }

func (d digest) encode() []byte { return appendSums([]byte{digestVersion}, d...) }

// parseDigest gives nil for a source that has none.
func parseDigest(data []byte, size int64) (d digest, _ error) {
	if len(data) == 0 {
		return nil, nil
	}
	extent := extentOf(size)
	if count := (blocksIn(size) + extent - 1) / extent; data[0] != digestVersion || int64(len(data)) != 1+8*count {
		return nil, fmt.Errorf("the source's digest has version %d and %d bytes, which this wick can't read", data[0], len(data))
	}
	for data = data[1:]; len(data) > 0; data = data[8:] {
		d = append(d, binary.BigEndian.Uint64(data))
	}
	return d, nil
}
