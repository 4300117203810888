package signing

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
)

// ringOfDigits has a key for each digit, oldest first. Each revoked those before it.
func ringOfDigits(digits string) (ring Keyring) {
	for i, digit := range slices.Backward([]byte(digits)) {
		made := rotation{Version: rotationVersion, Serial: uint64(i + 1), RetiresOlder: revoked, Made: time.Unix(1, 0), Secret: []byte{digit}}
		ring = append(ring, Key{ID: KeyID(strings.Repeat(string(digit), 8)), rotation: made})
	}
	return append(ring, Key{ID: firstKey})
}

// After a recovery the cluster made key 3, and a restore then put the lost key 2 before it.
func TestAKeyThatARestoreRenumberedRevivesNoOther(t *testing.T) {
	for _, c := range []struct{ own, backup, works string }{
		{own: "13", backup: "12", works: "3"},
		{own: "13", backup: "123", works: "3"},
		{own: "123", backup: "13", works: "3"},
		{own: "123", backup: "134", works: "4"},
		{own: "135", backup: "1234", works: "5"},
		{own: "123", backup: "132", works: "3"},
	} {
		own, settings := ringOfDigits(c.own), map[string]ledger.Setting{}
		for _, key := range own[:len(c.own)] {
			settings[key.setting().Name] = key.setting()
		}
		for _, setting := range own.Merge(ringOfDigits(c.backup)) {
			settings[setting.Name] = setting
		}
		merged, err := NewKeyring(slices.Collect(maps.Values(settings)), nil)
		require.NoError(t, err)
		var works []byte
		for _, key := range merged.Live(time.Now()) {
			works = append(works, key.Secret...)
		}
		require.Equal(t, c.works, string(works), "%+v", c)
	}
}
