package signing

import (
	"slices"
	"time"
)

// Other is a cluster secret that release 0.4 or older has replaced. The keys that derive from it are
// honoured until a time, but sign nothing.
type Other struct {
	Derive func(purpose string) []byte
	Until  time.Time
}

// under gives the derived keys as they derive from another secret.
func (ring Keyring) under(other Other) (keys Keyring) {
	if other.Until.IsZero() {
		return nil
	}
	for _, key := range ring {
		if !key.isDerived() {
			continue
		}
		key.Secret = other.Derive(key.ID.purpose())
		if !key.retired(other.Until) {
			key.Retires = other.Until
		}
		keys = append(keys, key)
	}
	return keys
}

// inheritedOther is what the ledger keeps of an Other. A node with a machine's file has no secret to derive keys from.
type inheritedOther struct {
	Derived map[string][]byte `json:"derived"` // by purpose
	Until   time.Time         `json:"until"`
}

func (ring Keyring) inheritedOthers() (others []Other) {
	for _, key := range ring {
		for _, kept := range key.rotation.Others {
			others = append(others, Other{Derive: func(purpose string) []byte { return kept.Derived[purpose] }, Until: kept.Until})
		}
	}
	return others
}

// toInherit gives the keys of others that still work, and that no rotation has yet.
func (ring Keyring) toInherit(now time.Time, others []Other) (lacking []inheritedOther) {
	for _, other := range others {
		keys := ring.under(other).Live(now)
		if len(keys) == 0 || slices.ContainsFunc(ring.inheritedOthers(), keys[0].derivesFrom) {
			continue
		}
		kept := inheritedOther{Derived: map[string][]byte{}, Until: other.Until}
		for _, key := range keys {
			kept.Derived[key.ID.purpose()] = key.Secret
		}
		lacking = append(lacking, kept)
	}
	return lacking
}

func (k Key) derivesFrom(other Other) bool {
	return slices.Equal(k.Secret, other.Derive(k.ID.purpose()))
}
