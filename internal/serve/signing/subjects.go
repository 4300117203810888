package signing

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/wick-cluster/wick/internal/ledger"
)

// A URL may name an account and say when it was signed. Revoking the account ends the URLs from before a cutoff, so
// the ledger knows nothing of an account until then.
//
// The signer's clock may be ahead of the revoker's, and a URL must not survive by that. So a cutoff lies clockSlack in
// the future, and a signer that knows of it dates its URLs no earlier, which lets the account play again at once.

// Subject is an account, by the name that the operator's service has for it.
type Subject string

// MaxSubjectBytes bounds a subject's length.
const MaxSubjectBytes = 128

const clockSlack = time.Minute

// Valid reports whether the subject is text of one line, and not too long.
func (s Subject) Valid() bool {
	text := string(s)
	return text != "" && len(text) <= MaxSubjectBytes && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

// SubjectID is the start of a subject's SHA-256, in hexadecimal. A revocation is kept for good, so it holds no name.
type SubjectID string

// ID hashes the subject.
func (s Subject) ID() SubjectID {
	sum := sha256.Sum256([]byte(s))
	return SubjectID(hex.EncodeToString(sum[:12]))
}

// revocation says that a subject's URLs from before a Unix time have ended. Of several for one subject, the latest counts.
type revocation struct {
	subject SubjectID
	cutoff  int64
}

// Revocation is the setting for a cutoff. That is part of its name, so a merge keeps all of a subject's.
func (s Subject) Revocation(cutoff int64) ledger.Setting {
	return ledger.Switch(fmt.Sprintf("%s%s/%d", ledger.RevokedSubjectPrefix, s.ID(), cutoff), true)
}

func readRevocation(s ledger.Setting) (_ revocation, ok bool) {
	name, ok := strings.CutPrefix(s.Name, ledger.RevokedSubjectPrefix)
	id, unix, _ := strings.Cut(name, "/")
	cutoff, _ := strconv.ParseInt(unix, 10, 64) // Revocation wrote it
	return revocation{SubjectID(id), cutoff}, ok
}

// CutoffOf is the Unix time before which a subject's URLs have ended, or zero.
func CutoffOf(l Ledger, s Subject) (cutoff int64) {
	for _, setting := range l.Settings(ledger.RevokedSubjectPrefix + string(s.ID())) {
		r, _ := readRevocation(setting)
		cutoff = max(cutoff, r.cutoff)
	}
	return cutoff
}

// DateFor is the Terms.Signed of a URL that is signed now.
func DateFor(l Ledger, s Subject, now time.Time) int64 { return max(now.Unix(), CutoffOf(l, s)) }

// Revoke gives the setting that ends a subject's URLs so far.
func Revoke(l Ledger, s Subject, now time.Time) ledger.Setting {
	return s.Revocation(DateFor(l, s, now.Add(clockSlack)) + 1)
}
