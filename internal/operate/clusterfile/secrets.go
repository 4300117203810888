package clusterfile

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// Secrets are a cluster's secret, the one that is to follow it, and those that came before.
//
// A rotation has two steps, and every node takes the first before any takes the second. After
// Prepare a node honours both secrets and uses the old; after Switch it uses the new. So nodes
// that are one step apart always understand each other.
type Secrets struct {
	Secret peer.Secret `json:"secret"`
	Next   peer.Secret `json:"next_secret,omitzero"`
	Old    []OldSecret `json:"old_secrets,omitempty"` // oldest first
}

// OldSecret lets no node in. It is kept because it marks the folders and opens the backups of its time.
type OldSecret struct {
	Secret peer.Secret `json:"secret"`
	// Until is when its tokens and signed URLs stop working. If it is zero they have, whatever the clock.
	Until time.Time `json:"honoured_until,omitzero"`
}

// forever is the Until of a secret that is not old.
var forever = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// Every lists the secrets from the founding one to the newest.
func (s Secrets) Every() []OldSecret {
	every := append(slices.Clone(s.Old), OldSecret{s.Secret, forever})
	if s.Rotating() {
		every = append(every, OldSecret{s.Next, forever})
	}
	return every
}

// Rotating reports whether Prepare was called, and Switch not yet.
func (s Secrets) Rotating() bool { return s.Next != peer.Secret{} }

// Prepare draws the next secret, in the place of any that was drawn before.
func (s *Secrets) Prepare() { s.Next = peer.NewSecret() }

// Switch makes the next secret the cluster's. What earlier ones signed works for grace at most.
func (s *Secrets) Switch(now time.Time, grace time.Duration) {
	var until time.Time
	if grace > 0 {
		until = now.Add(grace).UTC().Truncate(time.Second)
	}
	old := s.Every()
	old = old[:len(old)-1]
	for i := range old {
		if old[i].Until.After(until) {
			old[i].Until = until
		}
	}
	*s = Secrets{Secret: s.Next, Old: old}
}

// Fingerprint tells two sets of secrets apart, and reveals nothing of them.
func (s Secrets) Fingerprint() string {
	sum := sha256.New()
	for _, each := range s.Every() {
		fmt.Fprintf(sum, "%x %d\n", each.Secret.Derive("fingerprint"), each.Until.Unix())
	}
	return hex.EncodeToString(sum.Sum(nil)[:8])
}
