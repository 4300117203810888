package admin

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// Releases up to 0.4 derived each admin token from the cluster's secret and a salt in the ledger. Such a
// setting is read until the next rotation, and never written.

// tokenSalts says which tokens are good. The zero value is that of a new cluster.
type tokenSalts struct {
	Current       string    `json:"current"`
	Previous      string    `json:"previous"`
	PreviousUntil time.Time `json:"previous_until"`
	Rotated       time.Time `json:"rotated,omitzero"` // orders the rotations of two ledgers
	// Earlier has the tokens before Previous that may still be in their grace.
	Earlier []graced `json:"earlier,omitempty"`
}

type graced struct {
	Salt  string    `json:"salt"`
	Until time.Time `json:"until"`
}

// inGrace lists the replaced tokens that are still good.
func (s tokenSalts) inGrace(now time.Time) []graced {
	all := append([]graced{{s.Previous, s.PreviousUntil}}, s.Earlier...)
	return slices.DeleteFunc(all, func(g graced) bool { return !now.Before(g.Until) })
}

// hashed derives the tokens. Once the shared secret has ended, a salt can only come from an old backup, and gives none.
func (s tokenSalts) hashed(file *clusterfile.File, now time.Time) adminTokens {
	if !file.Shared && s.Current == "" {
		return adminTokens{Hash: file.FirstTokenHash()}
	}
	if !file.Shared {
		return adminTokens{Hash: make([]byte, sha256.Size)}
	}
	hash := func(secret peer.Secret, salt string) []byte { return hashOf(clusterfile.DerivedToken(secret, salt)) }
	tokens := adminTokens{Hash: hash(file.Secret, s.Current), Salt: s.Current}
	for _, old := range file.Old {
		tokens.Retiring = append(tokens.Retiring, retiring{hash(old.Secret, s.Current), old.Until})
	}
	for _, g := range s.inGrace(now) {
		tokens.Retiring = append(tokens.Retiring, retiring{hash(file.Secret, g.Salt), g.Until})
		for _, old := range file.Old {
			tokens.Retiring = append(tokens.Retiring, retiring{hash(old.Secret, g.Salt), earlier(g.Until, old.Until)})
		}
	}
	return tokens
}
