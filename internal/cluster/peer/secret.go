package peer

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"strings"
)

const secretPrefix = "wick-secret-v1:"

// Secret is the root of a cluster's trust. Whoever has it can act as the operator or any node, so no node needs it.
type Secret struct{ key [32]byte }

// NewSecret draws the secret of a new cluster.
func NewSecret() Secret {
	var s Secret
	_, _ = rand.Read(s.key[:]) // documented never to fail
	return s
}

// MarshalText writes the secret for a file that only its owner can read.
func (s Secret) MarshalText() ([]byte, error) {
	return hex.AppendEncode([]byte(secretPrefix), s.key[:]), nil
}

// UnmarshalText reads what MarshalText wrote. Its error never quotes the text.
func (s *Secret) UnmarshalText(text []byte) error {
	digits, ok := strings.CutPrefix(string(text), secretPrefix)
	key, err := hex.DecodeString(digits)
	if !ok || err != nil || len(key) != len(s.key) {
		return fmt.Errorf("a cluster secret is %q and 64 hex digits", secretPrefix)
	}
	copy(s.key[:], key)
	return nil
}

// Derive returns 32 bytes that depend on the secret and the purpose, and reveal neither.
func (s Secret) Derive(purpose string) []byte {
	key, err := hkdf.Key(sha256.New, s.key[:], nil, purpose, sha256.Size)
	if err != nil {
		panic(err) // only a length beyond 255 blocks fails
	}
	return key
}

// String keeps the secret out of logs.
func (Secret) String() string { return "(cluster secret)" }

// LogValue keeps the secret out of structured logs, which would prefer MarshalText.
func (s Secret) LogValue() slog.Value { return slog.StringValue(s.String()) }
