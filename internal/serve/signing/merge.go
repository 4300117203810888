package signing

import (
	"encoding/json"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
)

// Merge gives the settings by which the ring takes in a backup's rotations. Those that only the ring
// has were made after a recovery, so they are put last. Whatever either side retired stays retired.
//
// That gives them higher serials, so two sides may know one key under two. The higher one counts, and the
// keys after it move up with it. Otherwise a key that it retired could draw level with it, or pass it.
func (ring Keyring) Merge(backup Keyring) (settings []ledger.Setting) {
	if !slices.ContainsFunc(backup, func(key Key) bool { return ring.find(key.ID) == nil }) {
		return nil
	}
	var shift, serial, lastShared uint64
	for _, key := range slices.Backward(backup) {
		own := ring.find(key.ID)
		serial = key.rotation.Serial + shift
		if own != nil {
			lastShared = max(lastShared, own.rotation.Serial)
			serial = max(serial, own.rotation.Serial)
			shift = serial - key.rotation.Serial
		}
		if own == nil || own.rotation.Serial != serial {
			key.rotation.Serial = serial
			settings = append(settings, key.setting())
		}
	}
	for _, key := range slices.Backward(ring) {
		if backup.find(key.ID) == nil && key.rotation.Serial >= lastShared && !backup.mayHaveDeleted(key) {
			serial++
			key.rotation.Serial = serial
			settings = append(settings, key.setting())
		}
	}
	return settings
}

// find gives nil if the ring has no such key.
func (ring Keyring) find(id KeyID) *Key {
	i := slices.IndexFunc(ring, func(k Key) bool { return k.ID == id })
	if i < 0 {
		return nil
	}
	return &ring[i]
}

// mayHaveDeleted reports whether a key fits a gap, such as the first release left when it retired one.
func (ring Keyring) mayHaveDeleted(key Key) bool {
	serial := key.rotation.Serial
	return key.rotation.Made.IsZero() && serial < ring[0].rotation.Serial &&
		!slices.ContainsFunc(ring, func(k Key) bool { return k.rotation.Serial == serial })
}

func (k Key) setting() ledger.Setting {
	value, _ := json.Marshal(k.rotation) // fails only past the year 9999
	return ledger.Setting{Name: SettingPrefix + string(k.ID), Value: value}
}
