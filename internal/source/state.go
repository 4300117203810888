package source

import (
	"fmt"
	"strconv"
	"strings"
)

// State says how much wick knows of a title's source.
type State uint8

const (
	// Digested is the state of every source that this release imports: its digest is of the very bytes
	// from which the title was planned.
	Digested State = iota
	// Undigested is a source that a release up to 0.4 imported from samples, and has not been read whole
	// since. No block of it may be used for a new segment.
	Undigested
	// Adopted is a source that was touched or moved while it was undigested. Its digest is of a file that
	// reproduced the title's saved segments, which need not be the file that was imported.
	Adopted
)

// fingerprint is what a few small reads tell of a file. It shows at once that most other files are other
// files. It never shows that a file is the same: only the digest does.
type fingerprint struct {
	size   int64
	stamp  string // the modification time or the ETag
	sample string // a hash of the bytes at sampleOffsets
	// adoption is empty unless the source is Adopted. It then names the version that was.
	adoption string
}

// The stored form is that of release 0.1, such as "5000 bytes, ETag "a1", sample e4a900a832acc8a2". Hashes of
// old titles' plans cover it, so it can't change.
const (
	afterSize      = " bytes, "
	beforeAdoption = " as successor "
	beforeSample   = ", sample "
)

func (f fingerprint) String() string {
	stamp := f.stamp
	if f.adoption != "" {
		stamp += beforeAdoption + f.adoption
	}
	return strconv.FormatInt(f.size, 10) + afterSize + stamp + beforeSample + f.sample
}

func parseFingerprint(text string) (fingerprint, error) {
	var f fingerprint
	digits, rest, _ := strings.Cut(text, afterSize)
	rest, f.sample = cutLast(rest, beforeSample)
	f.stamp, f.adoption = cutLast(rest, beforeAdoption)
	f.size, _ = strconv.ParseInt(digits, 10, 64) // a bad number does not come out the same below
	if f.size < 1 || f.size > maxSize || f.sample == "" || f.String() != text {
		return fingerprint{}, fmt.Errorf("the source's fingerprint %.200q is malformed", text)
	}
	return f, nil
}

func cutLast(text, separator string) (before, after string) {
	at := strings.LastIndex(text, separator)
	if at < 0 {
		return text, ""
	}
	return text[:at], text[at+len(separator):]
}

func changed(format string, args ...any) error {
	return lasting("%w: %s", ErrChanged, fmt.Sprintf(format, args...))
}

func (f fingerprint) sameSize(v version) error {
	if v.size != f.size {
		return changed("it had %d bytes, and has %d", f.size, v.size)
	}
	return nil
}

func (f fingerprint) sameSamples(now fingerprint) error {
	if now.size != f.size || now.sample != f.sample {
		return changed("it was %s, and is %s", f, now)
	}
	return nil
}

func (f fingerprint) differsIn(extent int64) error {
	length := extentOf(f.size) * blockSize
	return changed("it differs between bytes %d and %d", extent*length, min((extent+1)*length, f.size))
}
