package signing

import (
	"encoding/base64"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/hls"
)

// Terms widen or narrow what a signed URL allows. They follow its version, as in "v1-preview-720p", where the
// signature covers them, and where a release that does not know them refuses the URL. Their order is fixed. The
// subject is last, since base64url has hyphens too, so a new term goes before the token.
type Terms struct {
	// Preview plays a title under embargo, and its staged revision.
	Preview bool
	// MaxHeight, unless it is 0, refuses larger pictures.
	MaxHeight int
	// MinHeight, unless it is 0, has a viewer refused rather than admitted to a ladder that ends below it.
	MinHeight int
	// LowPriority has a viewer give up quality and admission before others.
	LowPriority bool
	// Token, unless it is empty, ends the URL when that token is revoked.
	Token TokenID
	// Subject, unless it is empty, ends the URL when that account is revoked.
	Subject Subject
	// Signed goes with a Subject. It is the Unix time that a revocation's cutoff is compared with.
	Signed int64
}

const (
	previewTerm = "-preview"
	floorTerm   = "-min"
	lowTerm     = "-low"
	tokenTerm   = "-by"
	signedTerm  = "-at"
	subjectTerm = "-for"
)

// field is the first of a grant.
func (t Terms) field() string {
	text := version
	if t.Preview {
		text += previewTerm
	}
	if t.MaxHeight > 0 {
		text += "-" + strconv.Itoa(t.MaxHeight) + "p"
	}
	if t.MinHeight > 0 {
		text += floorTerm + strconv.Itoa(t.MinHeight)
	}
	if t.LowPriority {
		text += lowTerm
	}
	if t.Token != "" {
		text += tokenTerm + string(t.Token)
	}
	if t.Subject != "" {
		text += signedTerm + strconv.FormatInt(t.Signed, 10) + subjectTerm + base64.RawURLEncoding.EncodeToString([]byte(t.Subject))
	}
	return text
}

// parseTerms takes only what field writes.
func parseTerms(field string) (t Terms, ok bool) {
	rest, account, _ := strings.Cut(strings.TrimPrefix(field, version), signedTerm)
	if account != "" {
		t.Subject, t.Signed = parseAccount(account)
	}
	rest, token, _ := strings.Cut(rest, tokenTerm)
	if TokenID(token).valid() {
		t.Token = TokenID(token)
	}
	rest, t.LowPriority = strings.CutSuffix(rest, lowTerm)
	rest, floor, _ := strings.Cut(rest, floorTerm)
	t.MinHeight, _ = strconv.Atoi(floor) // 0 if there is none
	rest, t.Preview = strings.CutPrefix(rest, previewTerm)
	t.MaxHeight, _ = strconv.Atoi(strings.Trim(rest, "-p")) // 0 if there is none
	return t, t.field() == field
}

// parseAccount gives no subject if either part is malformed.
func parseAccount(text string) (Subject, int64) {
	digits, encoded, _ := strings.Cut(text, subjectTerm)
	signed, badTime := strconv.ParseUint(digits, 10, 40)
	subject, badSubject := base64.RawURLEncoding.DecodeString(encoded)
	if badTime != nil || badSubject != nil || !Subject(subject).Valid() {
		return "", 0
	}
	return Subject(subject), int64(signed)
}

// TermsOf reads the terms of a path that Check has accepted.
func TermsOf(path string) Terms {
	field, _, _ := strings.Cut(strings.TrimPrefix(path, Root), ".")
	terms, _ := parseTerms(field)
	return terms
}

// Allows reports whether a picture is within MaxHeight.
func (t Terms) Allows(width, height int) bool {
	return t.MaxHeight == 0 || media.Lines(width, height) <= t.MaxHeight
}

// SignWith is Sign under some terms.
func (ring Keyring) SignWith(terms Terms, title media.TitleID, expires time.Time) string {
	master := hls.File{Kind: hls.MasterPlaylist, Key: media.Key{Title: title}}
	return Grant{ring[0].ID, expires, title, terms}.prefix(ring[0].Secret) + master.Path()
}
