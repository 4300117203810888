// Package sealbox lets a node seal something that only the operator can open.
//
// It is HPKE (RFC 9180) with X25519. A machine's cluster file has the public keys, and the private ones
// derive from the secret in the operator's.
package sealbox

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/hex"
	"errors"
)

// PrivateKey opens what was sealed to its public key. Any 32 random bytes are one.
type PrivateKey [32]byte

// PublicKey seals.
type PublicKey [32]byte

var kem = hpke.DHKEM(ecdh.X25519())

func (k PrivateKey) pair() hpke.PrivateKey { return must(kem.DeriveKeyPair(k[:])) }

// Public is the key that seals for this one.
func (k PrivateKey) Public() PublicKey { return PublicKey(k.pair().PublicKey().Bytes()) }

// Open reports false if the text was sealed to another key or under another label.
func (k PrivateKey) Open(label string, sealed []byte) ([]byte, bool) {
	text, err := hpke.Open(k.pair(), hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(label), sealed)
	return text, err == nil
}

// Seal encrypts a text. The label says what it is, so that it can't pass for anything else.
func (k PublicKey) Seal(label string, text []byte) []byte { return must(k.seal(label, text)) }

func (k PublicKey) seal(label string, text []byte) ([]byte, error) {
	return hpke.Seal(must(kem.NewPublicKey(k[:])), hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(label), text)
}

// Usable reports whether Seal works with a key that was read from a file. A few values, such as zero, are no keys.
func (k PublicKey) Usable() bool {
	_, err := k.seal("", nil)
	return err == nil
}

// MarshalText writes the key in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (k *PublicKey) UnmarshalText(text []byte) error {
	key, err := hex.AppendDecode(nil, text)
	if err != nil || len(key) != len(k) {
		return errors.New("a public key is 64 hex digits")
	}
	*k = PublicKey(key)
	return nil
}

// must is for calls that fail only with a key of the wrong length, or one that is not Usable.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
