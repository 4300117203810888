package media

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Key names one segment.
type Key struct {
	_         struct{} `cbor:",toarray"`
	Title     TitleID
	Rendition Rendition
	Index     uint32 // counts from 0
}

func (k Key) String() string { return fmt.Sprintf("%s/%s/%d", k.Title, k.Rendition, k.Index) }

// At is the key of another segment of the same title and rendition.
func (k Key) At(index uint32) Key {
	k.Index = index
	return k
}

// Digest is the SHA-256 of a segment's bytes.
type Digest [sha256.Size]byte

// Sum is the digest of body.
func Sum(body []byte) Digest { return sha256.Sum256(body) }

func (d Digest) String() string { return hex.EncodeToString(d[:]) }
