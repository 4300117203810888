package signing

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/serve/hls"
)

// Verifier judges signed paths by the keys, and the revoked tokens and subjects, of one moment.
type Verifier struct {
	Keyring
	TokenEnds map[TokenID]time.Time
	Cutoffs   Cutoffs
}

// Check returns the file that a signed path names, and the time until which it may be served.
func (v Verifier) Check(path string, now time.Time) (hls.File, time.Time, error) {
	file, until, err := v.Keyring.Check(path, now)
	nothingIsRevoked := len(v.TokenEnds) == 0 && v.Cutoffs.isEmpty()
	if err != nil || nothingIsRevoked {
		return file, until, err
	}
	terms := TermsOf(path)
	switch end := v.TokenEnds[terms.Token]; {
	case v.Cutoffs.ends(terms):
		return hls.File{}, time.Time{}, ErrSubjectRevoked
	case hasEnded(end, now):
		return hls.File{}, time.Time{}, ErrRevoked
	case hasEnded(end, until):
		return file, end, nil
	}
	return file, until, nil
}

// SubjectOf gives the subject of a path that one of the keys has signed, even if the path has stopped working since.
// A forged path has none, so that nobody can put requests into another account's story.
func (v Verifier) SubjectOf(path string) Subject {
	grant, prefix, _, ok := parse(path)
	if !ok || grant.Terms.Subject == "" || !slices.ContainsFunc(v.Keyring, func(key Key) bool { return key.signed(grant, prefix) }) {
		return ""
	}
	return grant.Terms.Subject
}
