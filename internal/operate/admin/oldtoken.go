package admin

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// Releases up to 0.4 derived each admin token from the cluster's secret and a salt in the ledger. Such a
// setting is read until the next rotation, and written only while some node still runs 0.4.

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

// rotate ends every present token within the grace, as a rotation of the signing keys does.
func (s tokenSalts) rotate(now time.Time, grace time.Duration) tokenSalts {
	next := tokenSalts{Current: rand.Text(), Rotated: now.UTC()}
	if !next.Rotated.After(s.Rotated) {
		next.Rotated = s.Rotated.Add(time.Nanosecond)
	}
	if grace > 0 { // without one, no node's clock has a say
		next.Previous, next.PreviousUntil, next.Earlier = s.Current, now.Add(grace), s.inGrace(now)
	}
	for i, g := range next.Earlier {
		if g.Until.After(next.PreviousUntil) {
			next.Earlier[i].Until = next.PreviousUntil
		}
	}
	return next
}

func (s tokenSalts) setting() ledger.Setting { return jsonSetting(tokenSetting, s) }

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

// nextDerivedToken is nextToken for a cluster that is being upgraded.
func (h *tokenHandler) nextDerivedToken(grace time.Duration) (string, ledger.Setting, error) {
	var salts tokenSalts
	err := readSetting(h.Ledger, tokenSetting, &salts)
	next := salts.rotate(time.Now(), grace)
	return clusterfile.DerivedToken(h.Cluster.Secret, next.Current), next.setting(), err
}

// mustDerive reports whether some node may still run 0.4, which knows no random token or signing key.
func (v *view) mustDerive() bool { return v.Cluster.Shared && !v.Ledger.Has(member.Version5) }
