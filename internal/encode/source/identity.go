package source

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

const sampleSize = 64 << 10

// fingerprint is what can be learnt of a file at once. It tells most files apart, but it vouches for
// the bytes between its samples only while the file's version stays.
type fingerprint struct {
	size   int64
	stamp  string
	sample string // a hash of the bytes at sampleOffsets
	// successor is set, and names the version, if the file was taken for having given the saved segments
	// again. It need not be the one that was imported.
	successor string
}

func (f fingerprint) String() string {
	return fmt.Sprintf("%d bytes, %s%s, sample %s", f.size, f.stamp, f.successor, f.sample)
}

var fingerprintForm = regexp.MustCompile(`^([1-9]\d{0,17}) bytes, (.*?)( as successor [0-9a-f]+)?, sample ([0-9a-f]{16})$`)

func parseFingerprint(text string) (fingerprint, error) {
	m := fingerprintForm.FindStringSubmatch(text)
	if m == nil {
		return fingerprint{}, fmt.Errorf("the source's fingerprint %.200q is malformed", text)
	}
	size, err := strconv.ParseInt(m[1], 10, 64)
	return fingerprint{size, m[2], m[4], m[3]}, err
}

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
	maxStretches  = 64
	minStretch    = 4 // blocks
)

// digest vouches for every byte of a file. It has a hash for each stretch, so that a read need not
// wait for the whole file to be checked. The hashes guard against accidents, not forgery: whoever
// can write a source can also have it imported.
type digest []uint64 // each a hash of a stretch's blocks' hashes

// stretchOf is the number of blocks in each stretch of a file.
func stretchOf(size int64) int64 {
	return max(minStretch, (blocksIn(size)+maxStretches-1)/maxStretches)
}

// noVersion is the mark of a source with no digest that has moved, or whose store has hidden an edit: whatever is there has yet to be proved.
const noVersion = 1

func hashMark(v version) uint64 { return hashOf(v.mark) }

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

func hashStretch(blocks []uint64) uint64 { return xxhash.Sum64(appendSums(nil, blocks...)) }

func (d digest) encode() []byte { return appendSums([]byte{digestVersion}, d...) }

// parseDigest gives nil for a source that has none.
func parseDigest(data []byte, size int64) (d digest, _ error) {
	if len(data) == 0 {
		return nil, nil
	}
	stretch := stretchOf(size)
	if count := (blocksIn(size) + stretch - 1) / stretch; data[0] != digestVersion || int64(len(data)) != 1+8*count {
		return nil, fmt.Errorf("the source's digest has version %d and %d bytes, which this wick can't read", data[0], len(data))
	}
	for data = data[1:]; len(data) > 0; data = data[8:] {
		d = append(d, binary.BigEndian.Uint64(data))
	}
	return d, nil
}
