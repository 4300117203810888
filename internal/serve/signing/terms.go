package signing

import (
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/hls"
)

// Terms widen or narrow what a signed URL allows. They follow its version, as in "v1-preview-720p", where the
// signature covers them, and where a release that does not know them refuses the URL.
type Terms struct {
	// Preview plays a title under embargo, and its staged revision.
	Preview bool
	// MaxHeight, unless it is 0, refuses larger pictures.
	MaxHeight int
}

const previewTerm = "-preview"

// field is the first of a grant.
func (t Terms) field() string {
	text := version
	if t.Preview {
		text += previewTerm
	}
	if t.MaxHeight > 0 {
		text += "-" + strconv.Itoa(t.MaxHeight) + "p"
	}
	return text
}

// parseTerms takes only what field writes.
func parseTerms(field string) (t Terms, ok bool) {
	rest := strings.TrimPrefix(field, version)
	rest, t.Preview = strings.CutPrefix(rest, previewTerm)
	t.MaxHeight, _ = strconv.Atoi(strings.Trim(rest, "-p")) // 0 if there is none
	return t, t.field() == field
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
