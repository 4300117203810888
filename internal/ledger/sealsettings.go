package ledger

import "bytes"

// SealSetting gives a secret setting's value in a form that only the cluster can read.
type SealSetting func(name string, value []byte) []byte

// settingSealer seals secret settings as they pass. It leaves out the second copy that a merge keeps with a
// credential's stamps, so the backup has the value as decided at that merge.
type settingSealer struct {
	cursor
	seal SealSetting
}

func (s settingSealer) next() (key, value []byte, ok bool) {
	key, value, ok = s.cursor.next()
	for ok && isMergedSecret(key) {
		key, value, ok = s.cursor.next()
	}
	if ok && key[0] == spaceSetting && KindOf(string(key[1:])).Secret {
		value = s.seal(string(key[1:]), value)
	}
	return key, value, ok
}

func isMergedSecret(key []byte) bool {
	name, isCredential := bytes.CutPrefix(key, mergedCredentialKey(""))
	return isCredential && KindOf(string(name)).Secret
}
