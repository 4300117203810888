package signing

import (
	"crypto/rand"
	"encoding/hex"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
)

const secretBytes = 32

// Rotate gives the settings that bring in a random key, and retire all present ones within grace.
func (ring Keyring) Rotate(now time.Time, grace time.Duration, others ...Other) []ledger.Setting {
	key := ring.next(now, grace)
	key.rotation.Secret = randomBytes(secretBytes)
	key.rotation.Inherited = map[KeyID][]byte{}
	for _, older := range ring.Live(now) {
		if older.isDerived() && grace > 0 {
			key.rotation.Inherited[older.ID] = older.Secret
		}
	}
	if grace > 0 {
		key.rotation.Others = ring.toInherit(now, others)
	}
	return []ledger.Setting{key.setting()}
}

func (ring Keyring) next(now time.Time, grace time.Duration) Key {
	return Key{
		ID:       KeyID(hex.EncodeToString(randomBytes(len(firstKey) / 2))),
		rotation: rotation{Version: rotationVersion, Serial: ring[0].rotation.Serial + 1, RetiresOlder: retirement(now, grace), Made: now.UTC()},
	}
}

func randomBytes(count int) []byte {
	drawn := make([]byte, count)
	_, _ = rand.Read(drawn) // never fails
	return drawn
}
