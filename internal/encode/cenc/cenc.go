// Package cenc applies Common Encryption, ISO/IEC 23001-7, to the fragmented MP4 that wick saves.
//
// Segments are saved clear, and encrypted on their way to a viewer. Caches keep the result, and any node may be asked
// for any range of it. So the output is a pure function of the input and the key, and its layout must never change.
package cenc

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// Scheme is a mode of Common Encryption, by its four letters.
type Scheme string

// The schemes.
const (
	// CBCS is AES-CBC with a constant IV, over a tenth of the video and all of the audio.
	CBCS Scheme = "cbcs"
	// CENC is AES-CTR with an IV for each sample.
	CENC Scheme = "cenc"
)

// KeyID names a key to a licence server. It is public.
type KeyID [16]byte

// String is the id as a UUID.
func (id KeyID) String() string {
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

// Secret is the value of a content key.
type Secret [16]byte

// Format keeps a key out of any message, whatever the verb.
func (Secret) Format(f fmt.State, _ rune) { fmt.Fprint(f, "(secret)") }

// MarshalJSON does the same for a structured log.
func (Secret) MarshalJSON() ([]byte, error) { return []byte(`"(secret)"`), nil }

// Derive gives bytes that depend on the key and a purpose, and tell nothing of the key.
func (s Secret) Derive(purpose string) []byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// Key is a content key.
type Key struct {
	ID     KeyID    `cbor:"1,keyasint"`
	Secret Secret   `cbor:"2,keyasint"`
	IV     [16]byte `cbor:"3,keyasint"` // CBCS's constant one
}

// Encrypter encrypts one rendition. It is safe for concurrent use.
type Encrypter struct {
	scheme  Scheme
	key     Key
	block   cipher.Block
	firstIV uint64
	tracks  map[uint32]track // by id; only a title of release 0.1 has two
	init    []byte
}

// New prepares for the rendition that has a clear init segment. No other rendition under the same key may have its
// name, from which CENC's IVs derive. pssh is whole boxes, for the init segment.
func New(scheme Scheme, key Key, name string, clearInit, pssh []byte) (*Encrypter, error) {
	if scheme != CBCS && scheme != CENC {
		return nil, fmt.Errorf("%.20q is not a scheme of encryption", scheme)
	}
	block, err := aes.NewCipher(key.Secret[:])
	if err != nil {
		return nil, err
	}
	e := &Encrypter{scheme: scheme, key: key, block: block, tracks: map[uint32]track{}}
	e.firstIV = binary.BigEndian.Uint64(key.Secret.Derive("first IV of " + name))
	e.init, err = e.rewriteInit(clearInit, pssh)
	if err != nil {
		return nil, fmt.Errorf("encrypt the init segment: %w", err)
	}
	return e, nil
}

// Init is the init segment of the encrypted rendition. The caller must not change it.
func (e *Encrypter) Init() []byte { return e.init }

// maxSamples is how many of CENC's IVs each segment has to itself.
const maxSamples = 1 << 16

// ivSize is the bytes of each sample's own IV.
func (s Scheme) ivSize() int {
	if s == CENC {
		return 8
	}
	return 0
}

// Overhead is about how many bytes a scheme adds to a fragment with so many samples, each of so many slices. Audio has none.
func (s Scheme) Overhead(samples, slices int) int {
	const boxes = 64
	each := s.ivSize()
	if slices > 0 {
		each += 3 + subsampleSize*slices
	}
	return boxes + samples*each
}
