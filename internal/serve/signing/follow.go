package signing

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

// Ledger holds the settings that name the keys and what was revoked.
type Ledger interface {
	Settings(prefix string) []ledger.Setting
	Watch(func(ledger.Change))
}

// Follow returns a function that gives what a node honours now: the ledger's keys and its local one, less the
// revoked tokens and subjects. It is cheap to call.
func Follow(l Ledger, self member.ID, derive func(purpose string) []byte, others ...Other) func() (Verifier, error) {
	var present atomic.Pointer[func() (Verifier, error)]
	var following sync.Mutex
	var latest Cutoffs
	follow := func(c ledger.Change) {
		following.Lock()
		defer following.Unlock()
		if c.Restored {
			latest = Cutoffs{}.With(l.Settings(ledger.RevokedSubjectPrefix))
		}
		latest = latest.With(c.Altered)
		cutoffs := latest
		read := sync.OnceValues(func() (Verifier, error) {
			ring, err := NewKeyring(l.Settings(SettingPrefix), derive)
			if err != nil || !ring.CanSign() {
				return Verifier{Keyring: ring}, err
			}
			honoured := append(slices.Clip(ring), ring.Local(self))
			for _, other := range slices.Concat(others, ring.inheritedOthers()) {
				honoured = append(honoured, ring.under(other)...)
			}
			return Verifier{honoured, tokenEnds(l.Settings(ledger.RevokedTokenPrefix)), cutoffs}, nil
		})
		present.Store(&read)
	}
	l.Watch(func(c ledger.Change) {
		if c.Settings || c.Restored {
			follow(c)
		}
	})
	follow(ledger.Change{Restored: true}) // after Watch, so that no revocation falls between the two
	return func() (Verifier, error) { return (*present.Load())() }
}
