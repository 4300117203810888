package signing

import (
	"encoding/json"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
)

// Merge gives the settings by which the ring takes in a backup's rotations. Those that only the ring
// has were made after a recovery, so they are put last. Whatever either side retired stays retired.
func (ring Keyring) Merge(backup Keyring) (settings []ledger.Setting) {
	has := func(in Keyring, key Key) bool {
		return slices.ContainsFunc(in, func(k Key) bool { return k.ID == key.ID })
	}
	for _, key := range backup {
		if !has(ring, key) {
			settings = append(settings, key.setting())
		}
	}
	if len(settings) == 0 {
		return nil
	}
	serial := backup[0].rotation.Serial
	for _, key := range slices.Backward(ring) {
		if !has(backup, key) && !backup.mayHaveDeleted(key) {
			serial++
			key.rotation.Serial = serial
			settings = append(settings, key.setting())
		}
	}
	return settings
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
