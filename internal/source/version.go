package source

import "time"

// version is what a store says about a file, without reading it. It only spares an import the
// reading of a file again: blocks are held to the digest, whatever its version.
type version struct {
	size  int64
	stamp string // the modification time or the ETag, as a fingerprint has it
	// validator should change whenever the content does. It is empty if the store offers nothing of the kind.
	validator string
	// tag is a strong ETag. It is the validator of a file whose mirrors were seen to agree on nothing else.
	tag string
	// young is set while the file could still be written without changing its validator, since the
	// store's clock has not ticked yet. It is the length of a tick.
	young time.Duration
	// id, if a bucket gives one, still leads to this version once the key is overwritten.
	id string
}

// covers reports whether a later read has met this version again.
func (v version) covers(later version) bool {
	matchesTag := v.validator != "" && v.validator == later.tag
	same := v.validator == later.validator || matchesTag
	return v.size == later.size && same
}

// common gives the version that covers some reads which were made together, if there is one.
func common(v version, others ...version) (_ version, steady bool) {
	for _, other := range others {
		if !v.covers(other) && v.tag != "" && v.young+other.young == 0 {
			v.validator = v.tag
		}
		if !v.covers(other) {
			return v, false
		}
	}
	return v, true
}
