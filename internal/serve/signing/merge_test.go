package signing

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
)

type rotations map[string]ledger.Setting

func (r rotations) with(settings []ledger.Setting) rotations {
	next := maps.Clone(r)
	for _, s := range settings {
		next[s.Name] = s
	}
	return next
}

func TestAMergeRevivesNoKey(t *testing.T) {
	now := time.Now()
	ring := func(r rotations) Keyring {
		ring, err := NewKeyring(slices.Collect(maps.Values(r)), func(purpose string) []byte { return []byte(purpose) })
		require.NoError(t, err)
		return ring
	}
	rotate := func(r rotations, grace time.Duration) rotations { return r.with(ring(r).Rotate(now, grace)) }
	live := func(r rotations) (ids []KeyID) {
		for _, key := range ring(r).Live(now) {
			ids = append(ids, key.ID)
		}
		return ids
	}
	merged := func(r, backup rotations) rotations { return r.with(ring(r).Merge(ring(backup))) }

	survivor := rotate(rotations{}, time.Hour)
	backup := rotate(rotate(survivor, time.Hour), 0)
	require.Equal(t, live(backup), live(merged(survivor, backup)))
	require.Equal(t, backup, merged(backup, survivor))

	revoking, graceful := rotate(survivor, 0), rotate(survivor, time.Hour) // after the recovery
	require.Equal(t, live(revoking), live(merged(revoking, backup)))
	require.Equal(t, append(live(graceful)[:1], live(backup)...), live(merged(graceful, backup)))

	// The first release deleted the rotation of a key that had retired.
	asReleased := func(id KeyID, serial uint64) rotations {
		return rotations{}.with([]ledger.Setting{Key{ID: id, rotation: rotation{Version: rotationVersion, Serial: serial, RetiresOlder: revoked}}.setting()})
	}
	older, latest := asReleased("0000000a", 1), asReleased("0000000c", 3)
	require.Equal(t, live(latest), live(merged(older, latest)))
	fresh := rotate(rotations{}, 0)
	require.Equal(t, live(fresh), live(merged(fresh, latest)))
}
