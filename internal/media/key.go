package media

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/zeebo/xxh3"
)

// Key names one segment.
type Key struct {
	_         struct{} `cbor:",toarray"`
	Title     TitleID  // the name of its track
	Rendition Rendition
	Index     uint32 // counts from 0
}

func (k Key) String() string { return fmt.Sprintf("%s/%s/%d", k.Title, k.Rendition, k.Index) }

// At is the key of another segment of the same title and rendition.
func (k Key) At(index uint32) Key {
	k.Index = index
	return k
}

// Compare orders keys by title, rendition and index.
func (k Key) Compare(other Key) int {
	if k.Title != other.Title {
		return cmp.Compare(k.Title, other.Title)
	}
	return cmp.Or(cmp.Compare(k.Rendition, other.Rendition), cmp.Compare(k.Index, other.Index))
}

// Digest is the SHA-256 of a segment's bytes.
type Digest [sha256.Size]byte

// Sum is the digest of body.
func Sum(body []byte) Digest { return sha256.Sum256(body) }

// Checksum is XXH3, which finds rot twenty times faster than Sum does. It stands in for a digest
// only if it was taken from bytes that had that digest.
type Checksum uint64

// ChecksumOf is the checksum of body.
func ChecksumOf(body []byte) Checksum { return Checksum(xxh3.Hash(body)) }

// Checksummer takes the checksum of bytes that come in pieces.
type Checksummer struct{ hasher *xxh3.Hasher }

// NewChecksummer has no bytes yet.
func NewChecksummer() Checksummer { return Checksummer{xxh3.New()} }

// Add takes the next piece.
func (c Checksummer) Add(piece []byte) { _, _ = c.hasher.Write(piece) } // never fails

// Checksum is that of all the pieces so far.
func (c Checksummer) Checksum() Checksum { return Checksum(c.hasher.Sum64()) }

// Matches reports whether body has the digest, by the checksum that goes with it unless that is zero.
func (d Digest) Matches(body []byte, quick Checksum) bool {
	if quick != 0 {
		return ChecksumOf(body) == quick
	}
	return Sum(body) == d
}

func (d Digest) String() string { return hex.EncodeToString(d[:]) }
