package signing

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

// Ledger holds the settings that name the keys.
type Ledger interface {
	Settings(prefix string) []ledger.Setting
	Watch(func(ledger.Change))
}

// Follow returns a function that gives the keys that a node honours now: the ledger's, and its
// local one. It is cheap to call.
func Follow(l Ledger, self member.ID, derive func(purpose string) []byte, others ...Other) func() (Keyring, error) {
	var present atomic.Pointer[func() (Keyring, error)]
	forget := func() {
		read := sync.OnceValues(func() (Keyring, error) {
			ring, err := NewKeyring(l.Settings(SettingPrefix), derive)
			if err != nil || !ring.CanSign() {
				return ring, err
			}
			honoured := append(slices.Clip(ring), ring.Local(self))
			for _, other := range slices.Concat(others, ring.inheritedOthers()) {
				honoured = append(honoured, ring.under(other)...)
			}
			return honoured, nil
		})
		present.Store(&read)
	}
	forget()
	l.Watch(func(c ledger.Change) {
		if c.Settings || c.Restored {
			forget()
		}
	})
	return func() (Keyring, error) { return (*present.Load())() }
}
